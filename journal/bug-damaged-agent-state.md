# One damaged byte in an agent's state erased its site's replicas

A model that tested the operator's tools lowered the cell count of one SQLite page in `state-v1.sqlite`. SQLite then omitted a
row without an error. The agent loaded a state at etcd's position that lacked a page of files, and its audit deleted their pieces
as orphans while the status stayed healthy. Each page had a checksum, but nothing covered the set of pages or their names.

Each checkpoint now stores a digest of all names and pages in the database's `user_version`, in the same transaction. A row
for the digest would not do: the same damage could hide it, and the file would look like one of an earlier release. A mismatch
discards the file, and the agent reloads from etcd. A file of an earlier release is unverified until its next checkpoint.

`tests/unit/test_disk_log_damage.py` flips bits and zeroes pages, and accepts only a state that the cluster had.
