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
| A directory or glob dataset took in an incomplete output without a word. | Following the copy bug | It is refused, unless the dataset names the file. |
| `ls -l` of 1,000 outputs on the mount took over 40 s: each lookup confirmed the agent's state with etcd, across sites. | Using the mount on a shaped testbed | A thread's lookups are answered from the listing that it has open. An `open` still confirms the version. |
| fsspec's `get` of 1,000 small outputs took over 40 s. | The same | `get` and `put` transfer 16 files at a time. |
| `put *.root DIRECTORY` was a usage error, and `get`, `cat` and `rm` called a glob a missing file. | The same | Several sources and globs; two sources with one target are refused. |
| A script with Windows line endings or a missing interpreter failed after its recall, as "No such file or directory". | The same | Submission checks the first line. |
| With `{file}` and a fixed `--output` name, each run overwrites the previous result. | Reading the code | A warning, since a program may also append. |
| ROOT's curl client could not authenticate: it sends no bearer token. The test's relay added the header and hid that. | Removing the relay | The `authz` query parameter. |
| `costage run` could print "running" after the final state, from its second thread. | Reading the tests for races | The reporter ignores it. |
| `stat` could show a file only on tape just after `stage --wait`: the broker reports the job, and a lagging agent the file. | Reading the tests for races | The agent catches up before it passes on a completed staging job. |
| `costage rm -r 'DIRECTORY/*/'` also removed the files beside the subdirectories, and `[^1]` matched only what a shell excludes. | Comparing the code with fsspec's glob | The glob keeps its final slash, and `[^` is refused. |
| After fsspec's `put` raised, its other uploads continued, and could replace a version that the caller saved next. | Reading the code | An error waits for the started transfers. |
| A worker thread that starved in fsspec's parallel reads got no notice: each transfer thread had its own meter. | Reading the code | Transfer threads inherit their caller's worker id. |
| An abandoned download was closed by the garbage collector, which then joined its read-ahead thread from any thread, the I/O thread included. | Reading the code, after the gateway's memory grew under random disconnects | The sending thread closes it. |
| A download of an incomplete output looked complete, and so did its upload. | Reading the code | A directory or glob with one is refused. The local copy has the sticky bit, which `put` turns back into the mark. |
| A program with an open directory could `stat` a removed or replaced output on the mount for 10 s. | Reading the code | Only `ls`, `du` and `tree` are answered from their listing. |
| fsspec's transfers continued after Ctrl-C, and delayed the interpreter's exit while they waited for tape. | Reading the code | They share the commands' threads, which cancel before each commit or rename. |
| fsspec's `get`, `cat` of a glob and `cp -r` on the mount recalled few files at a time. | Using 300 small cold files | Joint recalls: the first two take 6 and 4 s. See [the mount](mount.md#recalling-ahead). |
| fsspec's `cat` of 111 outputs took 9.6 s, and `rm` of 100 took 17 s. | The same | 16 at a time; `cat` takes 1.3 s. |
| Each open of an output on the mount asked etcd three times. | The same | An entry has its `content_id`, so no `stat` follows the open. |
| A job with `{filelist}` or `{FILES}` recalled its dataset and passed the text on. | The same | Submission refuses it. |
| `ls -1` piped into `--files-from` named `a` instead of `a ` or `a,`. | Using odd names | `ls -1` quotes such a path. |

One limit remains: a worker of `Client.reserve` that can reach no agent until after the release raises its error, but
cannot change the reservation's final state.
