"""Expansion of `{files}`, `{file}`, `{file_list}`, their `root://` forms, and `{index}` in a job's command.

A placeholder that is a word, of the command or of a shell script, gets the file's true path. Inside other text, which
any language may parse, a path with special characters is replaced by that of a link which has none.
"""

import hashlib
import os
import re
import shlex
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from costage.model.shares import PLACEHOLDER, list_placeholder_forms

_SHELLS = frozenset({"sh", "bash", "dash", "zsh", "ksh"})
_SPECIAL_CHARACTER = re.compile(r"[^\w@%+=:,./-]")
_OPTION_PREFIX = re.compile(r"[\w.:=-]*")
_SHELL_TOKEN = re.compile(r"""(?P<unsupported>`|<<|\$'|\bcase\b|\beval\b|\$\{[^}]*["'{])|\$\(|[\\"'()#]""")


def expand_commands(
    command: Sequence[str], file_count: int, values: Mapping[str, list[str]], link_directory: Path
) -> list[list[str]]:
    """Return the commands that a share runs in turn: one a file with `{file}`, and none if `{files}` is empty.

    `values` has the words of each placeholder in `command` but `{file}` and `{url}`, which follow from the plurals.
    """

    def expand_run(index: int) -> list[str]:
        words = {name: values.get(f"{name}s", [])[index : index + 1] for name in ("file", "url")}
        return list(_expand_command(command, {**values, **words}, link_directory))

    forms = list_placeholder_forms(command)
    run_count = file_count if "file" in forms else int(bool(file_count) or "files" not in forms)
    return list(map(expand_run, range(run_count)))


def _expand_command(command: Sequence[str], values: dict[str, list[str]], link_directory: Path) -> Iterator[str]:
    for position, argument in enumerate(command):
        if (match := PLACEHOLDER.fullmatch(argument)) and match["name"]:
            yield from values[match["name"]]
        else:
            yield _expand_text(argument, values, link_directory, _is_shell_script(command, position))


def _expand_text(text: str, values: dict[str, list[str]], link_directory: Path, is_shell_script: bool) -> str:
    def expand_placeholder(match: re.Match[str]) -> str:
        if match["escaped"]:
            return match["escaped"]
        paths, prefix, suffix = values[match["name"]], text[: match.start()], text[match.end() :]
        if is_shell_script and any(map(_SPECIAL_CHARACTER.search, paths)):
            if _ends_outside_quotes(prefix):
                return shlex.join(paths)
            quote = suffix[:1]
            is_quoted_word = quote in ("'", '"') and prefix.endswith(quote) and _ends_outside_quotes(prefix[:-1])
            if is_quoted_word and match["name"] not in ("files", "urls"):
                return f"{quote}{shlex.join(paths)}{quote}"
        elif match["name"] not in ("files", "urls") and not suffix and _OPTION_PREFIX.fullmatch(prefix):
            return paths[0]
        return " ".join(_create_plain_path(path, link_directory) for path in paths)

    return PLACEHOLDER.sub(expand_placeholder, text)


def _create_plain_path(path: str, link_directory: Path) -> str:
    """Return `path`, or the path of a link to it if it has a special character."""
    if not _SPECIAL_CHARACTER.search(path):
        return path
    # Distinct names stay distinct, because programs name their outputs after them.
    name = _SPECIAL_CHARACTER.sub(lambda match: f"_{ord(match[0]):x}_", os.path.basename(path))
    link_path = link_directory / hashlib.sha256(path.encode()).hexdigest()[:32] / name
    if not link_path.is_symlink():
        link_path.parent.mkdir(parents=True, exist_ok=True)
        link_path.symlink_to(path)
    return str(link_path)


def _is_shell_script(command: Sequence[str], position: int) -> bool:
    follows_shell = any(os.path.basename(argument) in _SHELLS for argument in command[:position])
    return follows_shell and re.fullmatch("-[a-z]*c[a-z]*", command[position - 1]) is not None


def _ends_outside_quotes(script: str) -> bool:
    """Return whether text appended to `script` is certain to be unquoted shell words."""
    contexts, position = ["("], 0
    while match := _SHELL_TOKEN.search(script, position):
        token, position = match[0], match.end()
        if match["unsupported"]:
            return False
        if token == "\\":
            position += 1
        elif token == '"' and contexts[-1] == '"':
            contexts.pop()
        elif token in ('"', "$("):
            contexts.append(token)
        elif contexts[-1] == '"':
            continue
        elif token == "(":
            contexts.append(token)
        elif token == ")":
            contexts = contexts[:-1] or contexts
        elif token == "'" or script[match.start() - 1 : match.start()] in " \t\n;&|(":
            position = script.find("'" if token == "'" else "\n", position) + 1
            if not position:
                return False
    return contexts[-1] != '"' and position <= len(script) and not re.search(r"\$\{[^}]*$", script)
