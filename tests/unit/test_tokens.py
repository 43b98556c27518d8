import base64
import itertools
import json
import os
import time

import jwt
import pytest
from cryptography.hazmat.primitives.asymmetric import rsa
from hypothesis import given, settings
from hypothesis import strategies as st

from costage.model.errors import AccessDeniedError, AuthenticationError
from costage.model.identity import Identity
from costage.protocol.auth.pki import create_security_directory
from costage.protocol.auth.token_discovery import discover_token
from costage.protocol.auth.tokens import ANY_AUDIENCE, TokenIssuer, TokenVerifier

EXTERNAL_ISSUER = "https://issuer.example"
JSON_VALUES = st.recursive(
    st.none()
    | st.booleans()
    | st.floats()
    | st.text()
    | st.sampled_from(["costage", EXTERNAL_ISSUER, "ES256", "key1"]),
    lambda values: st.lists(values) | st.dictionaries(st.text(), values),
    max_leaves=3,
)


def convert_to_jwk(key):
    return jwt.get_algorithm_by_name("RS256").to_jwk(key, as_dict=True) | {"kid": "key1"}


def encode_segment(value):
    return base64.urlsafe_b64encode(json.dumps(value).encode()).decode().rstrip("=")


@pytest.fixture(scope="module")
def external_key():
    return rsa.generate_private_key(65537, 2048)


@pytest.fixture(scope="module")
def directory(tmp_path_factory, external_key):
    directory = tmp_path_factory.mktemp("security")
    create_security_directory(directory, ["host.example"])
    (directory / "issuers").mkdir()
    issuer = {"issuer": EXTERNAL_ISSUER, "keys": [convert_to_jwk(external_key.public_key())]}
    (directory / "issuers/example.json").write_text(json.dumps(issuer))
    return directory


@pytest.fixture(scope="module")
def verifier(directory):
    return TokenVerifier(directory)


def issue_external_token(key, **overrides):
    claims = {"wlcg.ver": "1.0", "iss": EXTERNAL_ISSUER, "aud": ANY_AUDIENCE, "sub": "alice", "exp": time.time() + 60}
    return jwt.encode(claims | overrides, jwt.PyJWK(convert_to_jwk(key)), algorithm="RS256", headers={"kid": "key1"})


def test_only_certificates_are_readable_by_others(directory):
    assert {path.name for path in directory.glob("*.*") if path.stat().st_mode & 0o077} == {"ca.pem", "service.pem"}


def test_new_hosts_keep_existing_keys(directory):
    contents = {path: path.read_bytes() for path in directory.glob("*.*")}
    create_security_directory(directory, ["other.example"])
    assert [path.name for path, content in contents.items() if path.read_bytes() != content] == ["service.pem"]


@pytest.mark.parametrize(
    "identity",
    [Identity("alice"), Identity("alice", job_id=7), Identity("root", is_admin=True), Identity("m0", (), None, True)],
)
def test_token_verifies_as_its_identity(directory, verifier, identity):
    assert verifier.verify_token(TokenIssuer(directory).issue_token(identity)) == identity


def test_cached_token_still_expires(directory, verifier, monkeypatch):
    monkeypatch.setattr(time, "time", lambda: 0)
    token = TokenIssuer(directory).issue_token(Identity("alice"), lifetime=59)
    verifier.verify_token(token)
    monkeypatch.setattr(time, "time", lambda: 60)
    with pytest.raises(AuthenticationError, match="expired at 1970-01-01T00:01:00"):
        verifier.verify_token(token)


def test_token_of_another_cluster_is_rejected(verifier, tmp_path):
    create_security_directory(tmp_path, [])
    with pytest.raises(AuthenticationError, match="Signature"):
        verifier.verify_token(TokenIssuer(tmp_path).issue_token(Identity("alice")))


def test_external_issuer_grants_no_role(verifier, external_key):
    token = issue_external_token(external_key, scope="storage.read:/data", costage=[1, True, True])
    assert verifier.verify_token(token) == Identity("alice", ("storage.read:/data",))


@pytest.mark.parametrize(
    "overrides",
    [
        {"iss": "costage"},
        {"iss": "https://other.example"},
        {"aud": "https://other.example"},
        {"sub": "../bob"},
        {"sub": "bob\n"},
        {"exp": None},
        {"exp": float("nan")},
        {"nbf": 1e11},
        {"wlcg.ver": "2.0"},
    ],
)
def test_invalid_external_claims_are_rejected(verifier, external_key, overrides):
    with pytest.raises(AuthenticationError):
        verifier.verify_token(issue_external_token(external_key, **overrides))


def test_unsigned_token_is_rejected(directory, verifier):
    payload = TokenIssuer(directory).issue_token(Identity("alice")).split(".")[1]
    with pytest.raises(AuthenticationError):
        verifier.verify_token(f"{encode_segment({'alg': 'none'})}.{payload}.")


