# A write grant allowed larger blocks than the declared size has

**Found by.** The project's documents listed it as a limit.

**How it showed.** A user could store blocks of 1 MiB for an output that has blocks of 256 KiB, or a single byte.

**Cause.** The grant had only a block count.

**Fix.** It has the page count, from which a server derives the count and the length of blocks. A modified client could still
send those blocks to every server, so each server now has its own grant, with the size of its piece. A commit checks that
size against all blocks of the piece, including those of earlier writes.

**Test.** `tests/unit/test_block_server.py`: `test_write_grants_limit_the_generation_and_the_size` and
`test_write_grant_permits_only_the_piece_of_its_server`.

**Cost.** The grant's MAC has 64 bits instead of 96, which only online guesses can attack. Clients, agents and block servers are
upgraded together.
