"""Promise 1: a read returns the archive's bytes or an error. The bytes of outputs are checked with promise 2."""

from tests.history.checks.history import Violation
from tests.history.checks.recalls import describe_pass, has_lost_spool, is_complete_pass
from tests.history.content import compute_expected_digest
from tests.history.scenario import CORRUPT_PATH, OUTPUT_DIRECTORY

MAX_CORRUPT_PASS_COUNT = 4


def check_archive_reads(history):
    for read in history.list_events("read"):
        if read.has_succeeded and not read.path.startswith(OUTPUT_DIRECTORY):
            paths = read.paths or [read.path]
            expected = [compute_expected_digest(path, *extent) for path in paths for extent in read.ranges or [()]]
            if read.digests != expected:
                yield Violation("wrong_data", f"expected the lengths and digests {expected}", read)


def check_corrupt_file(history):
    for read in history.list_events("read"):
        if read.path != CORRUPT_PATH:
            continue
        if read.has_succeeded and any(not digest.startswith("0:") for digest in read.digests):
            yield Violation("unverified_data", "part of a file that never matched its checksum was served", read)
        elif read.error == "IntegrityError" and CORRUPT_PATH not in read.message:
            yield Violation("unnamed_file", "the error does not name the corrupt file", read)
    passes = list(filter(is_complete_pass, history.tape_passes.get(CORRUPT_PATH, ())))
    for first, last in zip(passes, passes[MAX_CORRUPT_PASS_COUNT:], strict=False):
        start, end = first[0].time, last[0].time
        if end - start < history.scenario.recall_window and not has_lost_spool(history, start, end):
            description = f"{MAX_CORRUPT_PASS_COUNT + 1} tape reads of a corrupt file in {end - start:.1f} s"
            yield Violation("unbounded_retries", description, describe_pass(last))
