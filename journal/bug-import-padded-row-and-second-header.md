# An import dropped a padded row, and misread a second table

**Found by.** A model that read the importer.

**How it showed.** The parser skipped `#### | /b | 3 | 1`. After a second header `#path,adler32,size`, it swapped sizes and checksums. It also
skipped a whole first table whose header was a comment with another column order. None was an error.

**Cause.** Any run of `#` before a space started a comment, and no later line was compared with the header.

**Fix.** All three are refused with their line, also in a `--namespace` table.

**Test.** `test_bad_input_names_its_line_and_cause`, `test_namespace_with_a_second_column_order_is_refused`.

**Cost.** A comment below the header that lists all required fields in another order refuses the dump.
