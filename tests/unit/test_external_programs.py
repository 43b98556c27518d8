"""Versions of etcd that the cluster tests do not produce, from stub executables."""

import pytest

from costage.store.etcd import install as etcd_install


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
