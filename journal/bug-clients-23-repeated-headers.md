# Clients 23: a second `Digest` line was ignored

A model that tested the gateway sent a wrong checksum on a second header line, and the PUT was saved. The handler read only the
first line. `If-Match` and `If-None-Match` had the same mistake, so a PUT could replace a file despite `If-None-Match: *`.

`join_header_lines` now joins the lines of all of these. `test_gateway_reads_every_line_of_a_list_header` in
`tests/cluster/test_file_selection.py` covers both kinds.
