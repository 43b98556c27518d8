"""The demo's analysis: it checksums its share of the files at a steady rate, and writes result.json."""

import json
import os
import sys
import time
from pathlib import Path

import costage
from costage.model.checksums import Hasher

_REQUEST_SIZE = 2**20


def analyze_files(paths: list[str], rate: float) -> dict[str, object]:
    checksums = {}
    byte_count = 0
    start = None
    for path in paths:
        hasher = Hasher()
        with costage.open(path) as file:
            while data := file.read(_REQUEST_SIZE):
                start = start or time.monotonic()
                hasher.update(data)
                byte_count += len(data)
                time.sleep(max(start + byte_count / rate - time.monotonic(), 0))
        checksums[path] = hasher.get_checksum()
    return {"checksums": checksums, "rate": byte_count / (time.monotonic() - start) if start else 0.0}


if __name__ == "__main__":
    share = Path(os.environ["COSTAGE_FILE_LIST"]).read_text().splitlines()
    Path("result.json").write_text(json.dumps(analyze_files(share, float(sys.argv[1]))))
