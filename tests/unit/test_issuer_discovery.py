"""An issuer's keys by OpenID Connect discovery, from an HTTPS server of the test's own."""

import contextlib
import http.server
import json
import threading
import time
from types import SimpleNamespace

import jwt
import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from costage.model.errors import AuthenticationError, UnavailableError, UsageError
from costage.protocol.auth import issuer_keys, tls, tokens
from costage.protocol.auth.pki import create_security_directory
from costage.testbed import wait_until

METADATA_PATH = "/.well-known/openid-configuration"
convert_key = jwt.get_algorithm_by_name("ES256").to_jwk


class Issuer(http.server.ThreadingHTTPServer):
    def __init__(self, security_directory):
        super().__init__(("127.0.0.1", 0), IssuerHandler)
        self.socket = tls.create_server_context(security_directory).wrap_socket(self.socket, server_side=True)
        self.url, self.request_count = f"https://127.0.0.1:{self.server_port}/", 0
        self.private_keys = {name: ec.generate_private_key(ec.SECP256R1()) for name in ("old", "new")}
        self.documents = {METADATA_PATH: {"issuer": self.url, "jwks_uri": f"{self.url}keys"}}
        self.publish_keys("old")

    def publish_keys(self, *names):
        keys = [convert_key(self.private_keys[name].public_key(), as_dict=True) | {"kid": name} for name in names]
        self.documents["/keys"] = {"keys": keys}

    def issue_token(self, key_name):
        claims = {"wlcg.ver": "1.0", "iss": self.url, "aud": "costage", "sub": "alice", "exp": time.time() + 600}
        key = jwt.PyJWK(convert_key(self.private_keys[key_name], as_dict=True))
        return jwt.encode(claims, key, headers={"kid": key_name})


class IssuerHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.request_count += 1
        body = json.dumps(self.server.documents.get(self.path)).encode()
        self.send_response(200 if self.path in self.server.documents else 503)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, time=time.time, monotonic=lambda: clock.now)
    for module in (issuer_keys, tokens):
        monkeypatch.setattr(module, "time", clock)
    return clock


@pytest.fixture
def issuer(tmp_path, monkeypatch):
    create_security_directory(tmp_path, ["127.0.0.1"])
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / tls.CA_CERTIFICATE_FILE))
    with Issuer(tmp_path) as issuer:
        threading.Thread(target=issuer.serve_forever, args=(0.01,), daemon=True).start()
        (tmp_path / "issuers").mkdir()
        (tmp_path / "issuers/lab.json").write_text(json.dumps({"issuer": issuer.url}))
        yield issuer
        issuer.shutdown()


def verify_with_retries(verifier, token):
    def verify_token():
        with contextlib.suppress(UnavailableError):
            return verifier.verify_token(token)

    return wait_until(verify_token)


def test_rotation_adds_the_new_key_and_removes_the_old_one(tmp_path, issuer, clock):
    verifier, old_token = tokens.TokenVerifier(tmp_path), issuer.issue_token("old")
    assert verifier.verify_token(old_token).user == "alice"
    issuer.publish_keys("new")
    clock.now += issuer_keys.MIN_FETCH_INTERVAL
    assert verify_with_retries(verifier, issuer.issue_token("new")).user == "alice"
    with pytest.raises(AuthenticationError, match="no key 'old'"):
        verifier.verify_token(old_token)


def test_withdrawn_key_stops_working_without_a_new_key_id(tmp_path, issuer, clock):
    verifier, token = tokens.TokenVerifier(tmp_path), issuer.issue_token("old")
    issuer.publish_keys()
    clock.now += issuer_keys.REFRESH_INTERVAL

    def has_lost_access():
        clock.now += tokens.ISSUER_RELOAD_INTERVAL
        return not verify_with_retries(verifier, token)

    with pytest.raises(AuthenticationError, match="no key 'old'"):
        wait_until(has_lost_access)


def test_unknown_key_ids_cause_one_fetch_in_each_interval(tmp_path, issuer, clock):
    verifier = tokens.TokenVerifier(tmp_path)
    clock.now += issuer_keys.MIN_FETCH_INTERVAL
    for _ in range(20):
        with pytest.raises(AuthenticationError, match="no key 'new'"):
            verify_with_retries(verifier, issuer.issue_token("new"))
    assert issuer.request_count == 4


def test_keys_outlast_an_outage_of_the_issuer_up_to_their_age_limit(tmp_path, issuer, clock):
    verifier, token = tokens.TokenVerifier(tmp_path), issuer.issue_token("old")
    issuer.documents.clear()
    clock.now += issuer_keys.MAX_KEY_AGE - 10
    assert verifier.verify_token(token).user == "alice"
    wait_until(lambda: issuer.request_count == 3)
    assert verifier.verify_token(issuer.issue_token("old")).user == "alice"
    clock.now += 10
    with pytest.raises(UnavailableError, match="keys of the token issuer"):
        verifier.verify_token(token)


@pytest.mark.parametrize(
    ("metadata", "message"),
    [
        ({"issuer": "https://127.0.0.1/other"}, "names the issuer"),
        ({"jwks_uri": "http://127.0.0.1:{port}/keys"}, "not an https URL"),
        ({"jwks_uri": "https://127.0.0.1:{port}/missing"}, "status 503"),
    ],
)
def test_invalid_metadata_gives_no_keys(tmp_path, issuer, metadata, message):
    issuer.documents[METADATA_PATH] |= {name: url.format(port=issuer.server_port) for name, url in metadata.items()}
    with pytest.raises(UnavailableError, match=message):
        tokens.TokenVerifier(tmp_path).verify_token(issuer.issue_token("old"))


def test_untrusted_certificate_gives_no_keys(tmp_path, issuer, monkeypatch):
    monkeypatch.delenv("SSL_CERT_FILE")
    with pytest.raises(UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        tokens.TokenVerifier(tmp_path).verify_token(issuer.issue_token("old"))


def test_discovery_needs_an_https_issuer(tmp_path, issuer):
    (tmp_path / "issuers/lab.json").write_text(json.dumps({"issuer": "lab"}))
    with pytest.raises(UsageError, match="discovery needs an https URL"):
        tokens.TokenVerifier(tmp_path)
