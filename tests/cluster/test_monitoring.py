"""The metrics and the status page, as Prometheus and a browser see them."""

import html
import re
import ssl
import subprocess
import sys
import urllib.error
import urllib.request

import pytest
from prometheus_client.parser import text_string_to_metric_families

import costage
from costage.model.identity import Identity
from costage.protocol.auth import tls
from costage.testbed import ArchiveFile, wait_until
from tests.browser import open_browser
from tests.programs import INTERFACE_TOPOLOGY, require_programs

FILE_SIZE = 8 * 2**20
MARKUP_CARTRIDGE = "<img src=x>"
READER = """
import os, time, costage
with costage.open(open(os.environ["COSTAGE_FILE_LIST"]).readline().strip()) as file:
    while True:
        file.seek(0)
        file.read(100_000)
        time.sleep(0.1)
"""


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


@pytest.fixture(scope="module", autouse=True)
def submit_jobs(testbed):
    testbed.archive_files(
        ArchiveFile(f"/data/run/{index:02d}", FILE_SIZE // 24, MARKUP_CARTRIDGE) for index in range(24)
    )

    def submit():
        client, options = costage.Client(), {"site": "east", "rate": "1MB/s", "time": "10m"}
        job = client.submit("/data/run", [sys.executable, "-c", READER], name="reader", workers=2, **options)
        wait_until(lambda: job.get_status().state == "running")
        client.submit("/data/run", ["true"], name="large", workers=24, **options)

    testbed.run_function("east", submit)


def fetch_url(testbed, path, token):
    url, ca_path = (
        f"https://{testbed.config.agents[2].address}{path}",
        testbed.directory / "security" / tls.CA_CERTIFICATE_FILE,
    )

    def fetch():
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
        try:
            with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=ca_path)) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    return testbed.run_function("west", fetch)


def scrape_metrics(testbed):
    status, text = fetch_url(testbed, "/metrics", testbed.issue_token(Identity("prometheus", ("compute.read",))))
    assert status == 200, text
    samples = (sample for family in text_string_to_metric_families(text) for sample in family.samples)
    return text, {(sample.name, *sorted(sample.labels.values())): sample.value for sample in samples}


@pytest.mark.parametrize("path", ["/metrics", "/status"])
def test_request_needs_a_token_that_can_read_jobs(testbed, path):
    assert fetch_url(testbed, path, "")[0] == 401
    assert fetch_url(testbed, path, testbed.issue_token(Identity("demo", ("storage.read:/",))))[0] == 403


@require_programs("promtool")
def test_metrics_pass_promtool(testbed):
    result = subprocess.run(
        ["promtool", "check", "metrics"], input=scrape_metrics(testbed)[0], text=True, capture_output=True
    )
    assert result.returncode == 0, result.stdout + result.stderr


def test_metrics_describe_the_cluster(testbed):
    _, metrics = scrape_metrics(testbed)
    assert metrics["costage_jobs", "running"] == 1
    assert metrics["costage_jobs", "queued"] + metrics["costage_jobs", "admitted"] == 1
    assert metrics["costage_used_slots", "east"] == 2
    assert metrics["costage_recalls_total",] == 24
    assert metrics["costage_recalled_bytes_total",] == FILE_SIZE // 24 * 24
    assert metrics["costage_cache_used_bytes", "east", "pinned"] > FILE_SIZE
    assert metrics["costage_cache_used_bytes", "pinned", "west"] == 0


def test_alert_rules_use_only_exported_metrics(testbed):
    rules = testbed.run_command("east", ["costage", "admin", "alert-rules"], check=True).stdout
    assert (
        set() < set(re.findall(r"costage_\w+", rules)) <= set(re.findall(r"# TYPE (\w+)", scrape_metrics(testbed)[0]))
    )


@require_programs("chromium", "chromedriver")
def test_browser_shows_the_status_page(testbed):
    url = f"https://other:{testbed.issue_token(Identity('other'))}@{testbed.config.agents[2].address}/status"
    testbed.faults.kill_process("server-archive-1")

    def read_page():
        with open_browser() as browser:

            def load_complete_page():
                browser.get(url)
                return all(browser.find_elements("css selector", each) for each in ("polyline", "#problems li"))

            wait_until(load_complete_page, timeout=60, interval=1)
            texts = {each.get_attribute("id"): each.text for each in browser.find_elements("tag name", "section")}
            bars = [bar.rect for bar in browser.find_elements("class name", "booking")]
            return texts, bars, len(browser.find_elements("tag name", "img"))

    texts, (running_bar, waiting_bar), image_count = testbed.run_function("west", read_page)
    assert running_bar["width"] > 20
    assert waiting_bar["x"] > running_bar["x"]
    assert "large" in texts["queue"] and "24 slots" in texts["queue"]
    assert re.search(r"reader demo east 2 MB/s [\d.]+ [kM]B/s \d+%", texts["rates"])
    assert "2 of 24" in texts["sites"]
    assert "archive → east" in texts["links"]
    assert "server-archive-1" in texts["problems"]
    assert MARKUP_CARTRIDGE in texts["drives"] and image_count == 0


