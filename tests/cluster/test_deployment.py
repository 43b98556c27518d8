"""The procedures of docs/deployment.md and operations.md. Each host is a loopback address and a directory."""

import contextlib
import getpass
import json
import os
import re
import shlex
import socket
import subprocess
import sys
import tomllib
import zlib
from pathlib import Path

import pytest
import tomli_w
import urllib3

import costage
from costage.cli.main import run_command_line
from costage.model.config import split_address
from costage.protocol.auth.tls import create_client_context
from costage.store.disk_marker import remove_marker
from costage.testbed import wait_until

TIMEOUT = 90
CONTENT = os.urandom(3_000_000)
PROCESS_TABLES = ("etcd", "brokers", "agents", "servers", "movers")


class Deployment:
    def __init__(self, root, capsys):
        self.root, self._capsys = root, capsys
        self.config_path = root / "costage.toml"
        self.processes, self._hosts = {}, []
        text = self.run_admin("init --example").replace("/etc/costage", str(root))
        self.config = tomllib.loads(re.sub(r"\w+\.\w+\.example", lambda match: self.resolve_host(match[0]), text))

    def resolve_host(self, name):
        self._hosts += [] if name in self._hosts else [name]
        # The example's ports are fixed, so concurrent runs need addresses of their own.
        return f"127.{os.getpid() // 256 % 254 + 1}.{os.getpid() % 256}.{self._hosts.index(name) + 1}"

    def run_admin(self, command_line):
        exit_status = run_command_line(["admin", *shlex.split(command_line), "--config", str(self.config_path)])
        output = self._capsys.readouterr()
        assert exit_status == (command_line == "status" and "warning" in output.out), output.err
        return output.out

    def save_config(self):
        self.config_path.write_text(tomli_w.dumps(self.config))
        self.run_admin("init")
        self.run_admin("check")

    def list_names(self, tables=PROCESS_TABLES, site=None):
        return [each["name"] for table in tables for each in self.config[table] if site in (None, each["site"])]

    def install_files(self, name):
        """Unpack the archive of one process in a root directory of its own, and return its unit's command."""
        host_root, archive = self.root / name, self.root / "host.tar"
        host_root.mkdir(exist_ok=True)
        self.run_admin(f"join {name} --output {archive}")
        subprocess.run(["tar", "-xpf", archive, "-C", host_root], check=True)
        archive.unlink()
        config_path = host_root / "costage.toml"
        text = Path(f"{host_root}{self.config_path}").read_text()
        config_path.write_text(text.replace('_directory = "', f'_directory = "{host_root}'))
        unit = (host_root / f"etc/systemd/system/costage-{name}.service").read_text()
        return shlex.split(re.search("ExecStart=(.*)", unit)[1].replace(str(self.config_path), str(config_path)))

    def start_processes(self, names):
        self.stop_processes(names)
        for name in names:
            with (self.root / f"{name}.log").open("a") as log:
                environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
                self.processes[name] = subprocess.Popen(self.install_files(name), stderr=log, env=environment)

    def stop_processes(self, names):
        for process in filter(None, (self.processes.pop(name, None) for name in names)):
            process.kill()
            process.wait()

    def close(self):
        self.stop_processes(list(self.processes))
        for path in [*self.root.rglob("member"), *self.root.rglob("state-v1.sqlite")]:
            subprocess.run(["flock", path.parent, "true"], check=True)  # The guard of etcd writes its marker last.
            remove_marker(path.parent)

    def is_listening(self, agent):
        assert self.processes[agent["name"]].poll() is None, (self.root / f"{agent['name']}.log").read_text()
        with socket.socket() as connection:
            return connection.connect_ex(split_address(agent["address"])) == 0

    def wait_until_healthy(self):
        # `admin status` fails, instead of printing a warning, while no agent listens.
        wait_until(lambda: all(map(self.is_listening, self.config["agents"])), TIMEOUT)
        with contextlib.suppress(TimeoutError):
            return wait_until(lambda: "warning" not in self.run_admin("status"), TIMEOUT, 0.3)
        pytest.fail(self.run_admin("status"))

    def list_etcd_peers(self):
        context = create_client_context(self.root / "security", with_certificate=True)
        url = f"https://{self.config['etcd'][0]['peer_address']}/members"
        members = urllib3.PoolManager(ssl_context=context).request("GET", url).json()
        return sorted(member["peerURLs"][0] for member in members if not member.get("isLearner"))


