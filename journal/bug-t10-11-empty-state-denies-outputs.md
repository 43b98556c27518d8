# Agents with an empty state denied saved outputs

**Found by.** A model that recorded a history with losses of all control state.

**How it showed.** Listings were empty, and `stat` failed, until a broker led.

**Cause.** Lookups wait for a recovery, whose record only the first leader writes.

**Fix.** They also wait while the state is empty.

**Test.** `tests/unit/test_recovery_search.py`: `test_agent_without_any_state_denies_no_output`.
