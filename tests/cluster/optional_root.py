"""ROOT itself, through the mount and HTTPS. It is too large for `make test`, so run this file by name:

micromamba create -p /tmp/root -c conda-forge root_base
micromamba run -p /tmp/root .venv/bin/pytest tests/cluster/optional_root.py
"""

import re

import pytest

from costage.testbed import ArchiveFile
from costage.testbed.interfaces import run_mount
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


def test_root_gets_the_local_result(testbed, tmp_path):
    def run_root(code, file, launcher=()):
        command = [*launcher, "root", "-l", "-b", "-q", "-e", " ".join([*code.split(), "gSystem->Exit(0);"])]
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
    # ROOT's curl client trusts only libcurl's built-in CA bundle, so a private mount namespace replaces that file.
    script = 'mount --bind "$X509_CERT_DIR/ca.pem" "$(curl-config --ca)" && exec "$@"'
    code = f'gEnv->SetValue("Curl.ReplaceDavix", "yes"); {SUM_EVENTS} R__ASSERT(file->InheritsFrom("TCurlFile"));'
    url = f"{environment['URL']}/data/https.root?authz=Bearer%20{environment['BEARER_TOKEN']}"
    assert run_root(code, url, ["unshare", "--mount", "sh", "-c", script, "sh"]) == [expected]
