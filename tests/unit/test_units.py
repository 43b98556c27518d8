import pytest

from costage.model.errors import UsageError
from costage.model.paths import normalize_path
from costage.model.units import parse_duration, parse_rate, parse_size


@pytest.mark.parametrize(
    ("parse", "text", "expected"),
    [
        (parse_size, "4GB", 4 * 10**9),
        (parse_size, "1.5 MiB", 3 * 2**19),
        (parse_rate, "50MB/s", 50e6),
        (parse_rate, "400Mbit/s", 50e6),
        (parse_duration, "1h30m", 5400),
        (parse_duration, "10 min", 600),
        (parse_duration, "30ms", 0.03),
        (normalize_path, "costage:///data//run1/./a.root/", "/data/run1/a.root"),
    ],
)
def test_valid_text(parse, text, expected):
    assert parse(text) == expected


@pytest.mark.parametrize(
    ("parse", "text"),
    [
        (parse_size, "4"),
        (parse_size, "-4GB"),
        (parse_rate, 50),
        (parse_rate, "50MB"),
        (parse_rate, "50Mb/s"),
        (parse_duration, "30"),
        (normalize_path, "data"),
        (normalize_path, "/outputs/ada/../bob"),
        (normalize_path, "/a\nb"),
    ],
)
def test_invalid_text_is_named_in_the_error(parse, text):
    with pytest.raises(UsageError) as error:
        parse(text)
    assert repr(text) in str(error.value)
