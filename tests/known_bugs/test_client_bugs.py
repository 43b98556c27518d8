import os
import signal
from contextlib import suppress
from unittest.mock import patch

import costage
from costage.client.session import Session
from costage.protocol.upload_api import CommitUpload
from tests.known_bugs.support import check_promise, mark_known_bug


@mark_known_bug("R10-6")
def test_signal_handler_saves_its_last_record_during_an_fsync(testbed):
    def save_in_handler():
        def finish_output(*_):
            with suppress(costage.UsageError):
                file.write(b" last")
                file.close()
            raise SystemExit

        def signal_first_commit(session, request, **options):
            if isinstance(request, CommitUpload) and not commits:
                commits.append(request)
                os.kill(os.getpid(), signal.SIGTERM)
            return original_call(session, request, **options)

        original_call, commits = Session.call, []
        signal.signal(signal.SIGTERM, finish_output)
        file = costage.open("/outputs/demo/checkpoint", "wb")
        file.write(b"first")
        file.fsync()
        with patch.object(Session, "call", signal_first_commit), suppress(SystemExit):
            file.fsync()
        file.abort()
        return costage.open(file.name, allow_incomplete=True).read()

    content = testbed.run_function("east", save_in_handler)
    check_promise(content == b"first last", content)
