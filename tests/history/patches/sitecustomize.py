"""Applies the patches that $HISTORY_PATCHES names to every Python process that has this directory on PYTHONPATH."""

import os
import sys
from importlib.machinery import PathFinder

from disk_errors import enable_disk_errors


def skip_verification(tags):
    tags.verify_block = tags.verify_pages = lambda *arguments: True


def skip_second_site(upload):
    write_replica = upload.Uploader._write_replica

    async def write_first_replica(self, ticket, replica, *arguments):
        if replica == ticket.location.replicas[0]:
            await write_replica(self, ticket, replica, *arguments)

    upload.Uploader._write_replica = write_first_replica


def ignore_waits(wait_recorder):
    wait_recorder.WaitRecorder.update_counters = lambda *arguments: None


def discard_spool_at_restart(spool):
    initialize = spool.RecallSpool.__init__

    def initialize_empty(self, directory, *arguments):
        for path in directory.glob("*"):
            path.unlink()
        initialize(self, directory, *arguments)

    spool.RecallSpool.__init__ = initialize_empty


def impose_read_timeout(reading):
    open_input = reading.open_input
    reading.open_input = lambda *arguments, **options: open_input(*arguments, **options | {"timeout": 5})


def execute_late_removals(request_guard):
    apply_once = request_guard.RequestGuard._apply_once

    def apply_each_copy(self, handler, now, identity, request):
        if type(request).__name__ in ("RemoveOutput", "RenameOutput") and "/reused." in repr(request):
            return handler(now, identity, request)
        return apply_once(self, handler, now, identity, request)

    request_guard.RequestGuard._apply_once = apply_each_copy


def ignore_disk_errors(servers):
    from msgspec.structs import replace

    record_heartbeats = servers.ServerMonitor.record_heartbeats

    def record_without_errors(self, now, report):
        heartbeats = tuple(replace(heartbeat, write_error="") for heartbeat in report.servers)
        record_heartbeats(self, now, replace(report, servers=heartbeats))

    servers.ServerMonitor.record_heartbeats = record_without_errors


def set_result(name, result):
    """Return a patch under which the function or method with the dotted `name` only returns `result`."""

    def patch_module(module):
        *owner_names, attribute = name.split(".")
        owner = getattr(module, *owner_names) if owner_names else module
        assert hasattr(owner, attribute)
        setattr(owner, attribute, lambda *arguments: result)

    return patch_module


def checkpoint_often(log):
    assert log.CHECKPOINT_DELTA_COUNT
    log.CHECKPOINT_DELTA_COUNT = 150


def archive_often(archiver):
    assert archiver.JOBS_PER_SEGMENT and archiver.OUTPUTS_PER_SEGMENT and archiver.JOB_ARCHIVAL_DELAY
    archiver.JOBS_PER_SEGMENT, archiver.OUTPUTS_PER_SEGMENT, archiver.JOB_ARCHIVAL_DELAY = 5, 40, 60.0


def move_file_pages_to_segments(pages):
    assert pages.MAX_ETCD_FILE_PAGE_COUNT
    pages.MAX_ETCD_FILE_PAGE_COUNT = 0


PATCHES = {
    "disk-errors": ("costage.blockserver.service", enable_disk_errors),
    "checkpoints": ("costage.store.log.deltas", checkpoint_often),
    "segments": ("costage.broker.names.archiver", archive_often),
    "file-pages": ("costage.store.log.pages", move_file_pages_to_segments),
    "fast-readers": ("costage.client.read.window", lambda module: setattr(module, "_MIN_DEFERRAL_RATE", 0)),
    "integrity": ("costage.model.striping.tags", skip_verification),
    "durability": ("costage.client.write.upload", skip_second_site),
    "reservations": ("costage.client.wait_recorder", ignore_waits),
    "one-recall": ("costage.mover.spool", discard_spool_at_restart),
    "availability": ("costage.client.read.file", impose_read_timeout),
    "late-requests": ("costage.broker.leader.request_guard", execute_late_removals),
    "abandoned-writers": ("costage.access.gateway.callers", set_result("_Caller.check_presence", None)),
    "failed-disks": ("costage.broker.storage.servers", ignore_disk_errors),
    "site-rollback": ("costage.store.etcd.disk_guard", set_result("DiskGuard.confirm_disk", True)),
    "restores": ("costage.store.log_archive.selection", set_result("ChainSelector.list_awaited_servers", [])),
    "cut-links": ("costage.transfer.detour", set_result("choose_forwarder", None)),
    "read-leases": ("costage.store.read_leases.table", set_result("ReadLeaseTable.get_visible_time", 0.0)),
    "appends": ("costage.broker.names.outputs", set_result("OutputNames.check_version", None)),
    "job-results": ("costage.store.names.output_names", set_result("select_rerun_outputs", [])),
}


class PatchingFinder:
    """Patches a module at its import, before another module can copy its names."""

    def __init__(self, module_name, patch_module):
        self._module_name = module_name
        self._patch_module = patch_module

    def find_spec(self, name, path, target=None):
        if name != self._module_name:
            return None
        spec = PathFinder.find_spec(name, path)
        execute_module = spec.loader.exec_module

        def execute_and_patch(module):
            execute_module(module)
            self._patch_module(module)

        spec.loader.exec_module = execute_and_patch
        return spec


for patch_name in os.environ.get("HISTORY_PATCHES", "").split():
    sys.meta_path.insert(0, PatchingFinder(*PATCHES[patch_name]))
