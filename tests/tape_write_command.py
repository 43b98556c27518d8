"""A `write_command` for a directory. A file is on tape unless `buffering` exists beside it."""

import os
import shutil
import sys
import zlib
from pathlib import Path

action, path, arguments = sys.argv[1], Path(sys.argv[2]), sys.argv[3:]
if action == "put":
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        shutil.copyfileobj(sys.stdin.buffer, file)
elif not path.exists():
    sys.exit(os.EX_NOINPUT)
elif action == "stat":
    location = "disk" if path.with_name("buffering").exists() else "tape V00001 7"
    print(path.stat().st_size, f"{zlib.adler32(path.read_bytes()):x}", location)
else:
    if action == "rename":
        os.link(path, arguments[0])
    path.unlink()
