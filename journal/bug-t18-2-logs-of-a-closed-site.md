# T18-2: `logs` omitted the logs of a closed site

**Found by.** A model that tested an operator's changes.

**How it showed.** Two tasks finished at a site that then got `slots = 0`. After a retry elsewhere, `logs` said that their job directory was removed.

**Cause.** Only the sites that now have slots were asked.

**Fix.** The others are asked last, for a completed job and for `--attempt`, if logs are still missing.

**Test.** `test_logs_of_a_site_without_slots_are_shown`.

**Limit.** The message does not name a site that has left the configuration.
