# A write grant allowed larger blocks than the declared size has

**Found by.** The project's documents listed it as a limit.

**How it showed.** A user could store blocks of 1 MiB for an output that has blocks of 256 KiB, or a single byte.

**Cause.** The grant had only a block count.

**Fix.** It has the page count, from which a server derives the count and the length of blocks.

**Test.** `tests/unit/test_block_server.py`: `test_write_grants_limit_the_generation_and_the_size`.

**Cost.** A grant names no server, so a modified client can still send those blocks to every server.
