"""WLCG bearer token discovery. Separate from tokens.py, whose imports would slow every command's start."""

import os
import re
from collections.abc import Iterator

from costage.model.errors import AuthenticationError

_TOKEN_PATTERN = re.compile(r"[A-Za-z0-9._~+/-]+=*")
TASK_SEPARATOR = "~"
"""Valid in a bearer token and in a URL, but not in a JSON Web Token."""
TASK_TOKEN_SUFFIX, LIBRARY_COPY_SUFFIX = ".task-token", ".library"
"""The library reads a copy of a task's token file, so that a read of the original identifies an HTTPS client."""
_TASK_SUFFIX = re.compile(rf"(?:{TASK_SEPARATOR}(?P<run>[0-9]{{1,9}}))?{TASK_SEPARATOR}(?P<task>[0-9]{{1,9}})\Z")


def format_task_suffix(task_index: int, run_index: int) -> str:
    return f"{TASK_SEPARATOR}{run_index}" * bool(run_index) + f"{TASK_SEPARATOR}{task_index}"


def split_task_token(token: str) -> tuple[str, int | None]:
    """Return the signed token, and the task index that a supervisor appended. The index grants no access."""
    match = _TASK_SUFFIX.search(token)
    return (token[: match.start()], int(match["task"])) if match else (token, None)


def parse_run_index(token: str) -> int:
    match = _TASK_SUFFIX.search(token)
    return int(match["run"] or 0) if match else 0


def validate_token_syntax(token: str, source: str) -> str:
    if _TOKEN_PATTERN.fullmatch(token) is None:
        raise AuthenticationError(f"{source} does not hold a valid bearer token")
    return token


def _read_candidates() -> Iterator[tuple[str, str]]:
    yield "$BEARER_TOKEN", os.environ.get("BEARER_TOKEN", "")
    explicit_path = os.environ.get("BEARER_TOKEN_FILE")
    if (
        explicit_path
        and explicit_path.endswith(TASK_TOKEN_SUFFIX)
        and os.path.exists(explicit_path + LIBRARY_COPY_SUFFIX)
    ):
        explicit_path += LIBRARY_COPY_SUFFIX
    directories = filter(None, (os.environ.get("XDG_RUNTIME_DIR"), "/tmp"))
    for path in filter(None, (explicit_path, *(f"{directory}/bt_u{os.geteuid()}" for directory in directories))):
        try:
            with open(path, "rb", buffering=0) as file:
                # Anyone can create a file in /tmp, and would then receive this user's outputs.
                if path != explicit_path and os.fstat(file.fileno()).st_uid != os.geteuid():
                    raise AuthenticationError(f"the token file {path} belongs to another account")
                content = file.read().decode("utf-8-sig", errors="replace")
        except FileNotFoundError:
            continue
        except OSError as error:
            raise AuthenticationError(f"cannot read the token file {path}: {error.strerror}") from None
        yield path, content


def discover_token() -> str:
    for source, content in _read_candidates():
        if token := content.strip():
            return validate_token_syntax(token, source)
    raise AuthenticationError(
        f"no bearer token found in $BEARER_TOKEN, $BEARER_TOKEN_FILE, $XDG_RUNTIME_DIR/bt_u{os.geteuid()} "
        f"or /tmp/bt_u{os.geteuid()}"
    )
