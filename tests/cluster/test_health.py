"""What `admin status` and the status page show of a cluster with faults."""

import errno
import json
import os
import re
import sys

import pytest

import costage
from costage.model.identity import Identity
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology, User, wait_until
from costage.testbed.hard_disk import find_hard_disk_obstacle
from tests.browser import open_browser, read_sections
from tests.programs import require_programs

HARD_DISK_OBSTACLE = find_hard_disk_obstacle()
READER = """
import os, random, sys, time, costage
paths = open(os.environ["COSTAGE_FILE_LIST"]).read().split()
while not os.path.exists("stop"):
    for entry in os.scandir(sys.argv[1]):  # The server's page cache would hide its disk.
        with open(entry) as piece:
            os.posix_fadvise(piece.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    os.system(f"costage cat {random.choice(paths)} > /dev/null")
    time.sleep(0.3)
time.sleep(600)
"""


@pytest.fixture(scope="module")
def topology():
    return Topology(
        sites=(
            Site("archive", 0, (Server(1, capacity=10**8),)),
            Site("east", 1, (Server(1, capacity=3 * 10**8, hard_disk=not HARD_DISK_OBSTACLE),), gateway=True),
            Site("west", 0, (Server(2, capacity=10**8, disks_per_host=2),)),
        ),
        users=(User("demo"), User("other")),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
        default_link=LinkConditions(round_trip=0.004),
        config_overrides={"output_fraction": 0.05, "output_quota": "1GB"},
    )


def wait_for_warnings(testbed, *patterns):
    """Wait until a warning matches each pattern or, without patterns, until there is no warning."""
    warnings = []

    def has_expected_warnings():
        result = testbed.run_command("east", ["costage", "admin", "status", "--json"], timeout=60)
        warnings[:] = json.loads(result.stdout)["warnings"]
        assert result.returncode == bool(warnings)
        return all(re.search(pattern, "\n".join(warnings)) for pattern in patterns) if patterns else not warnings

    try:
        wait_until(has_expected_warnings, 60, 0.3)
    except TimeoutError:
        pytest.fail(f"expected {patterns}, got {warnings}")


def test_status_names_stopped_processes_and_a_full_etcd_disk(testbed):
    faults, names = testbed.faults, ["etcd-west", "broker-west", "gateway-east"]
    wait_for_warnings(testbed)
    for name in names:
        faults.kill_process(name)
    wait_for_warnings(testbed, "etcd-west is down: connection refused", "broker-west does not", "gateway-east is down")
    faults.fill_disk("etcd-west", 2**20)
    for name in names:
        faults.restart_process(name)
    faults.kill_process("etcd-archive")
    wait_for_warnings(testbed, f"etcd-west is down: .*{os.strerror(errno.EFBIG)}", "etcd has no quorum")
    faults.free_disk("etcd-west")
    faults.restart_process("etcd-archive")
    wait_for_warnings(testbed)


def test_status_names_a_silent_host_and_its_maintenance(testbed):
    (host,) = testbed.list_hosts("west")
    testbed.run_command("east", ["costage", "admin", "maintenance", host, "--for", "1h"], check=True)
    testbed.faults.kill_process(host)
    wait_for_warnings(testbed, f"no server of the host {host} at west", "maintenance of server-west-0, server-west-1")
    testbed.faults.restart_process(host)
    wait_for_warnings(testbed)
    assert "notice: the maintenance of" in testbed.run_command("east", ["costage", "admin", "status"]).stdout
    testbed.run_command("east", ["costage", "admin", "maintenance", host, "--for", "0s"], check=True)
    wait_for_warnings(testbed)


def test_status_names_a_full_spool_an_unreadable_file_and_full_output_space(testbed, tmp_path):
    def run_costage(*arguments):
        return testbed.run_command("east", ["costage", *arguments], timeout=60, check=True)

    mover = testbed.config.movers[0].name
    (tmp_path / "output").write_bytes(bytes(4_600_000))
    run_costage("put", tmp_path / "output", "/outputs/demo/large")
    testbed.archive_files([ArchiveFile("/data/corrupt", 3 * 2**20)])
    testbed.faults.corrupt_tape("/data/corrupt")
    testbed.faults.fill_disk(mover, 2**20)
    run_costage("stage", "/data/corrupt")
    wait_for_warnings(testbed, f"{mover} is out of service: the spool", r"outputs at \w+ use 4.6 MB of")
    testbed.faults.free_disk(mover)
    wait_for_warnings(testbed, "1 archive file cannot be read from tape")
    run_costage("rm", "/outputs/demo/large")
    run_costage("admin", "recalls", "--retry")
    wait_for_warnings(testbed)