def fetch_page_text(testbed, path, user="demo"):
    status, text = fetch_url(testbed, path, testbed.issue_token(Identity(user)))
    assert status == 200, text
    return " ".join(html.unescape(re.sub(r"(?s)<style>.*</style>|<[^>]*>", " ", text)).split())


def test_page_finds_any_job_and_shows_why_it_ended(testbed):
    def submit_and_cancel_jobs():
        client, options = costage.Client(), {"site": "east", "workers": 24, "rate": "1MB/s", "label": "many"}
        jobs = [client.submit("/data/run", ["true"], name=f"skim-{index}", **options) for index in range(23)]
        page_texts = [fetch_page_text(testbed, f"/status?search=many&queue={offset}") for offset in (0, 20)]
        for job in reversed(jobs):
            job.cancel()
        return jobs[7].id, page_texts

    job_id, (first_page, second_page) = testbed.run_function("east", submit_and_cancel_jobs)
    assert "1 to 20 Next" in first_page and "21 to 23 of 23 Previous" in second_page
    assert len(set(re.findall(r"skim-\d+", first_page + second_page))) == 23
    assert "reader" not in first_page
    assert re.search(
        r"Ended 1 to 20 Next .* Reason \d+ skim-0 .* cancelled by demo", fetch_page_text(testbed, "/status")
    )
    for search in (job_id, "skim-7"):
        assert set(re.findall(r"skim-\d+", fetch_page_text(testbed, f"/status?search={search}"))) == {"skim-7"}
    assert "cancelled by" not in fetch_page_text(testbed, "/status?search=many", "other")
    assert "or user “<b>”" in fetch_page_text(testbed, "/status?search=%3Cb%3E")
    assert fetch_url(testbed, "/status?queue=-1", testbed.issue_token(Identity("demo")))[0] == 400


def test_job_page_shows_each_worker_only_to_its_owner(testbed):
    pattern = r"0 running [\d.]+ [kM]B [\d.]+ [kM]B/s \d+% .* 1 running [\d.]+ [kM]B [\d.]+ [kM]B/s"
    wait_until(lambda: re.search(pattern, fetch_page_text(testbed, "/status/reader")), interval=0.5)
    assert fetch_url(testbed, "/status/1", testbed.issue_token(Identity("other")))[0] == 403
    assert fetch_url(testbed, "/status/999", testbed.issue_token(Identity("demo")))[0] == 404


def test_metrics_count_cache_hits_and_every_file_that_waits_for_tape(testbed):
    def run_jobs(dataset, count):
        for _ in range(count):
            assert costage.Client().submit(dataset, ["true"], site="west", rate="1MB/s").wait(60).state == "completed"

    testbed.archive_files(ArchiveFile(f"/data/cold/{index}", 1000, f"cold{index % 2}") for index in range(56))
    for mover in testbed.config.movers:
        testbed.faults.fail_drive(mover.name, stalled=True)
    jobs = testbed.start_function("west", run_jobs, "/data/cold", 2)
    wait_until(lambda: scrape_metrics(testbed)[1]["costage_pending_recalls",] == 56)
    for mover in testbed.config.movers:
        testbed.faults.repair_drive(mover.name)
    jobs.wait_for_result(90)
    _, metrics = scrape_metrics(testbed)
    assert (metrics["costage_cached_input_bytes_total",], metrics["costage_input_bytes_total",]) == (56_000, 112_000)
    assert metrics["costage_pending_recalls",] == 0


def test_metrics_outlast_the_brokers(testbed):
    for process in [*testbed.list_processes("broker"), testbed.get_process("agent-archive")]:
        testbed.faults.kill_process(process.name)
    _, metrics = scrape_metrics(testbed)
    assert metrics["costage_broker_up",] == metrics["costage_agent_up", "archive"] == 0
    assert metrics["costage_agent_up", "east"] == 1
    assert "no broker answers" in fetch_url(testbed, "/status", testbed.issue_token(Identity("demo")))[1]
