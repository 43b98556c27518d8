"""Conversion of a user's arguments into a JobSpec, with the checks that must pass before any recall."""

import ast
import glob
import itertools
import numbers
import os
import re
import shutil
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import TypedDict, TypeVar, Unpack

import msgspec

from costage.client.snapshots import compute_script_digests
from costage.model.errors import UsageError
from costage.model.jobs import JobKind, JobSpec, RevokePolicy
from costage.model.paths import URL_PREFIX, normalize_path
from costage.model.shares import PLACEHOLDER, list_placeholders, needs_mount
from costage.model.units import parse_duration, parse_rate, parse_size
from costage.protocol.api.job_api import ResourceChanges

PathArgument = str | os.PathLike[str]
DatasetArgument = PathArgument | Iterable[PathArgument]

# Workers get a job token, and the user's own must not be stored in the control state.
_SECRET_VARIABLES = ("BEARER_TOKEN", "BEARER_TOKEN_FILE")
_MISSPELLED_PLACEHOLDER = re.compile(r"\{((file|url)s?(.?list)?|index)\}", re.IGNORECASE)
_MAX_FIRST_LINE_LENGTH = 256

_NumberT = TypeVar("_NumberT", int, float)


def _list_job_references(after: object) -> tuple[str, ...]:
    jobs = after if isinstance(after, Iterable) and not isinstance(after, str) else [] if after is None else [after]
    references = [getattr(job, "id", job) for job in jobs]
    for reference in references:
        if not isinstance(reference, numbers.Integral | str):
            raise UsageError(f"invalid after={reference!r}: expected a job, its id or its name")
    return tuple(map(str, references))


class _CommonOptions(TypedDict, total=False):
    site: str | None
    name: str | None
    label: str | None
    allow_incomplete: bool
    after: int | str | Iterable[int | str] | None


class StageOptions(_CommonOptions, total=False):
    pin: str | None


class ReserveOptions(_CommonOptions, total=False):
    workers: int | None
    rate: str | None
    time: str | None
    read_fraction: float | None
    on_revoke: str | None
    secondary: DatasetArgument | None


class JobOptions(ReserveOptions, total=False):
    output: str | Sequence[str] | None
    optional_output: str | Sequence[str] | None
    output_size: str | None
    shared_directory: bool
    resumable: bool
    processes: int | None
    files_per_task: int | None
    tasks: int | None
    cpus: int | None
    memory: str | None
    directory: PathArgument | None
    environment: Mapping[str, str] | None


class _SpecOptions(StageOptions, JobOptions):
    pass


class RetryOptions(TypedDict, total=False):
    site: str | None
    workers: int | None
    rate: str | None
    time: str | None
    cpus: int | None
    memory: str | None
    output_size: str | None
    resumable: bool


_OPTION_TYPES = {JobKind.STAGE: StageOptions, JobKind.RESERVE: ReserveOptions, JobKind.COMPUTE: JobOptions}


def _normalize_pattern(pattern: str) -> str:
    """A glob with a final slash matches only directories, so it selects what they contain."""
    return normalize_path(f"{pattern}*" if pattern.endswith("/") and glob.has_magic(pattern) else pattern)


def normalize_dataset(dataset: DatasetArgument) -> tuple[str, ...]:
    """Return the distinct paths, globs and dataset names of `dataset`."""
    items = [os.fspath(item) for item in ([dataset] if isinstance(dataset, str | os.PathLike) else dataset)]
    normalized = dict.fromkeys(_normalize_pattern(item) if "/" in item else item for item in items)
    if not normalized or "" in normalized:
        raise UsageError(f"the dataset is empty: expected a path, a {URL_PREFIX} URL, a glob or a dataset name")
    return tuple(normalized)


