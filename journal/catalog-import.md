# Importing the catalog

Problem: 50 M rows must be checked against each other and against the catalog, and take effect all at once.

- One request: several GB in the broker's memory.
- Committing batch by batch: a bad row near the end leaves half an import.
- Chosen: the command sorts in a temporary SQLite database; the broker checks 20,000 rows at a time and saves them as a
  segment at two sites; one delta then names all segments. The command peaks at 351 MB and the broker at 125 MB, at 5 M
  and at 50 M files alike.

5 M files took 119 s and 50 M took 1,577 s. Nearly half is parsing and inserting rows in one Python process. It runs
once for each archive, so it was not parallelized.

Ambiguous input is refused, never guessed: a decimal adler32 is also valid hexadecimal, and a size such as `7.7E+01` may
have been rounded by a spreadsheet. Of 131 generated variants of three dumps, none was misread and 70 gave the clean
result. Most refusals were of damaged content. `77.0`, as pandas writes a column with a missing value, is now accepted. A
Rucio list saved again with another separator is still refused, since it has no header to recognize it by.
