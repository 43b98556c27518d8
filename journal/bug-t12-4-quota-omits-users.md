# T12-4: `admin quota` omitted users who have only a token

A model that tested the operator's tools found it.

**Cause.** The listing had only the users whom the broker knew from elsewhere than their outputs.

**Fix.** The command also asks for the owner of each directory in `/outputs`.

**Test.** `test_quota_listing_has_a_user_with_only_a_token`.
