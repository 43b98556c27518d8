"""Thrash, the recall stampede and drive use, each on costage and on a cache without its protections."""
