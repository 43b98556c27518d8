"""Shows the operator which recalls have failed or are deferred, and clears the failures."""

from collections.abc import Mapping

from costage.broker.context import BrokerContext, Handlers
from costage.model.identity import Identity
from costage.model.records import FileFailure
from costage.protocol.api.mover_api import MoverReport
from costage.protocol.api.tape_api import ListRecalls, RecallOverview, RecallProblem, RetryRecalls

_RETRY_BATCH_SIZE = 10_000


class RecallFailures:
    def __init__(self, context: BrokerContext, mover_reports: Mapping[str, MoverReport]) -> None:
        self._context = context
        self._mover_reports = mover_reports
        self.handlers: Handlers = {ListRecalls: self._list_recalls, RetryRecalls: self._retry_recalls}

    def _list_recalls(self, now: float, identity: Identity, request: ListRecalls) -> RecallOverview:
        identity.require_admin()
        context, state, mover_errors = self._context, self._context.state, {}
        messages: dict[int, str] = {}
        for name in (mover.name for mover in context.config.movers):
            if not context.is_mover_reachable(now, name):
                mover_errors[name] = "it is unreachable"
            elif (report := self._mover_reports[name]).drive_error:
                mover_errors[name] = report.drive_error
            else:
                messages |= {key: text for key, text in report.deferral_messages.items() if key in state.recalls}
        overview = RecallOverview(len(state.recalls), [], [], mover_errors)
        files = context.namespace.get_files([*state.file_failures, *messages]).values()
        for file in sorted(files, key=lambda file: file.path):
            if failure := state.file_failures.get(file.file_id):
                overview.failed.append(RecallProblem(file.path, failure.message, failure.failed_at))
            else:
                overview.deferred.append(RecallProblem(file.path, messages[file.file_id]))
        return overview

    def _retry_recalls(self, now: float, identity: Identity, request: RetryRecalls) -> int:
        identity.require_admin()
        failures = self._context.state.file_failures.values()
        file_ids = [each.file_id for each in failures if each.failed_at <= request.latest_failed_at][:_RETRY_BATCH_SIZE]
        for file_id in file_ids:
            self._context.remove_record(FileFailure, file_id)
        return len(file_ids)