@pytest.fixture
def deployment(tmp_path, capsys):
    with contextlib.closing(Deployment(tmp_path, capsys)) as deployment:
        yield deployment


def run_job(deployment, site):
    """Return a client, and the path of the job's copy of its input."""
    client = costage.Client(config=deployment.config_path, token=deployment.run_admin("token alice").strip())
    command = [sys.executable, "-m", "costage", "get", "/data/a", "copy"]
    job = client.submit("/data/a", command, site=site, output="copy", directory=deployment.root)
    status = job.wait(TIMEOUT)
    assert status.state == "completed", status.reason
    return client, f"/outputs/alice/{job.id}/0/copy"


def read_file(client, path):
    with client.open(path, timeout=30) as file:
        return file.read()


def test_install_then_add_a_server_then_replace_and_drain_a_site(deployment, tmp_path):
    config = deployment.config
    config["server_lost_timeout"] = "10s"
    config["users"][0]["account"] = getpass.getuser()
    config["tape"]["options"]["command"] = ["cat", str(tmp_path / "tape-file")]
    (tmp_path / "tape-file").write_bytes(CONTENT)
    (tmp_path / "files.csv").write_text(f"path,size,adler32\n/data/a,{len(CONTENT)},{zlib.adler32(CONTENT):08x}\n")
    deployment.save_config()
    deployment.start_processes(deployment.list_names())
    deployment.wait_until_healthy()
    deployment.run_admin("check --connect")
    deployment.run_admin(f"catalog import {tmp_path}/files.csv")
    _, first_output = run_job(deployment, "west")

    address = f"{deployment.resolve_host('disk2.east.example')}:7500"
    config["servers"].append(config["servers"][0] | {"name": "server-east-2", "site": "east", "address": address})
    deployment.save_config()
    deployment.start_processes(["server-east-2"])
    deployment.install_files("agent-east")
    deployment.wait_until_healthy()

    # west is destroyed. north takes its place, and its etcd member takes over the name of the lost one.
    deployment.stop_processes(deployment.list_names(site="west"))
    text = json.dumps(config).replace("west", "north").replace("etcd-north", "etcd-west")
    for host in ("head", "disk0", "disk1"):
        text = text.replace(*(f"{deployment.resolve_host(f'{host}.{site}.example')}:" for site in ("west", "north")))
    config = deployment.config = json.loads(text)
    (tmp_path / "etcd-west").rename(tmp_path / "destroyed")
    deployment.save_config()
    deployment.start_processes(deployment.list_names(("etcd", "servers"), "north"))
    deployment.start_processes(deployment.list_names(("brokers", "agents", "movers")))
    deployment.wait_until_healthy()
    expected_peers = sorted(f"https://{member['peer_address']}" for member in config["etcd"])
    wait_until(lambda: deployment.list_etcd_peers() == expected_peers, TIMEOUT, 0.3)
    client, second_output = run_job(deployment, "north")

    # The only cached copy of /data/a is at north, and tape cannot replace it.
    (tmp_path / "tape-file").unlink()
    deployment.run_admin(f"drain server-north-0 server-north-1 --timeout {TIMEOUT}s")
    deployment.stop_processes(deployment.list_names(("servers",), "north"))
    deployment.stop_processes(["etcd-archive", "broker-archive"])
    with client.open("/outputs/alice/last", "wb", timeout=TIMEOUT) as file:
        file.write(CONTENT)
    assert read_file(client, "/data/a") == CONTENT
    deployment.stop_processes(deployment.list_names(site="archive"))
    for path in (first_output, second_output, "/outputs/alice/last"):
        assert read_file(client, path) == CONTENT
    assert not [path.name for path in tmp_path.glob("*.log") if "Traceback" in path.read_text()]