@settings(deadline=None, max_examples=300)
@given(
    st.text()
    | st.builds(
        lambda header, payload: f"{encode_segment(header)}.{encode_segment(payload)}.AAAA",
        st.dictionaries(st.sampled_from(["alg", "kid", "b64", "crit"]), JSON_VALUES),
        st.dictionaries(st.sampled_from(["iss", "sub", "exp", "aud"]), JSON_VALUES),
    )
)
def test_malformed_token_raises_only_authentication_error(verifier, token):
    with pytest.raises(AuthenticationError):
        verifier.verify_token(token)


def test_discovery_follows_the_wlcg_order(tmp_path, monkeypatch):
    token_path = tmp_path / "token"
    token_path.write_bytes(b"\xef\xbb\xbfsecond\r\n")
    (tmp_path / f"bt_u{os.geteuid()}").write_text("third")
    monkeypatch.setenv("BEARER_TOKEN", " first ")
    monkeypatch.setenv("BEARER_TOKEN_FILE", str(token_path))
    monkeypatch.setenv("XDG_RUNTIME_DIR", str(tmp_path))
    assert discover_token() == "first"
    monkeypatch.setenv("BEARER_TOKEN", " ")
    assert discover_token() == "second"
    token_path.write_text("")
    assert discover_token() == "third"
    token_path.write_text("two\nlines")
    with pytest.raises(AuthenticationError, match="does not hold a valid bearer token"):
        discover_token()


def test_every_valid_subject_gets_its_own_output_directory(verifier, external_key):
    url = "https://id.example/users/"
    subjects = ["user@lab", "a/b", "a=2Fb", "a%2Fb", "a b", "-a", url + "7", url + "7" * 200, url + "7" * 201]
    tokens = [issue_external_token(external_key, sub=subject, scope="storage.create:/") for subject in subjects]
    identities = list(map(verifier.verify_token, tokens))
    assert identities[0].user == "user@lab"
    assert len({identity.user for identity in identities}) == len(subjects)
    for identity in identities:
        identity.require_write(f"/outputs/{identity.user}/result")


@pytest.mark.parametrize("scope", ["storage.read", "storage.modify:", "storage.read:/data storage.stage:data"])
def test_storage_scope_without_an_absolute_path_invalidates_the_token(verifier, external_key, scope):
    with pytest.raises(AuthenticationError, match="no absolute path"):
        verifier.verify_token(issue_external_token(external_key, scope=scope))


def test_scope_paths_are_percent_decoded_by_component(verifier, external_key):
    scope = "storage.read:/data/run%201 storage.read:/data/a%2Fb storage.create:/outputs/alice/plots/"
    identity = verifier.verify_token(issue_external_token(external_key, scope=scope))
    paths = ["/data/run 1/x", "/data/run%201/x", "/data/a/b"]
    assert list(filter(identity.can_read, paths)) == ["/data/run 1/x"]
    identity.require_write("/outputs/alice/plots/mass")
    with pytest.raises(AccessDeniedError):
        identity.require_write("/outputs/alice/plots")


def test_issuer_keys_change_without_a_restart(tmp_path, external_key, monkeypatch):
    monkeypatch.setattr(time, "monotonic", itertools.count(step=10).__next__)
    create_security_directory(tmp_path, [])
    verifier, token, path = TokenVerifier(tmp_path), issue_external_token(external_key), tmp_path / "issuers/lab.json"
    path.parent.mkdir()
    path.write_text(json.dumps({"issuer": EXTERNAL_ISSUER, "keys": [convert_to_jwk(external_key.public_key())]}))
    assert verifier.verify_token(token).user == "alice"
    path.write_text('{"issuer":')
    assert verifier.verify_token(token).user == "alice"
    path.unlink()
    with pytest.raises(AuthenticationError, match="not trusted"):
        verifier.verify_token(token)


def test_external_issuer_cannot_name_the_user_of_the_operator_commands(verifier, external_key):
    with pytest.raises(AuthenticationError, match="'admin' is reserved"):
        verifier.verify_token(issue_external_token(external_key, sub="admin"))


def test_issuer_has_exactly_the_keys_of_its_files(tmp_path, external_key, monkeypatch):
    monkeypatch.setattr(time, "monotonic", itertools.count(step=10).__next__)
    create_security_directory(tmp_path, [])
    (tmp_path / "issuers").mkdir()
    verifier, token = TokenVerifier(tmp_path), issue_external_token(external_key)
    key = convert_to_jwk(external_key.public_key())

    def write_keys(name, keys):
        (tmp_path / f"issuers/{name}.json").write_text(json.dumps({"issuer": EXTERNAL_ISSUER, "keys": keys}))

    write_keys("a", [key])
    assert verifier.verify_token(token).user == "alice"
    write_keys("a", [])
    with pytest.raises(AuthenticationError, match="no key 'key1'"):
        verifier.verify_token(token)
    write_keys("a", [key])
    write_keys("b", [key | {"kid": "key2"}])
    assert verifier.verify_token(token).user == "alice"