def build_job_spec(
    kind: JobKind,
    dataset: DatasetArgument | None,
    command: Sequence[PathArgument] = (),
    **options: Unpack[_SpecOptions],
) -> JobSpec:
    _check_option_names(options, _OPTION_TYPES[kind])
    policy = options.get("on_revoke") or RevokePolicy.STOP
    if policy not in list(RevokePolicy):
        raise UsageError(f"invalid on_revoke {policy!r}: expected one of {', '.join(RevokePolicy)}")
    resources = msgspec.structs.asdict(_parse_resources(options))
    if (task_count := _check_count("tasks", options.get("tasks"))) and options.get("files_per_task"):
        raise UsageError("--tasks cannot be combined with --files-per-task, which needs a dataset")
    spec = JobSpec(
        dataset=() if task_count and not dataset else normalize_dataset(() if dataset is None else dataset),
        task_count=task_count,
        secondary=normalize_dataset(secondary) if (secondary := options.get("secondary")) else (),
        after=_list_job_references(options.get("after")),
        kind=kind,
        name=options.get("name"),
        label=options.get("label"),
        process_count=_check_count("processes", options.get("processes")),
        files_per_task=_check_count("files_per_task", options.get("files_per_task")),
        read_fraction=_check_read_fraction(options.get("read_fraction")),
        output_globs=_parse_output_globs(options.get("output")),
        optional_output_globs=_parse_output_globs(options.get("optional_output")),
        uses_shared_directory=bool(options.get("shared_directory")),
        on_revoke=RevokePolicy(policy),
        pin_duration=_parse_optional(parse_duration, options.get("pin")),
        allow_incomplete=bool(options.get("allow_incomplete")),
        **{name: value for name, value in resources.items() if value is not None},
    )
    if spec.uses_shared_directory and spec.all_output_globs:
        raise UsageError(
            "--shared-directory cannot be combined with --output or --optional-output, which need private directories: "
            "write to $COSTAGE_OUTPUT_DIRECTORY instead"
        )
    if kind != JobKind.COMPUTE:
        return spec
    environment = _copy_environment(options.get("environment"))
    directory = _resolve_directory(options.get("directory") or ".")
    arguments = _check_command(command, directory, environment)
    if spec.all_output_globs or not spec.after:  # A dependency may write the script into the submit directory.
        _check_script(arguments, directory, environment)
    spec = msgspec.structs.replace(spec, command=arguments, working_directory=directory, environment=environment)
    return msgspec.structs.replace(spec, script_digests=compute_script_digests(spec)) if spec.name else spec


def build_resource_changes(options: RetryOptions) -> ResourceChanges:
    _check_option_names(options, RetryOptions)
    return _parse_resources(options)


def _check_option_names(options: Mapping[str, object], options_type: type) -> None:
    for option in options.keys() - options_type.__annotations__:
        raise UsageError(f"unknown option {option!r}: the options are {', '.join(options_type.__annotations__)}")


def _check_read_fraction(value: object) -> float | None:
    if value is not None and (isinstance(value, bool) or not isinstance(value, numbers.Real)):
        raise UsageError(f"invalid read_fraction {value!r}: expected a number from 0.001 to 1")
    return None if value is None else float(value)


def _parse_resources(options: RetryOptions) -> ResourceChanges:
    return ResourceChanges(
        site=options.get("site"),
        worker_count=_check_count("workers", options.get("workers")),
        cpu_count=_check_count("cpus", options.get("cpus")),
        rate=_parse_optional(parse_rate, options.get("rate")),
        time_limit=_parse_optional(parse_duration, options.get("time")),
        output_size=_parse_optional(parse_size, options.get("output_size")),
        memory_size=_parse_optional(parse_size, options.get("memory")),
        is_resumable=True if options.get("resumable") else None,
    )


def _parse_optional(parse: Callable[[str], _NumberT], text: str | None) -> _NumberT | None:
    return None if text is None else parse(text)


def _check_count(option: str, count: int | None) -> int | None:
    if count is None:
        return None
    if not hasattr(count, "__index__") or not 0 < count < 2**31:
        raise UsageError(f"invalid {option} {count!r}: expected a positive 32-bit integer")
    return int(count)


def _parse_output_globs(patterns: str | Sequence[str] | None) -> tuple[str, ...]:
    return tuple(map(_check_output_glob, [patterns] if patterns and isinstance(patterns, str) else patterns or ()))


def _check_output_glob(pattern: str) -> str:
    if not pattern or os.path.isabs(pattern) or ".." in pattern.split("/"):
        raise UsageError(f"invalid output {pattern!r}: expected a glob inside the worker's directory, such as '*.root'")
    if list_placeholders([pattern]):
        suggestion = PLACEHOLDER.sub("*", pattern)
        raise UsageError(f"invalid output {pattern!r}: placeholders expand only in the command; write {suggestion!r}")
    return pattern


def _copy_environment(environment: Mapping[str, str] | None) -> dict[str, str]:
    source = os.environ if environment is None else environment
    for name, value in source.items():
        try:
            (name + value).encode()
        except (UnicodeError, TypeError):
            raise UsageError(f"the environment variable {name!r} is not UTF-8 text: unset it") from None
    return {name: value for name, value in source.items() if name not in _SECRET_VARIABLES}


