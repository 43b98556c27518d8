# Bugs in the user interfaces and their security

| Bug | Found by | Fix |
| --- | --- | --- |
| A submission with a glob named another user's output in its error, and told missing outputs from existing ones. | `test_security.py` | Hidden outputs never match a dataset. |
| A long poll of NaN seconds caused an internal error in the agent. | Fuzzing the control API | Poll times are clamped. |
| Refusing a duration took time exponential in its number of spaces. | `test_parser_fuzzing.py` | A possessive quantifier. |
| `costage run` would have raised `NameError` when its token expired. | Reading the code | The missing import. |
| The mount sometimes completed the output of a killed writer. The kernel interrupts a dying process's FLUSH; we answered the interrupt, and the process was gone before its exit status was read. | `test_mount.py` | An exiting caller is never interrupted. |
| An output renamed over an open file stayed incomplete: the replaced file's descriptor has the same path. | `test_mount.py` | Descriptors are matched by inode too. |
| A revoked reservation ended as `completed` if its workers swallowed the error, because the release overtook their report. | `test_interfaces.py` | A worker waits up to 0.5 s for its report before it raises, and the agent does not forward a release past a report. |
| A starved job on the mount got its signal after 2.1 to 2.8 s, and none while its agent was down. | The history checker | The supervisor signals the workers itself. |
| Workers kept running after their agent lost its disk and reported them as failed. | The history checker | The supervisor stops when its job directory vanishes. |
| Stopping a testbed left its jobs' mounts behind. | Stopping a testbed during a job | The testbed unmounts for each `fusermount3` that it kills. |
| `fsspec.open_files` took the existing name `a[1]` as a glob and opened `a1`. The dataset `d[1]/*` matched the files of `d1`. | Reading fsspec's source | `glob` and datasets take an existing prefix literally. |
| A copy of an incomplete output was complete: fsspec's `copy`, the gateway's `COPY`, and `cp` on the mount. Renames were right. | Reading the code | One `copy_file` keeps the mark. The mount sees no copy request, so it infers one from the writer's open source and the equal size. |

One limit remains: a worker of `Client.reserve` that can reach no agent until after the release raises its error, but
cannot change the reservation's final state.
