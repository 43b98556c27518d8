"""ROOT itself, through the mount and HTTPS. It is too large for `make test`, so run this file by name:

micromamba create -p /tmp/root -c conda-forge root_base
micromamba run -p /tmp/root .venv/bin/pytest tests/cluster/optional_root.py
"""

import http.server
import re

import pytest

from costage.testbed import ArchiveFile, wait_until
from costage.testbed.interfaces import GatewayConnection, run_mount
from tests.programs import INTERFACE_TOPOLOGY, build_grid_environment

WRITE_EVENTS = """
    TFile file(gSystem->Getenv("FILE"), "RECREATE");
    auto tree = new TTree("Events", "");
    int values[8];
    for (int index = 0; index < 8; index++) tree->Branch(Form("branch%d", index), values + index);
    for (int entry = 0; entry < 1000000; entry++) {
        for (auto &value : values) value = gRandom->Integer(1 << 20);
        tree->Fill();
    }
    file.Write();
    file.Close();
"""
SUM_EVENTS = """
    auto file = TFile::Open(gSystem->Getenv("FILE"));
    TTreeReader reader("Events", file);
    TTreeReaderValue<int> first(reader, "branch1"), second(reader, "branch6");
    long sum = 0;
    while (reader.Next()) sum += *first + *second;
    printf("%s sum=%ld", file->ClassName(), sum);
"""


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


def relay_requests(port_path):
    """Pass the gateway's replies on in plain HTTP, because ROOT's curl client has no setting for the testbed's CA."""

    class Relay(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            reply = GatewayConnection().fetch_reply(
                self.command, self.path, headers={"Range": self.headers.get("Range", "")}
            )
            self.send_response_only(reply.status)
            for header in reply.headers.items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(reply.body)

        do_HEAD = do_GET

    with http.server.HTTPServer(("127.0.0.1", 0), Relay) as server:
        port_path.write_text(str(server.server_port))
        server.serve_forever()


def test_root_gets_the_local_result(testbed, tmp_path):
    def run_root(code, file):
        command = ["root", "-l", "-b", "-q", "-e", " ".join([*code.split(), "gSystem->Exit(0);"])]
        output = testbed.run_command("east", command, env=environment | {"FILE": str(file)}, check=True).stdout
        print(file, output.strip())
        return re.findall(r"sum=(\d+)", output)

    environment, mount = build_grid_environment(testbed, tmp_path), testbed.directory / "mount"
    run_root(WRITE_EVENTS, tmp_path / "local.root")
    (expected,) = run_root(SUM_EVENTS, tmp_path / "local.root")
    assert int(expected) > 10**12
    testbed.archive_files(
        ArchiveFile(f"/data/{name}.root", content=tmp_path / "local.root") for name in ("mount", "https")
    )
    with run_mount(testbed, "east", mount):
        run_root(WRITE_EVENTS, mount / "outputs/demo/events.root")
        for file in [mount / "data/mount.root", f"{environment['URL']}/data/https.root"] * 2:
            assert run_root(SUM_EVENTS, file) == [expected]
    assert run_root(SUM_EVENTS, f"{environment['URL']}/outputs/demo/events.root") == [expected]
    relay = testbed.start_function("east", relay_requests, tmp_path / "port")
    try:
        port = wait_until(lambda: (tmp_path / "port").exists() and (tmp_path / "port").read_text())
        code = f'gEnv->SetValue("Curl.ReplaceDavix", "yes");{SUM_EVENTS}'
        assert run_root(code, f"http://127.0.0.1:{port}/data/https.root") == [expected]
    finally:
        relay.process.kill()
