# An import missed a second header whose label had no colon

**Found by.** A model that read the importer.

**How it showed.** After the header `path,size,adler32`, the parser skipped `# columns path,adler32,size`, and swapped the sizes and checksums of the later rows.

**Cause.** Only a label that ended with `:` or `=` was removed from a comment's first cell.

**Fix.** `columns`, `fields`, `header` and `format` are labels without one too.

**Test.** `test_bad_input_names_its_line_and_cause`.

**Open.** Any other word, as in `# cols`, leaves the line a comment. Otherwise `# sorted by size, path, checksum` would refuse a valid dump.
The expected failure is `test_second_header_with_an_unknown_label_swaps_no_columns`.
