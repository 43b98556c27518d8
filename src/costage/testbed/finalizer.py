"""Releasing kernel resources that outlive their creator, also when it is killed."""

import os
import subprocess
from pathlib import Path

HELPER_ENVIRONMENT = {"PATH": f"{os.defpath}:/usr/sbin:/sbin"}
"""It lacks the testbed's marker, so helpers outlive the killed services and can finish."""


class Finalizer:
    """Runs the shell `script` with `arguments` at `run`, or else when the calling process exits."""

    def __init__(self, script: str, *arguments: Path) -> None:
        self._process = subprocess.Popen(
            ["sh", "-c", f"read -r _; {script}", "costage-finalizer", *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            cwd="/",
            env=HELPER_ENVIRONMENT,
            start_new_session=True,
        )
        self.pid = self._process.pid

    def run(self) -> None:
        self._process.communicate(b"\n")
