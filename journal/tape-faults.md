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
