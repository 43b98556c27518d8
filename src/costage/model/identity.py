"""Who is calling, and what their WLCG scopes allow."""

import hashlib
import re
from typing import Annotated, Literal
from urllib.parse import quote, unquote

import msgspec

from costage.model.errors import AccessDeniedError, UsageError
from costage.model.paths import OUTPUT_ROOT, SNAPSHOT_ROOT, is_within

ADMIN_USER = "admin"
"""The user of the operator commands, who cannot be banned."""
DEFAULT_SCOPES = (
    "storage.read:/",
    "storage.stage:/",
    "storage.modify:/",
    "compute.create",
    "compute.read",
    "compute.modify",
    "compute.cancel",
)
_STAT_ACTIONS = ("storage.read", "storage.create", "storage.modify", "storage.stage")
_GROUP_PATH = re.compile(r"\w[\w.-]*(/\w[\w.-]*)*", re.ASCII)
_MAX_SUBJECT_LENGTH = 255
_MAX_USER_NAME_LENGTH = 64

UserName = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9=][A-Za-z0-9_.@=-]*$", max_length=_MAX_USER_NAME_LENGTH)]


def derive_user_name(subject: str) -> str:
    """Return a distinct name for each subject of a token, which is also a valid path component."""
    is_printable = subject.isascii() and subject.isprintable()
    if not (is_printable and 0 < len(subject) <= _MAX_SUBJECT_LENGTH) or subject.startswith("."):
        raise UsageError(
            f"the subject {subject[:80]!r} is not 1 to {_MAX_SUBJECT_LENGTH} printable ASCII characters "
            "without a leading '.'"
        )
    # '=' needs no further escaping in a URL or a shell.
    name = quote(subject, safe="@").replace("~", "%7E").replace("%", "=")
    if not (name[0].isalnum() or name[0] == "="):
        name = f"={ord(name[0]):02X}{name[1:]}"
    if len(name) > _MAX_USER_NAME_LENGTH:
        name = f"{name[:30]}=={hashlib.sha256(subject.encode()).hexdigest()}"[:_MAX_USER_NAME_LENGTH]
    return name


def format_grantee(kind: Literal["user", "group"], name: str) -> str:
    return f"{kind} {name.removeprefix('/')}"


def _split_components(path: str) -> list[str]:
    return [component for component in path.split("/") if component not in ("", ".")]


