"""The operating system account that runs a user's jobs."""

import os
import pwd
from typing import Any

import msgspec

from costage.model.config import UserConfig
from costage.model.errors import AccessDeniedError

_FIRST_USER_ID = 1000


class Account(msgspec.Struct, frozen=True):
    user_id: int
    group_id: int
    extra_group_ids: list[int]

    def get_spawn_options(self) -> dict[str, Any]:
        """Return the `subprocess` arguments that run a child under this account."""
        identity = {"user": self.user_id, "group": self.group_id, "extra_groups": self.extra_group_ids}
        return {"umask": 0o022} | ({} if self.user_id == os.geteuid() else identity)


def resolve_account(user: UserConfig) -> Account:
    name = user.account or user.name
    prefix = f"cannot run the jobs of {user.name} as the account {name!r}"
    try:
        entry = pwd.getpwnam(name)
    except KeyError:
        raise AccessDeniedError(f"{prefix}: it does not exist at this site") from None
    # Otherwise a token with the subject "root" would be enough to become root.
    if user.account is None and (entry.pw_uid < _FIRST_USER_ID or entry.pw_uid == os.geteuid()):
        raise AccessDeniedError(f"{prefix}: a system or service account must be named by the user's `account` setting")
    if os.geteuid() not in (0, entry.pw_uid):
        raise AccessDeniedError(f"{prefix}: the agent does not run as root")
    return Account(entry.pw_uid, entry.pw_gid, os.getgrouplist(name, entry.pw_gid))
