"""Expansion of `{files}`, `{file}`, `{file_list}` and `{index}` in a job's command."""

import os
import re
import shlex
from collections.abc import Sequence

from costage.model.shares import PLACEHOLDER, list_placeholders

_SHELLS = frozenset({"sh", "bash", "dash", "zsh", "ksh"})


def expand_commands(command: Sequence[str], index: int, files: list[str], file_list: str) -> list[list[str]]:
    """Return the commands that a share runs in turn: one a file with `{file}`, and none if `{files}` is empty."""
    values = {"index": [str(index)], "files": files, "file_list": [file_list]}
    placeholders = list_placeholders(command)
    if "file" in placeholders:
        return [_expand_command(command, values | {"file": [file]}) for file in files]
    return [_expand_command(command, values)] if files or "files" not in placeholders else []


def _expand_command(command: Sequence[str], values: dict[str, list[str]]) -> list[str]:
    arguments = []
    for position, argument in enumerate(command):
        # A file name must not become shell syntax.
        if _is_shell_script(command, position):
            arguments.append(PLACEHOLDER.sub(lambda match: shlex.join(values[match[1]]), argument))
        elif match := PLACEHOLDER.fullmatch(argument):
            arguments += values[match[1]]
        else:
            arguments.append(PLACEHOLDER.sub(lambda match: " ".join(values[match[1]]), argument))
    return arguments


def _is_shell_script(command: Sequence[str], position: int) -> bool:
    follows_shell = any(os.path.basename(argument) in _SHELLS for argument in command[:position])
    return follows_shell and re.fullmatch("-[a-z]*c[a-z]*", command[position - 1]) is not None
