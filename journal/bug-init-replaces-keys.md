# `admin init` said that it had kept keys that it replaced

**Found by.** A model that tested the operator's tools.

**How it showed.** With `token.key`, `capability.key` or `service.key` missing, it created another and printed "Kept the keys".

**Cause.** Only the existence of `ca.pem` chose the message. Existing keys were never replaced.

**Fix.** It names the replaced keys, and says on standard error what other hosts need.

**Test.** `test_repeated_init_names_the_key_that_it_replaces`.