def _resolve_directory(directory: PathArgument) -> str:
    try:
        absolute_path = os.path.abspath(directory)
    except FileNotFoundError:
        raise UsageError("the current directory no longer exists") from None
    if not os.path.isdir(absolute_path):
        raise UsageError(f"the working directory {absolute_path} does not exist")
    return absolute_path


def _check_interpreter(executable: str, path: str, directory: str) -> None:
    """The kernel would report these errors only after the recall, most of them as "No such file or directory"."""
    if not os.access(path, os.R_OK):
        return
    with open(path, "rb") as file:
        line = file.readline(_MAX_FIRST_LINE_LENGTH)
    if not line.startswith((b"#!", b"\x7fELF")):
        raise UsageError(f"{executable} starts with {line[:12]!r}: expected a first line such as '#!/bin/sh'")
    if match := re.match(rb"#!\s*(\S+)", line):
        if line.endswith(b"\r\n"):
            raise UsageError(f"{executable} has Windows line endings: convert it with dos2unix")
        if not os.path.exists(os.path.join(directory, interpreter := os.fsdecode(match[1]))):
            raise UsageError(f"the interpreter {interpreter} in the first line of {executable} does not exist")


def _check_python_source(source: str) -> None:
    """Refuse a placeholder that Python would take for a variable of the script."""
    try:
        nodes = list(ast.walk(ast.parse(source)))
    except (SyntaxError, ValueError):
        return
    variables = {node.id for node in nodes if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)}
    variables |= {node.arg for node in nodes if isinstance(node, ast.arg)}
    fields = {ast.unparse(node.value) for node in nodes if isinstance(node, ast.FormattedValue)}
    for name in variables & fields & set(list_placeholders([source])):
        raise UsageError(
            f"{{{name}}} is both a placeholder and a field of an f-string: "
            f"write {{{{{name}}}}} for the Python variable, or rename that variable"
        )


def _check_script(arguments: Sequence[str], directory: str, environment: dict[str, str]) -> None:
    """Raise if an interpreter's first argument is a missing script. A shell also looks in PATH."""
    if len(arguments) < 2 or not re.fullmatch(
        r"python[\d.]*|(ba|da|z|k)?sh|Rscript|julia|perl", os.path.basename(arguments[0])
    ):
        return
    if (script := arguments[1]).startswith(("-", "+")) or "{" in script:
        return
    if not any(
        os.path.exists(os.path.join(directory, entry, script)) for entry in ["", *os.get_exec_path(environment)]
    ):
        raise UsageError(f"the script {script} does not exist (the working directory is {directory})")


def _check_command(command: Sequence[PathArgument], directory: str, environment: dict[str, str]) -> tuple[str, ...]:
    if isinstance(command, str) or not command:
        raise UsageError(f"invalid command {command!r}: expected a list of arguments, such as ['python', 'run.py']")
    arguments = tuple(map(str, command))
    for argument in arguments:
        if "\0" in argument:
            raise UsageError(f"the argument {argument[:80]!r} contains a null character")
        if _MISSPELLED_PLACEHOLDER.fullmatch(argument) and not PLACEHOLDER.fullmatch(argument):
            raise UsageError(
                f"unknown placeholder {argument}: expected {{files}}, {{file}}, {{file_list}}, "
                "{urls}, {url}, {url_list} or {index}"
            )
    for option, argument in itertools.pairwise(arguments):
        if option == "-c" and list_placeholders([argument]):
            _check_python_source(argument)
    executable = arguments[0].replace("{index}", "0")
    if "/" in executable:
        path = os.path.join(directory, executable)
        if not os.path.isfile(path):
            raise UsageError(f"the executable {executable} does not exist (the working directory is {directory})")
        if not os.access(path, os.X_OK):
            raise UsageError(f"{executable} is not executable: run chmod +x on it, or name its interpreter first")
        _check_interpreter(executable, path, directory)
    else:
        search_path = os.pathsep.join(os.path.join(directory, entry) for entry in os.get_exec_path(environment))
        if shutil.which(executable, path=search_path) is None:
            hint = f": did you mean ./{executable}?" if os.path.isfile(os.path.join(directory, executable)) else ""
            if not hint and " " in executable:
                hint = ": give each word as an argument of its own, or put 'sh -c' before a quoted command line"
            raise UsageError(f"the executable {executable!r} is not in PATH{hint}")
    if needs_mount(arguments) and not (shutil.which("fusermount3") and os.access("/dev/fuse", os.R_OK | os.W_OK)):
        raise UsageError(
            "{files}, {file} and {file_list} need /dev/fuse and fusermount3: install fuse3, "
            "use {urls}, or read $COSTAGE_FILE_LIST"
        )
    return arguments
