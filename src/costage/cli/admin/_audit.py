"""The log of the operator commands that act without the broker, and so do not appear in its log."""

import datetime
import getpass
import json
import os
from pathlib import Path

import click

from costage.cli._output import print_message
from costage.model.config import load_config

AUDIT_LOG_FILE = "admin.log"


def log_command() -> None:
    """Append the current command and its parameters to `AUDIT_LOG_FILE` in `security_directory`."""
    context = click.get_current_context()
    entry = {
        "time": datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds"),
        "account": os.environ.get("SUDO_USER") or getpass.getuser(),
        "action": context.info_name,
        "parameters": context.params,
    }
    path = Path(load_config(context.params["config_path"]).security_directory, AUDIT_LOG_FILE)
    try:
        with open(os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600), "w") as file:
            file.write(json.dumps(entry, default=str) + "\n")
    except OSError as error:
        print_message(f"warning: cannot log this command in {path}: {error.strerror}")
