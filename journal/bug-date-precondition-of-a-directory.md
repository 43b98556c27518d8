# `If-Unmodified-Since` protected no directory

A model that tested the gateway saw a directory's `DELETE` remove newer files. `MOVE` and `COPY` ignored the header too, because a directory
has a constant time. The gateway now compares the newest file below it. A file that is saved during the request is not covered.
`test_date_precondition_of_a_directory_covers_its_files` failed before.
