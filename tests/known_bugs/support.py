"""Expected failures that a broken set-up cannot satisfy, and the clients that their tests share."""

import pytest

import costage
from costage.testbed import ArchiveFile

DATASET = ["/data/run/0", "/data/run/1"]
TIMEOUT = 90


class BrokenPromiseError(Exception):
    """The only exception that counts as an expected failure."""


def mark_known_bug(bug_id):
    return pytest.mark.xfail(raises=BrokenPromiseError, reason=f"{bug_id} in journal/open-faults.md")


def check_promise(is_kept, observation):
    if not is_kept:
        raise BrokenPromiseError(observation)


def archive_dataset(testbed):
    testbed.archive_files(ArchiveFile(path, 1000) for path in DATASET)


def run_costage(testbed, *arguments, user=None):
    result = testbed.run_command("east", ["costage", *map(str, arguments)], user=user, timeout=TIMEOUT)
    assert result.returncode == 0, result.stderr
    return result.stdout


def submit_script(testbed, script, directory, **options):
    """Return the id of a job that runs `script` in a shell, with one worker unless `options` has `workers`."""
    options = {"site": "east", "workers": 1, "rate": "1MB/s", "directory": directory} | options
    return testbed.run_function("east", lambda: costage.Client().submit(DATASET, ["sh", "-ec", script], **options).id)


def wait_for_job(testbed, job_id):
    return testbed.run_function("east", lambda: costage.Client().get_job(job_id).wait(TIMEOUT))


def run_script(testbed, script, directory, **options):
    return wait_for_job(testbed, submit_script(testbed, script, directory, **options))


def save_output(testbed, path, data):
    def write_file():
        with costage.open(path, "wb") as file:
            file.write(data)

    testbed.run_function("east", write_file)


def read_output(testbed, path):
    """Return the content and `is_complete` of the saved version, or None and False if `path` does not exist."""

    def read_file():
        try:
            with costage.open(path, allow_incomplete=True, timeout=TIMEOUT) as file:
                return file.read(), file.is_complete
        except FileNotFoundError:
            return None, False

    return testbed.run_function("east", read_file)