class Identity(msgspec.Struct, frozen=True):
    """An authenticated caller. Each `require_*` method raises AccessDeniedError; services and admins pass all."""

    user: str
    scopes: tuple[str, ...] = DEFAULT_SCOPES
    job_id: int | None = None
    is_service: bool = False
    is_admin: bool = False
    attempt: int = 0
    """The attempt of `job_id`, with which the token ends."""
    groups: tuple[str, ...] = ()
    shared_paths: tuple[str, ...] = ()
    """What other users share with the caller. It comes from the control state, never from a token."""
    retry_id: str | None = None
    """Tells apart two attempts that got the same number, before and after a restore. None in an older token."""
    group_directories: tuple[str, ...] | None = None
    """Those of `list_group_directories` that the control state grants. None in the early checks without it."""

    def list_group_directories(self) -> list[str]:
        names = ("/".join(_split_components(group)) for group in self.groups)
        names = (name for name in names if name.partition("/")[0] not in (self.user, ADMIN_USER))
        return [f"{OUTPUT_ROOT}/{name}" for name in names if _GROUP_PATH.fullmatch(name)]

    def has_group_below(self, path: str) -> bool:
        return any(is_within(directory, path) for directory in self.group_directories or ())

    def list_grantees(self) -> list[str]:
        return [format_grantee("user", self.user), *(format_grantee("group", name) for name in self.groups)]

    @property
    def is_privileged(self) -> bool:
        return self.is_service or self.is_admin

    def can_read(self, path: str) -> bool:
        return self._find_denial(("storage.read",), path) is None

    def can_stat(self, path: str) -> bool:
        """Return whether `path` may be shown in a listing; the ancestors of a scope's path may."""
        return self._find_denial(_STAT_ACTIONS, path, allow_ancestor=True) is None

    def can_poll(self, path: str) -> bool:
        """Return whether `storage.poll` lets the caller see where the file is stored, but nothing else about it."""
        return self._find_denial(("storage.poll",), path) is None

    def require_stat(self, path: str) -> None:
        self._raise_denial(self._find_denial(_STAT_ACTIONS, path, allow_ancestor=True), path)

    def require_read(self, path: str) -> None:
        self._raise_denial(self._find_denial(("storage.read",), path), path)

    def require_stage(self, path: str) -> None:
        self._raise_denial(self._find_denial(("storage.stage",), path), path)

    def require_write(self, path: str, *, modify: bool = False) -> None:
        """Check the creation of an output; `modify` is for overwriting and removing."""
        components = _split_components(path)
        if self._is_own_snapshot(components):
            return
        writer = self
        if components[:1] != ["outputs"] or not (self.is_privileged or components[1:2] == [self.user]):
            groups = tuple(self.list_group_directories() if self.group_directories is None else self.group_directories)
            if not (writer := msgspec.structs.replace(self, shared_paths=groups))._is_shared(components, False):
                directories = "/, ".join([f"{OUTPUT_ROOT}/{self.user}", *groups])
                self._raise_denial(f"only paths under {directories}/ are writable", path)
        actions = ("storage.modify",) if modify else ("storage.create", "storage.modify")
        self._raise_denial(writer._find_denial(actions, path, is_file=True), path)

    def require_archive(self, path: str, archive_root: str) -> None:
        """A scope on "/" is what every user has, so it opens only the directories of the caller's own names."""
        directories = [
            _split_components(f"{archive_root}/{name}") for name in (self.user, *self.groups) if name.strip("/.")
        ]
        components, caller = _split_components(path), self
        if not any(components[: len(each)] == each and components != each for each in directories):
            scopes = tuple(scope for scope in self.scopes if _split_components(scope.partition(":")[2]))
            caller = msgspec.structs.replace(self, scopes=scopes)
        reason = caller._find_denial(("storage.create", "storage.modify"), path, is_file=True)
        if reason and caller is not self:
            names = ", ".join(f"/{'/'.join(each)}/" for each in directories)
            reason = f"outputs can be archived only below {names}, or a path that a storage.create scope names"
        self._raise_denial(reason, path)

    def require_rename(self, path: str, new_path: str) -> None:
        """Check that `new_path` gives the caller no right to the content that `path` does not."""
        for action in ("storage.read", "storage.modify"):
            if self._find_denial((action,), new_path) is None:
                self._raise_denial(self._find_denial((action,), path), path)

    def require_jobs(self, action: Literal["create", "read", "modify", "cancel"], owner: str | None = None) -> None:
        """Check the scope `compute.<action>`, and that the job's `owner`, if given, is the caller."""
        if self.is_privileged:
            return
        if f"compute.{action}" not in self.scopes:
            raise AccessDeniedError(f"access denied: the token of {self.user} lacks the scope compute.{action}")
        if owner not in (None, self.user):
            raise AccessDeniedError(f"access denied: the job belongs to {owner}, not to {self.user}")

    def require_admin(self) -> None:
        if not self.is_privileged:
            raise AccessDeniedError(f"access denied: {self.user} is not an administrator")

    def require_service(self) -> None:
        if not self.is_service:
            raise AccessDeniedError(f"access denied: {self.user} is not a costage service")

    def _is_own_snapshot(self, components: list[str]) -> bool:
        is_own = components[:3] == _split_components(f"{SNAPSHOT_ROOT}/{self.user}") and ".." not in components
        return is_own and "compute.create" in self.scopes

    def _raise_denial(self, reason: str | None, path: str) -> None:
        if reason is not None:
            raise AccessDeniedError(f"{path}: access denied to {self.user}: {reason}")

    def _is_shared(self, components: list[str], allow_ancestor: bool) -> bool:
        path = f"/{'/'.join(components)}/"
        return any(
            path.startswith(f"{each}/") or (allow_ancestor and each.startswith(path)) for each in self.shared_paths
        )

    def _find_denial(
        self, actions: tuple[str, ...], path: str, *, allow_ancestor: bool = False, is_file: bool = False
    ) -> str | None:
        components = _split_components(path)
        if ".." in components:
            return "the path contains '..'"
        if self.is_privileged or self._is_own_snapshot(components):
            return None
        is_foreign_output = len(components) > 1 and components[0] == "outputs" and components[1] != self.user
        for scope in self.scopes:
            action, _, scope_path = scope.partition(":")
            if action not in actions or not scope_path.startswith("/"):
                continue
            prefix = [unquote(component) for component in _split_components(scope_path)]
            # A trailing slash limits the scope to a directory, so it does not cover a file of that name.
            if prefix and components == prefix and scope_path.endswith("/") and is_file:
                continue
            # A scope on "/" is what every user has, so it does not open other users' outputs.
            if is_foreign_output and not prefix and not self._is_shared(components, allow_ancestor):
                continue
            if components[: len(prefix)] == prefix or (allow_ancestor and prefix[: len(components)] == components):
                return None
        if is_foreign_output:
            return f"the outputs of {components[1]} are private"
        return f"the token has no {actions[0]} scope that covers the path"
