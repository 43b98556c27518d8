# Telling a fault of the tape service from a fault of a file

## Problem

Any error counted as a failed read unless it was known to be transient. With the default delays, an outage of one minute
(`command`) or two (`rest`) failed every pending file for 24 h (A31). A staged file that the service evicted was
downloaded in vain forever (C12). EOS reports an unreachable CTA as an error of each file in a 2xx reply.

## Options

| Option | Result |
| --- | --- |
| More attempts, or a longer delay | Only moves the length of outage that fails files. |
| Count an error if another file was read since | One offline cartridge, or a service that fails every second request, still fails files. A lone missing file never fails. |
| Read a known good file as a control | A second recall of that file. |
| Fail only on evidence about the file; defer on everything else (chosen) | A wrong guess now costs time instead of jobs. A file with an unrecognized permanent error waits until an operator sees it in `admin recalls`. |

Evidence is a wrong size or checksum, exit status 65 or 66, or one of a few phrases. A phrase alone was not enough:

- EOS's source has one text, "file does not exist or is not accessible to you", for a missing file and for a caller
  without access. The door's status decides.
- A namespace that is not mounted calls every file missing. A metadata lookup of the latest downloaded file is a control
  that reads no tape. The command backend has no such lookup, and can only check a local directory.
- "No such file" may be about a token or a script, so the line must have the file's path.

## What deferring everything broke

Deferral had been rare. Once common, each deferred file kept its full size reserved in the spool, slow failures of the most
urgent cartridges could occupy the drive forever, and the broker gave the mover no other cartridge. Empty reservations are
now released, the least recently deferred files go next, and the report names the deferred files.

Rucio's hashed paths became an option of the backends. Hashing at the import would have shown users the physical names,
and a second path for each file would have changed the catalog's format.

None of this has run against a real CTA or dCache.

## The rules at commit 6b7a550a

### WLCG Tape REST API (CTA, dCache)

| The service | Result |
| --- | --- |
| is unreachable, or refuses the credentials | The mover is out of service until that is fixed. |
| refuses a download, such as after an eviction | Deferred, and staged again. After status 503 or an interruption, the download first gets three attempts. |
| sends an empty body, an HTML page, a file of another name or a later range | Deferred, like an interrupted download. |
| sends the file with another size, or reports that it is corrupt | A failed read, unless other files have the same symptom, `HEAD` contradicts the size, or the door also serves a name that cannot exist. |
| reports that the file is missing | A failed read if `archiveinfo` agrees, and still lists a file that this mover has downloaded, also before a restart. EOS's "does not exist or is not accessible" also needs status 404 from the door. If `archiveinfo` lists the file, the error must have its path, and persist after another file's download. |
| cannot stage the file, and gives its locality as `LOST` | A failed read. |
| reports any other error for the file | Deferred, and staged again. |

### Failed and deferred files

A file fails only with evidence about the file itself: its data has the wrong size or checksum or keeps stopping at one byte, or the tape system says
"no such file", "file does not exist", "file not found", "checksum mismatch" or "media error". After three failed reads,
reads of it raise `IntegrityError` and the jobs that need it fail. Any other error defers the recall: it is repeated
without limit, reads of the file wait, and other files go ahead.

A fault of the service can look like one of a file, so the mover compares files:

- While several files have developed one symptom since the latest delivery, they are deferred. If it persists after the
  next delivery, their reads fail. A missing file needs no such comparison if its directory or `archiveinfo` confirms it.
- A recall command that writes more than 16 KiB and then fails at the same byte twice, with another file delivered in
  between, has failed a read. Without such a delivery, or within an hour after another file recovered from an unexplained
  error, that takes 30 attempts. With `{offset}`, a repeated attempt starts 1 MiB early.
- A mover whose reads have all been deferred for `server_lost_timeout` passes those files to another mover.
- Deferred files that make no progress lose their spooled part when another file needs the space.

```sh
costage admin recalls            # failed files, deferred recalls and movers that are out of service, with their errors
costage admin recalls --retry    # also clears the failures, so that the next read recalls each file again
```

A failure also ends after one recall window, with `costage retry` of a job that needs the file, and when an import moves
or replaces the file. To give up on a file that stays deferred, remove it.
