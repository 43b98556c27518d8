# T2-1: unclosed_text_output_completes_job.py

P31, P25: a job completes without its output if a text-mode file with under 8 KiB is never closed.

The control writes 100 kB, and its job fails as documented.

Got: `run` exits 0, job `completed`, no output; only a RuntimeWarning.
Cause: client/write/output.py marks an output only in `_modify_spool`. TextIOWrapper holds the bytes, so `_dealloc_warn` discards an unmarked file. Mark at the open or in `_dealloc_warn` (only the former covers a killed writer).

No fault. Runs: violated 2 of 2, control holds 1 of 1 (the script's `run_clients`, each in its own process, on one shared testbed).
# T2-10: task_write_to_parent_directory_is_lost.py

P25, P33: with `--output`, the argument `../summary.txt` names the original only if that file exists already.

docs/tasks.md says that `../` leads out of the original as a whole argument. In the control the file exists.

Got: exit 0, and no summary.txt beside the submit directory.
Cause: worker/private_directory.py `translate_command` requires `os.path.exists`.

No fault. Runs: violated 2 of 2, control holds 1 of 1 (the script's `run_clients`, each in its own process, on one shared testbed).
# T2-11: file_run_overwrite_with_equal_bytes_completes.py

P25, P31: `{file}` runs that overwrite one output with equal bytes complete, with the result of 1 of 3 files.

The control appends.

Got: exit 0, 1 line for 3 files (the physicist's lead). Arguable: P31 says 'changing' bytes.
Cause: worker/overwrites.py `detect_overwrites` compares only the prefix hash.

No fault. Runs: violated 2 of 2, control holds 1 of 1 (the script's `run_clients`, each in its own process, on one shared testbed).
# T2-2: successful_exit_in_with_block_discards_output.py

P25, P31: `sys.exit(0)` inside an output's `with` block discards it without a message, and the job completes.

The control exits after the block.

Got: exit 0, `completed`, no output, no warning. Arguable: SystemExit is an exception (P65).
Cause: OutputFile.__exit__ calls `abort()`, which also removes the marker as if the worker had chosen to abort.

No fault. Runs: violated 2 of 2, control holds 1 of 1 (the script's `run_clients`, each in its own process, on one shared testbed).
# T2-3: garbage_collected_parquet_writer_completes_output.py

P65, P20: after an uncaught exception, the finalizer of a ParquetWriter replaces an output with a complete partial one.

The control has the same exception inside a `with` block of the writer.

Got: the previous version is replaced by a 491-byte Parquet file with the first batch only, is_complete=True. The exception is raised in a thread.
Cause (from the code): ParquetWriter.__del__ calls a plain `close()`; output.py detects garbage collection only through `_dealloc_warn` and its own `__del__`.

No fault. Runs: violated 2 of 2, control holds 1 of 1 (the script's `run_clients`, each in its own process, on one shared testbed).
# T2-4: dataset_glob_with_caret_selects_excluded_file.py

P25: a job on `file-00[^1]` completes on file-001 alone, whereas `ls`, `cat`, `get` and `rm` refuse that glob.

The control uses `[!1]`.

Got: exit 0 with only the file that the user meant to exclude. Arguable: docs/commands.md says, of the file commands, that only `[!...]` excludes.
Cause: the `[^` check is only in cli/_files.py `_match_glob`; store/namespace.py `_match_components` uses fnmatch.

No fault. Runs: violated 2 of 2, control holds 1 of 1 (the script's `run_clients`, each in its own process, on one shared testbed).
# T2-5: directory_glob_matches_files_in_cat_and_datasets.py

P75, P25: a glob that ends with `/` also matches files in `cat` and in a dataset, so a merge counts its old total.

The control has no file beside the directories.

Got: the job has 3 inputs where `ls -r` lists 2; `cat 't*/'` prints a file.
Cause: client/job_spec.py `normalize_dataset` and cli/cat.py normalize the path first, which drops the final slash.

No fault. Runs: violated 2 of 2, control holds 1 of 1 (the script's `run_clients`, each in its own process, on one shared testbed).
# T2-6: get_to_dev_stdout_replaces_redirected_file.py

P25, P77: `get PATH /dev/stdout` renames a new file over the redirection's target, so later output is lost.

In the control, standard output is a pipe.

Got: exit 0; `merged` has only the first file, and a file `merged (deleted)` appears. (`cp` would truncate the target.)
Cause: client/copying.py `download_file` resolves /dev/stdout to a regular file and renames over it.

No fault. Runs: violated 2 of 2, control holds 1 of 1 (the script's `run_clients`, each in its own process, on one shared testbed).
# T2-7: fsspec_put_skips_linked_directory.py

P2, P68: fsspec `put(recursive=True)` returns normally and omits the files below a link to a directory.

`costage put -r` refuses that tree. The control has a real directory.

Got: 1 of 2 files saved, no error.
Cause: fsspec's walk does not follow the link; access/filesystem.py `put_file` returns silently because `os.path.isdir` does.

No fault. Runs: violated 2 of 2, control holds 1 of 1 (the script's `run_clients`, each in its own process, on one shared testbed).
# T2-8: forked_writer_loses_flushed_bytes.py

P64, P2: bytes that a forked child writes to an inherited output and flushes are missing after the parent's close().

The control writes from a thread.

Got: the child exits 0, and the complete output lacks its line. Arguable: docs/python-api.md promises fork only for input files.
Cause: OutputFile.flush does not flush the buffered spool, and a write in a forked child is not refused.

No fault. Runs: violated 2 of 2, control holds 1 of 1 (the script's `run_clients`, each in its own process, on one shared testbed).
# T2-9: output_below_internal_link_is_omitted.py

P25, P33: an `--output` match written through a link inside the submit directory is omitted, and the job completes.

In the control, `latest` is a real directory.

Got: exit 0, 1 of 2 matches saved.
Cause (from the code): worker/outputs.py `_iterate_files` skips everything below an unchanged link; private_directory.py `check_linked_directories` fails only for external links.

No fault. Runs: violated 2 of 2, control holds 1 of 1 (the script's `run_clients`, each in its own process, on one shared testbed).
# T3-1. A restore never searches servers that were drained and off at the backup; their outputs are then deleted

- Class: lost data. Promises: P2, P85 ("keeps later outputs ... and finishes when late servers return").
- Steps: four sites. Drain and stop the servers of west and north (a shutdown); they become lost; the daily backup runs.
  Start them, `admin resume`; `admin status` exits with 0. Save 8 outputs at west (replicas at west and north).
  `admin restore --force`, with those servers down for the seconds of the restore (argument `up`: with no fault at all).
- Expected: the restore names the late servers and keeps the outputs. Got: it names none, `admin status` exits with 0, all 8 give
  `PathNotFoundError`, and the next audit (here after a restart of the servers) erases every piece at both sites.
- Runs: 2 of 2. With `up`: 1 of 3 (the first pass races with the first heartbeats). With only 3 of 5 servers at each of two
  sites drained and late: 1 of 8 outputs lost (one run). Control (backup before the drain): holds.
- Cause: `_list_pending_servers` (`broker/recovery/search.py:169`) takes `LOST and is_draining` for the operator's decision to give
  a server up, but both values come from the backup; `restore_backup` (`store/backup.py`) resets neither. The recovery ends in its
  first pass, which releases the unknown pieces. The restore also silently drains those servers again.
- Not operator 16, where a drain is issued during the search.
- Script: `restore_skips_resumed_servers.py`
# T3-2. A restore silently ends a maintenance, and the site's files are recalled again

- Class: other promise (repeated recalls). Promises: P89, P4, P85 ("keeps ... cached replicas").
- Steps: stage 3 files at west; back up; `admin maintenance west --for 1h`; stop west's servers; `admin restore --force`; submit a
  job on those files at east.
- Expected: nothing is recalled again until `server_lost_timeout` after the hour, or the restore says that it ended the maintenance.
  Got: the servers are lost after `server_lost_timeout`, and 3 of 3 files are read from tape again (`copies_lost`).
- Runs: 2 of 2 (a draft and the script). Control (backup after the announcement): holds.
- Cause: `restore_backup` takes only `next_job_id` from the present state (`store/backup.py:187`), so the `Maintenance` records go.
  Same line as operator 9 (bans, shares); a fix for those two tables alone would leave this. By reading, later drains and
  `admin quota` settings are dropped too.
- Script: `restore_ends_maintenance.py`
# T3-3. A drain in a cache full of retained files overfills the remaining disks and stalls; the next save evicts last replicas

- Class: hang, and reads that wait for the recall window. Promises: P88; docs/deployment.md ("last replicas that do not fit go to
  another site"); docs/configuration.md (a last replica is retained "unless all caches are full"; `capacity`).
- Steps: east has 7 hosts of 2 disks (60 MB each), 90% full of just recalled files; the other site is empty (6 GB). Drain two hosts.
  Then save a 10 MB output. No fault.
- Expected: what does not fit goes to the other site, and the drain exits with 0. Got: a server holds 66 of 60 MB, nothing goes to
  the other site, and the drain times out at "N replicas at east are being rebuilt" (35 s; the control takes a few seconds; no longer
  wait was tried). `admin status` names no full disk. After the save, 16 of 72 retained files have no replica. Their readers then
  wait for the window's end (L32; not run).
- Runs: the stall 3 of 3. The eviction was counted once; an earlier run's used space fell from 761 to 576 MB.
  Control (half-full cache): holds. It also holds if the files' window has ended.
- Cause, by reading: `_move_cells` (`broker/storage/layouts.py`) checks no space; `_evict_for_rebuilds` (`broker/cache/staging.py:343`)
  spares retained files; `_list_hazards` returns at `pending_repair_count` (`broker/storage/draining.py:93`), before the only call of
  `_copy_replicas`. A save then evicts the whole deficit. Related to storage's `rebuild_in_full_cache_never_finishes` and K52.
- Script: `drain_overfills_remaining_servers.py`