@require_programs("chromium", "chromedriver")
@pytest.mark.skipif(bool(HARD_DISK_OBSTACLE), reason=str(HARD_DISK_OBSTACLE))
def test_page_shows_a_slow_disk_a_partition_and_a_job_that_stopped_reading(testbed, tmp_path):
    if reason := testbed.get_status().unshaped_reason:
        pytest.skip(reason)
    token = testbed.issue_token(Identity("other"))
    url = f"https://other:{token}@{testbed.get_process('agent-east').address}/"
    testbed.archive_files(ArchiveFile(f"/data/run/{index}", 4 * 2**20) for index in range(24))
    pieces_directory = f"{testbed.get_process('server-east-0').data_directory}/pieces"
    testbed.faults.slow_disk("server-east-0", 0.1)

    def watch_page():
        client, options = (
            costage.Client(),
            {"rate": "100kB/s", "time": "10m", "directory": tmp_path, "shared_directory": True},
        )
        with open_browser() as browser:

            def wait_for_page(**patterns):
                def has_expected_texts():
                    browser.get(url)
                    texts = read_sections(browser)
                    return all(re.search(pattern, texts.get(name, "")) for name, pattern in patterns.items())

                try:
                    wait_until(has_expected_texts, 60, 0.5)
                except TimeoutError:
                    raise AssertionError(f"expected {patterns}, got {read_sections(browser)}") from None

            wait_for_page(problems="No problems")
            client.submit("/data/run", [sys.executable, "-c", READER, pieces_directory], name="reader", **options)
            wait_for_page(links=r"archive → east [\d.]+ MB/s")
            wait_for_page(problems="server-east-0 is slow", sites=r"east .* [1-9]\d*% server-east-0")
            wait_for_page(rates=r"100 kB/s [\d.]+ MB/s [1-9]\d*%")
            for index in range(22):
                client.submit("/data/run", ["true"], name=f"queued-{index}-with-a-long-name", **options)
            (tmp_path / "stop").touch()
            testbed.faults.partition_network("west")
            wait_for_page(
                problems="(?s)site west is down or cut off.*etcd-west is down.*the agent of west is unreachable",
                queue="(?s)1 to 20 Next.*queued-0-.*queued-1-",
                rates="100 kB/s 0 B/s 0%",
                links="east → west unknown",
            )
            for width in (1280, 390):
                metrics = {"width": width, "height": 1400, "deviceScaleFactor": 1, "mobile": False}
                browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
                browser.save_screenshot(tmp_path / f"status-{width}.png")
                assert browser.execute_script("return document.documentElement.scrollWidth") <= width
            testbed.faults.heal_network()

            browser.get(f"{url}status?user=other#queue")
            assert "No job has the id, name, label or user" in read_sections(browser)["search"]
            loaded_at = browser.execute_script("return performance.timeOrigin")
            wait_until(lambda: browser.execute_script("return performance.timeOrigin") > loaded_at, 60, 0.5)

            browser.get(f"https://{testbed.get_process('gateway-east').address}/data/?authz=Bearer%20{token}")
            browser.find_element("link text", "run/").click()
            wait_until(lambda: len(browser.find_elements("tag name", "li")) == 24)
            assert re.fullmatch(r"0\s4.19 MB, .*tape", browser.find_element("tag name", "li").text)
            browser.find_element("link text", "Parent directory").click()
            wait_until(lambda: browser.find_elements("link text", "run/"))
            browser.get(f"https://{testbed.get_process('gateway-east').address}/data/missing?authz=Bearer%20{token}")
            assert re.fullmatch(r"[^{]*/data/missing[^}]*", browser.find_element("tag name", "body").text)

    testbed.run_function("east", watch_page)
