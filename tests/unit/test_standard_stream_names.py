import subprocess
import sys

SCRIPT = """
import sys
from costage.cli._streams import replace_standard_streams
from costage.cli.admin.catalog import _read_lines
replace_standard_streams()
print(sys.stdin.name, sys.stdout.name, *_read_lines(sys.stdin.buffer, None, lambda *arguments: None))
"""


def test_catalog_dump_is_read_from_the_replaced_standard_input():
    result = subprocess.run([sys.executable, "-c", SCRIPT], input="path", capture_output=True, text=True)
    assert (result.stdout, result.stderr) == ("<stdin> <stdout> path\n", "")
