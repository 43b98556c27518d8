"""Versions of etcd and states of Slurm that the cluster tests do not produce, from stub executables."""

import asyncio

import pytest

from costage.agent.compute.slurm import SlurmBackend, SlurmOptions
from costage.store import etcd_install
from costage.worker.job_directory import JobDirectory


@pytest.fixture
def install_stub(tmp_path, monkeypatch):
    def install_stub(name, script):
        (path := tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        path.chmod(0o755)
        return path

    monkeypatch.setenv("PATH", str(tmp_path))
    return install_stub


@pytest.mark.parametrize(
    ("version", "is_supported"),
    [("3.3.25", False), ("3.4.23", True), ("3.5.16", True), ("3.7.0", True), ("3.10.1", True)],
)
def test_etcd_on_path_is_used_only_if_its_version_is_supported(
    install_stub, tmp_path, monkeypatch, version, is_supported
):
    monkeypatch.setattr(etcd_install, "_PREFIX", tmp_path)
    stub = install_stub("etcd", f"echo 'etcd Version: {version}'")
    assert etcd_install.find_etcd() == (stub if is_supported else tmp_path / "bin/etcd")


@pytest.mark.parametrize("state", ["RESV_DEL_HOLD", "REQUEUE_HOLD"])
def test_job_that_slurm_holds_is_revoked_after_the_start_timeout(install_stub, tmp_path, state):
    directory, marker_path = JobDirectory(tmp_path), tmp_path / "cancelled"
    directory.handle_path.write_text("7")
    install_stub("scancel", f": > {marker_path}")
    select_state = f"[ -e {marker_path} ] && state=CANCELLED || state={state}"
    install_stub("squeue", f"{select_state}; echo costage-{tmp_path.name} 7 $state None")
    backend = SlurmBackend(SlurmOptions(job_directory=str(tmp_path), partition="costage", start_timeout=0.0))
    interruption = asyncio.run(asyncio.wait_for(backend.wait_for_exit(directory), 30))
    assert interruption.reason_code == "start_deadline"
