"""The log format of service processes."""

import datetime
import json
import logging

from costage.protocol.rpc.base import current_request_id

_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message"}


class JsonFormatter(logging.Formatter):
    """One JSON object a line. Fields passed as `extra`, such as `job_id`, become keys."""

    def __init__(self, process_name: str) -> None:
        super().__init__()
        self._process_name = process_name

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.datetime.fromtimestamp(record.created, datetime.UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "process": self._process_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if request_id := current_request_id.get():
            entry["request_id"] = request_id
        entry |= {key: value for key, value in vars(record).items() if key not in _STANDARD_ATTRIBUTES}
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return json.dumps(entry, default=str)


def configure_logging(process_name: str, level: int | str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(process_name))
    logging.basicConfig(level=level, handlers=[handler])
    logging.captureWarnings(True)
