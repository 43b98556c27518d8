# After stage_timeout the mover cancelled its new recall

**Found by** a model that tested tape services and catalogs.

**Symptom.** A stage command that cancels by path never delivered the file.

**Cause.** The old request was cancelled just after the new one was sent.

**Fix.** The old entry is released only when its successor is finished or stale.

**Test.** `test_expired_request_is_not_cancelled_while_its_successor_waits`.

**Cost.** A file may be in two requests meanwhile.
