# An import dropped or misread rows, and exited with 0

**Found by** two models, which tested catalogs and the operator's tools.

**Symptom.** A ditto mark or a comment's quotation mark hid the following rows, a first value of `#N/A` hid its own, a
short row registered a cut checksum, and a truncated `--namespace` table a cut path.

**Cause.** Comments were removed after CSV parsing, a quoted value could span any number of rows, and only a dump's last
line was checked for truncation.

**Fix.** Comments are removed first. A line that may be a row or a comment, a quoted value that may contain a row, and a
row above the header are refused with their line. Short rows and the namespace table get the truncation check. Of
several possible headers, a complete one that is no comment wins. Two checksums of one algorithm must agree.

**Test.** `test_bad_input_names_its_line_and_cause`, `test_every_spelling_gives_the_same_file`,
`test_namespace_that_is_cut_anywhere_gives_no_wrong_path`.

**Rejected.** Parsing TSV without quoting would misread what spreadsheets save.
