# An external user named admin could not be banned

Found by a model that tested outside services.

**How it showed.** A trusted issuer's token with the user claim `admin` read `/outputs/admin`, and `admin ban admin` was
refused. The same report had a lead: `"keys": []` left an issuer's previous keys trusted, and of two files for one
issuer only one counted.

**Cause.** The verifier did not reserve the name that `ban` exempts. An empty key set counted as an invalid file, which
keeps its previous content.

**Fix.** External tokens for that name are refused with the reason. An issuer's keys are the union of its files' keys,
which may be empty.

**Test.** `test_external_issuer_cannot_name_the_user_of_the_operator_commands` and
`test_issuer_has_exactly_the_keys_of_its_files` in `tests/unit/test_tokens.py`; both failed before the fix.
