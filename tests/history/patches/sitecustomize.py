"""Applies the patches that $HISTORY_PATCHES names to every Python process that has this directory on PYTHONPATH."""

import os
import sys
from importlib.machinery import PathFinder


def skip_verification(tags):
    tags.verify_block = tags.verify_pages = lambda *arguments: True


def store_zeros_in_substitutes(substitute):
    from costage.model.striping.tags import tag_block

    substitute.reconstruct_block = lambda content_id, number, length, _: tag_block(content_id, number, bytes(length))


def skip_second_site(upload):
    write_replica = upload.Uploader._write_replica

    async def write_first_replica(self, ticket, replica, *arguments):
        if replica == ticket.location.replicas[0]:
            await write_replica(self, ticket, replica, *arguments)

    upload.Uploader._write_replica = write_first_replica


def ignore_waits(wait_recorder):
    wait_recorder.WaitRecorder.update_counters = lambda *arguments: None


def discard_spool_at_restart(spool):
    initialize = spool.Spool.__init__

    def initialize_empty(self, directory, *arguments):
        for path in directory.glob("*"):
            path.unlink()
        initialize(self, directory, *arguments)

    spool.Spool.__init__ = initialize_empty


def impose_read_timeout(reading):
    open_input = reading.open_input
    reading.open_input = lambda *arguments, **options: open_input(*arguments, **options | {"timeout": 5})


def checkpoint_often(log):
    assert log.CHECKPOINT_DELTA_COUNT
    log.CHECKPOINT_DELTA_COUNT = 150


def archive_often(archiver):
    assert archiver.JOBS_PER_SEGMENT and archiver.OUTPUTS_PER_SEGMENT and archiver.JOB_ARCHIVAL_DELAY
    archiver.JOBS_PER_SEGMENT, archiver.OUTPUTS_PER_SEGMENT, archiver.JOB_ARCHIVAL_DELAY = 5, 40, 60.0


def move_file_pages_to_segments(pages):
    assert pages.MAX_ETCD_FILE_PAGE_COUNT
    pages.MAX_ETCD_FILE_PAGE_COUNT = 0


def read_directly_at_any_rate(direct):
    assert direct.MIN_RATE and direct.MEASUREMENT_TIME
    direct.MIN_RATE, direct.MEASUREMENT_TIME = 1.0, 0.001


PATCHES = {
    "direct-reads": ("costage.client.direct", read_directly_at_any_rate),
    "checkpoints": ("costage.store.log", checkpoint_often),
    "segments": ("costage.broker.archiver", archive_often),
    "file-pages": ("costage.store.pages", move_file_pages_to_segments),
    "integrity": ("costage.model.striping.tags", skip_verification),
    "substitutes": ("costage.blockserver.substitute", store_zeros_in_substitutes),
    "durability": ("costage.client.upload", skip_second_site),
    "reservations": ("costage.client.wait_recorder", ignore_waits),
    "one-recall": ("costage.mover.spool", discard_spool_at_restart),
    "availability": ("costage.client.reading", impose_read_timeout),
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
