"""Prepares a job's mount for each task that its supervisor starts, and for the one after it."""

import itertools
import threading

import msgspec

from costage.access.mount.page_cache import PageCache
from costage.access.mount.tree import Tree
from costage.client.read.file import announce_files, announce_next_files
from costage.client.session import Session
from costage.client.worker_share import assign_run, assign_task
from costage.model.paths import is_output_path
from costage.protocol.api.worker_api import NextFiles, RunStart, TaskStart


def follow_task_starts(session: Session, tree: Tree, page_cache: PageCache) -> None:
    """Read a message from each line of standard input, and answer with a line once its task or run can start."""

    def prepare_tasks() -> None:
        # Not `sys.stdin`, whose lock would stop the interpreter's exit.
        with open(0, "rb", closefd=False) as lines, open(1, "wb", buffering=0, closefd=False) as replies:
            for line in lines:
                start = msgspec.json.decode(line, type=TaskStart | RunStart | NextFiles)
                if isinstance(start, RunStart):
                    assign_run(start.task_index, start.run_index)
                    replies.write(b"\n")
                    continue
                if isinstance(start, NextFiles):
                    replies.write(b"\n")
                    paths = list(itertools.filterfalse(is_output_path, start.paths))
                    announce_next_files(session, start.last_path, paths)
                    threading.Thread(target=tree.preload_inputs, args=[paths], daemon=True).start()
                    continue
                assign_task(start.worker_index, start.task_index, start.paths)
                tree.keep_directory(start.output_directory, is_permanent=True)
                # Otherwise the lookup of an output would need an etcd quorum.
                tree.load_inputs(list(filter(is_output_path, start.paths)))
                announce_files(session, start.paths, start.next_paths, page_cache.create_sink)
                # Otherwise a task's first open asks the agent about each component of its path.
                archive_paths = list(itertools.filterfalse(is_output_path, start.paths + start.next_paths))
                threading.Thread(target=tree.preload_inputs, args=[archive_paths], daemon=True).start()
                replies.write(b"\n")

    threading.Thread(target=prepare_tasks, name="costage-tasks", daemon=True).start()
