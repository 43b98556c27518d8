import subprocess
import sys

SCRIPT = """
import atexit
atexit.register(lambda: print(source.read_content().decode()))
from costage.client.write.source import FileSource
with open("output", "rb") as file:
    source = FileSource(file.fileno(), "output")
"""


def test_straggler_can_read_its_source_while_the_interpreter_exits(tmp_path):
    (tmp_path / "output").write_text("content")
    assert subprocess.check_output([sys.executable, "-c", SCRIPT], cwd=tmp_path, text=True) == "content\n"
