# Three loosened checks could hide bugs

**Found by** a model that reviewed the changes to tests.

| Id | What it hid | Now |
| --- | --- | --- |
| K57 | `delayed_read` ignored a copy until a later write had committed, also without any fault. | Only a chain of faults with gaps under 5 s excuses that. |
| K62 | Two tests that count bytes set the failover delays to 20 s. | They use the defaults and the same limits. A read during which a server was avoided is repeated, and each avoidance must follow a delay of over 25 ms. |
| K63 | The test with slow servers accepted any final state. | A job must complete, or be revoked as `starved`. |
