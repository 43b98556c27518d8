"""What the tests of the user interfaces share."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from costage.model.identity import Identity
from costage.testbed import LinkConditions, Server, Site, Tape, Topology, User
from costage.testbed.interfaces import get_gateway_address, run_mount

INTERFACE_TOPOLOGY = Topology(
    sites=(
        Site("archive", servers=(Server(count=2),)),
        Site("east", slots=24, servers=(Server(count=4),), gateway=True),
        Site("west", slots=24, servers=(Server(count=2),)),
    ),
    users=(User("demo"), User("other")),
    tape=Tape(mount_time=0.2, seek_time=0.01),
    default_link=LinkConditions(round_trip=0.004),
)


def is_program_usable(name):
    """Some systems install fusermount3, but let only root open /dev/fuse."""
    return bool(shutil.which(name)) and (name != "fusermount3" or os.access("/dev/fuse", os.R_OK | os.W_OK))


def require_programs(*names):
    """Skip where a system package is unusable, since `make test` needs no root. In CI the test fails instead."""
    unusable_names = [name for name in names if not is_program_usable(name)]
    reason = f"{unusable_names} not in PATH, or not usable by this account"
    return pytest.mark.skipif(bool(unusable_names) and not os.environ.get("CI"), reason=reason)


def build_grid_environment(testbed, directory):
    """Return the variables with which grid clients reach the gateway at `$URL`."""
    certificate_directory = directory / "certificates"
    certificate_directory.mkdir()
    shutil.copy(Path(testbed.config.security_directory, "ca.pem"), certificate_directory)
    subprocess.run(["openssl", "rehash", certificate_directory], check=True)
    return {
        "URL": f"https://{get_gateway_address(testbed.config, 'east')}",
        "BEARER_TOKEN": testbed.issue_token(Identity("demo")),
        "X509_CERT_DIR": str(certificate_directory),
        "GFAL_PYTHONBIN": "/usr/bin/python3",
    }


@contextlib.contextmanager
def pause_processes(testbed, processes):
    with contextlib.ExitStack() as stack:
        for process in processes:
            testbed.faults.pause_process(process.name)
            stack.callback(testbed.faults.resume_process, process.name)
        yield


@contextlib.contextmanager
def run_mount_pair(testbed):
    """Yield the process id of each of two mounts, by its directory."""
    directories = [testbed.directory / name for name in ("first", "second")]
    with run_mount(testbed, "east", directories[0]) as first, run_mount(testbed, "east", directories[1]) as second:
        yield dict(zip(directories, (first.pid, second.pid), strict=True))
