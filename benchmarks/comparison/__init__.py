"""XCache as a peer of the main benchmark, with the tape system and the batch system that surround it at a site."""
