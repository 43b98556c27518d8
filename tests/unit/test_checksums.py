import base64
import hashlib

import pytest

from costage.model.checksums import Hasher, convert_zero_seed_adler32, parse_checksum
from costage.model.errors import UsageError


@pytest.mark.parametrize("name", ["", "adler32:", "ADLER32:", "Adler-32=", "adler=", "AD: "])
@pytest.mark.parametrize("value", ["024d0127", "24d0127", "024D0127", "0x24D0127", ":Ak0BJw==:", "024d0127\r\n"])
def test_adler32_spellings_have_one_canonical_form(name, value):
    assert parse_checksum(name + value) == "adler32:024d0127"


@pytest.mark.parametrize("text", ["", "xyz", "adler32:", "adler32:0x", "adler32:1024d0127", "md5:024d0127", "crc32:1"])
def test_invalid_checksum_is_rejected(text):
    with pytest.raises(UsageError):
        parse_checksum(text)


def test_decimal_radix_is_explicit():
    assert parse_checksum("38600999", decimal=True) == "adler32:024d0127"
    assert parse_checksum("38600999") == "adler32:38600999"
    with pytest.raises(UsageError, match="decimal"):
        parse_checksum(str(2**32), decimal=True)


@pytest.mark.parametrize(("algorithm", "name"), [("md5", "MD5"), ("sha256", "SHA-256")])
def test_hasher_matches_hexadecimal_and_base64_values(algorithm, name):
    hasher, digest = Hasher(algorithm), hashlib.new(algorithm, b"abc").digest()
    hasher.update(b"a")
    hasher.update(memoryview(b"bc"))
    assert hasher.get_checksum() == parse_checksum(digest.hex().upper())
    assert hasher.get_checksum() == parse_checksum(f"{name}={base64.b64encode(digest).decode()}")


def test_adler32_test_vectors():
    hasher = Hasher()
    assert hasher.get_checksum() == "adler32:00000001"
    hasher.update(b"Wiki")
    hasher.update(b"pedia")
    assert hasher.get_checksum() == convert_zero_seed_adler32("adler32:11dd0397", 9) == "adler32:11e60398"
