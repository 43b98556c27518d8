# Added servers were not forwarded across a cut link

**Found by.** A model that tested the storage core.

**How it showed.** A read across a cut link failed with `cannot forward to` until the third site's servers restarted.

**Cause.** The forwarder kept the server list of its start.

**Fix.** It reads the configuration file again when that has changed.

**Test.** `tests/unit/test_stalled_transfers.py`:
`test_forwarder_learns_of_added_servers_and_ignores_an_invalid_configuration`.
