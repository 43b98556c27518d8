import pytest

from costage.model.errors import AccessDeniedError
from costage.model.identity import DEFAULT_SCOPES, Identity

DEFAULT = " ".join(DEFAULT_SCOPES)


def list_allowed_operations(identity, path):
    checks = {
        "stat": identity.require_stat,
        "read": identity.require_read,
        "stage": identity.require_stage,
        "create": identity.require_write,
        "modify": lambda path: identity.require_write(path, modify=True),
    }
    for operation, check in checks.items():
        try:
            check(path)
        except AccessDeniedError:
            continue
        yield operation


@pytest.mark.parametrize(
    ("scopes", "path", "expected"),
    [
        (DEFAULT, "/data/a", "stat read stage"),
        (DEFAULT, "/outputs/alice/a", "stat read stage create modify"),
        (DEFAULT, "/outputs/alice2/a", ""),
        (DEFAULT, "//outputs/./bob/a", ""),
        (DEFAULT, "/outputs/alice/../bob/a", ""),
        ("storage.read:/outputs storage.modify:/outputs", "/outputs/bob/a", "stat read"),
        ("storage.read:/outputs/bob/shared", "/outputs/bob/private", ""),
        ("storage.read:/data/run1", "/data/run1/a", "stat read"),
        ("storage.read:/data/run1", "/data/run10", ""),
        ("storage.read:/data/run1", "/data", "stat"),
        ("storage.stage:/data", "/data/a", "stat stage"),
        ("storage.create:/", "/outputs/alice/a", "stat create"),
        ("storage.read", "/data/a", ""),
    ],
)
def test_scopes_decide_storage_access(scopes, path, expected):
    assert list(list_allowed_operations(Identity("alice", tuple(scopes.split())), path)) == expected.split()


def test_jobs_need_the_scope_and_the_owner():
    Identity("alice").require_jobs("cancel", "alice")
    Identity("operator", (), is_admin=True).require_jobs("cancel", "alice")
    with pytest.raises(AccessDeniedError, match="belongs to bob"):
        Identity("alice").require_jobs("cancel", "bob")
    with pytest.raises(AccessDeniedError, match=r"compute\.create"):
        Identity("alice", ("compute.read",)).require_jobs("create")


def test_roles_are_distinct():
    with pytest.raises(AccessDeniedError):
        Identity("alice").require_admin()
    with pytest.raises(AccessDeniedError):
        Identity("operator", is_admin=True).require_service()
