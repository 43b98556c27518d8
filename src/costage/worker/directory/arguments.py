"""Points the paths in a command and in search paths at a task's copy of the submit directory."""

import os
import re
import stat
from collections.abc import Mapping, Sequence
from pathlib import Path

from costage.worker.directory.outputs import is_output_name
from costage.worker.directory.private_directory import PrivateDirectory

_OPTION_PREFIX = re.compile(r"[\w-]+=")
_PATH_START = r"""(?<![^\s"'=;&|(<>,:])"""
_PATH_END = r"""(?![^\s"';&|()+<>,:])"""
_PLAIN_PATH = r"/[\w@./-]+"
_SEARCH_PATH_VARIABLES = ("PATH", "PYTHONPATH", "LD_LIBRARY_PATH", "ROOT_INCLUDE_PATH")


class PathTranslator:
    def __init__(self, directory: PrivateDirectory, output_globs: Sequence[str]) -> None:
        self._directory = directory
        self._output_globs = output_globs
        self._original = original = directory.submit_directory
        self._real_original = Path(os.path.realpath(original))
        if output_globs:
            # Inside other text, only a path that needs no quoting is safe.
            self._can_edit_text = bool(re.fullmatch(_PLAIN_PATH, str(directory.path)))
            self._embedded_path = re.compile(f"{_PATH_START}{_PLAIN_PATH}{_PATH_END}")
        else:
            # The copy is below the original, so it has the same special characters.
            self._can_edit_text = original != Path("/")
            roots = "|".join(re.escape(str(root)) for root in (original, self._real_original))
            self._embedded_path = re.compile(rf"{_PATH_START}(?:(?:{roots})(?:/[\w@./-]*|{_PATH_END})|{_PLAIN_PATH})")

    def _find_name(self, text: str) -> str | None:
        """Return the name of the path `text` in the copy, unless it is outside or behind an unchecked link."""
        if not (path := Path(text)).is_absolute() or self._original == Path("/"):
            return None
        root = self._original
        if ".." in path.parts or not path.is_relative_to(root):
            # A shell's $PWD keeps the symbolic links that `getcwd` resolves.
            path, root = Path(os.path.realpath(path)), self._real_original
        if not path.is_relative_to(root):
            return None
        name, entries = path.relative_to(root), self._directory.entries
        links = (entries[str(part)] for part in (name, *name.parents) if str(part) in entries)
        targets = (link.data for link in links if stat.S_ISLNK(link.mode) and link.linked_size is None)
        return None if any(map(os.path.isabs, targets)) else str(name)

    def _translate_path(self, text: str) -> str:
        if (name := self._find_name(text)) is None:
            return text
        entry = self._directory.entries.get(name)
        # With `--output`, a file that is written in the copy is dropped unless it matches.
        if self._output_globs and not ((entry and entry.data) or is_output_name(name, self._output_globs)):
            return text
        if text.startswith(f"{self._original}/") and ".." not in text:
            return f"{self._directory.path}{text.removeprefix(str(self._original))}"
        # A script can begin with a path too, and must not be normalized like one.
        if not (re.fullmatch(_PLAIN_PATH, text) or os.path.isdir(os.path.dirname(text))):
            return text
        return str(self._directory.path / name) + "/" * text.endswith("/")

    def translate_command(self, command: Sequence[str]) -> list[str]:
        arguments = []
        for argument in command:
            option = match[0] if (match := _OPTION_PREFIX.match(argument)) else ""
            value = argument.removeprefix(option)
            # Text such as a script can contain `/../` too, but does not begin with an existing directory.
            parent = self._original / value.rpartition("../")[0]
            if Path(os.path.normpath(value)).parts[:1] == ("..",) and os.path.isdir(parent):
                value = str(self._original / value)
            edited = self._embedded_path.sub(lambda path: self._translate_path(path[0]), value)
            is_edited = self._can_edit_text and edited != value
            arguments.append(option + (edited if is_edited else self._translate_path(value)))
        return arguments

    def translate_search_paths(self, environment: Mapping[str, str]) -> dict[str, str]:
        def translate_item(item: str) -> str:
            name = self._find_name(item)
            is_copied = name is not None and (name == "." or name in self._directory.entries or not self._output_globs)
            return str(self._directory.path / name) if name and is_copied else item

        return {
            variable: os.pathsep.join(map(translate_item, environment[variable].split(os.pathsep)))
            for variable in _SEARCH_PATH_VARIABLES
            if variable in environment
        }
