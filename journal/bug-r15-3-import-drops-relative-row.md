# R15-3: an import dropped a row with a relative path and no size

**Found by.** A model that tested the importer.

**How it showed.** With `--prefix`, `#N/A,run/b,024d0127` was skipped as a comment. After `# Columns: path,adler32,size`, sizes and checksums were swapped.

**Cause.** Only a number or an absolute path marked a row, also above the header. A label hid the first name of a second header.

**Fix.** In a table, any line such as `#x,y,z` with all required cells is refused, unless it is the header. A size with a checksum also marks a row above the header (T18-3).
A second header is compared with and without its label, and its `checksum` matches any algorithm.

**Test.** `test_bad_input_names_its_line_and_cause`, `test_every_spelling_gives_the_same_file`.

**Cost.** A comment with as many separators as a row needs a space after its `#`.

**Limit.** A second header inside a sentence, without `:` or `=` before it, is only a comment. A row above the header in another format counts as a title.
