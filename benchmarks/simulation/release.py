"""Runs the simulation over the source of 8d81a88, which must be first on PYTHONPATH, without task jobs."""

import functools
import importlib.util
import runpy
import sys
import uuid
from pathlib import Path
from types import SimpleNamespace
from typing import Any


def load_module(name: str) -> Any:
    """Load a module of this checkout that the release lacks."""
    spec: Any = importlib.util.spec_from_file_location(
        name, Path(__file__).parents[2] / f"src/{name.replace('.', '/')}.py"
    )
    sys.modules[name] = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(sys.modules[name])
    return sys.modules[name]


def build_message(message_type: Any, *values: Any, **fields: Any) -> Any:
    return message_type(*values, **{name: fields[name] for name in fields.keys() & set(message_type.__struct_fields__)})


def adapt_release() -> None:
    get_module: Any = importlib.import_module
    get_module("costage.model.jobs").find_stop_notice = lambda notices, policy: any(
        each.kind == "revoked" for each in notices
    )
    get_module("costage.model.config").ServerConfig.host = ""
    get_module("costage.protocol.mover_api").RecallOrder.is_withdrawn = False
    get_module("costage.protocol.service_api").DiskLoad = lambda *values: None
    vars(get_module("costage.protocol.rpc_base")).update(ChangeRequest=list, GetRevision=None)
    get_module("costage.broker.core")
    get_module("costage.testbed.configuration")
    modules: Any = sys.modules
    modules["costage.testbed.hard_disk"] = SimpleNamespace(DiskCounters=int)
    load_module("costage.testbed.topology")
    job_api = get_module("costage.protocol.job_api")
    job_api.SubmitJob = lambda spec, site, request_type=job_api.SubmitJob: request_type(spec, uuid.uuid4().hex, site)
    get_module("costage.model.jobs").JobSpec.files_per_task = None
    tasks = load_module("costage.model.tasks")
    tasks.list_unfinished_tasks = lambda job, status: range(tasks.count_tasks(job))
    api = get_module("costage.protocol.service_api")
    for name in ("AgentReport", "JobReport", "ServerHeartbeat"):
        setattr(api, name, functools.partial(build_message, getattr(api, name)))


if __name__ == "__main__":
    adapt_release()
    runpy.run_module("benchmarks.simulation", run_name="__main__")
