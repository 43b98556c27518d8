"""A client's operations on jobs."""

import itertools
import json
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import costage
from tests.history.checks.history import FINAL_STATES
from tests.history.interfaces import PythonInterface, run_costage
from tests.history.record import Recorder
from tests.history.scenario import DIGESTS_PREFIX, EDGE_DATASET, HOT_DATASETS, OUTPUT_DIRECTORY
from tests.history.worker import read_at_rate

STATUS_FIELDS = ("id", "name", "state", "reason_code", "reason", "site", "attempt", "start_deadline", "started_at")
POLL_INTERVAL = 1.0
WORKER_RATE = 2e6
MAX_RETRY_COUNT = 2
WORKER_INTERFACES = ("python", "fsspec", "mount")


def describe_status(status):
    notices = [
        {name: getattr(notice, name) for name in ("kind", "reason", "rate", "task_index")} for notice in status.notices
    ]
    return {name: getattr(status, name) for name in STATUS_FIELDS} | {
        "notices": notices,
        "sources": [*status.source_sizes],
    }


class JobLoad:
    def __init__(self, scenario, site, recorder, history_directory):
        self._scenario = scenario
        self._site = site
        self._recorder = recorder
        self._history_directory = history_directory
        # Each task copies its submit directory, so that is not the repository. It must exist at every site.
        self._submit_directory = tempfile.mkdtemp() if scenario.has_one_clock else f"{history_directory}-submit"
        Path(self._submit_directory).mkdir(exist_ok=True)
        self._client = costage.Client()
        self._job_numbers = itertools.count()

    def _create_name(self):
        return f"{self._recorder.process}.{next(self._job_numbers)}"

    def _submit_job(self, dataset, options, behavior, interface="python", module="worker", **fields):
        """Return the job's id, or None. Without `behavior`, which is the worker's argument, the job only stages."""
        command = [sys.executable, "-m", f"tests.history.{module}", str(self._history_directory), json.dumps(behavior)]
        if behavior and behavior["interface"] == "mount":
            command.append("{file_list}")
        fields |= {"name": options["name"], "dataset": dataset, "options": options, "behavior": behavior}
        with self._recorder.record_operation("submit", interface=interface, module=module, **fields) as result:
            if behavior is None:
                result["job"] = self._client.stage(dataset, **options).id
            elif interface == "command":
                flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
                result["job"] = int(run_costage("submit", dataset, *flags, "--", *command, cwd=self._submit_directory))
            else:
                result["job"] = self._client.submit(dataset, command, directory=self._submit_directory, **options).id
        return result.job

    def _follow_job(self, job_id, cancel_time=None):
        while True:
            if cancel_time is not None and time.time() > cancel_time:
                with self._recorder.record_operation("cancel", job=job_id):
                    self._client.get_job(job_id).cancel()
                    cancel_time = None
            with self._recorder.record_operation("status", job=job_id) as result:
                result["status"] = describe_status(self._client.get_job(job_id).last_status)
            if result.error == "JobNotFoundError" or (result.status and result.status["state"] in FINAL_STATES):
                return
            time.sleep(POLL_INTERVAL)

    def _build_options(self, site, worker_count, duration):
        limits = {"workers": worker_count, "rate": f"{WORKER_RATE:.0f}B/s", "time": f"{2 * duration + 20:.0f}s"}
        return {"name": self._create_name(), "site": site, **limits}

    def run_job(self, generator):
        dataset = self._scenario.choose_dataset(generator, time.time())
        site = generator.choice([site for site, slot_count in self._scenario.slots.items() if slot_count] + ["any"])
        variants = {"plain": 10, "long": 1, "crash": 1, "cancel": 2, "stage": 2, "reserve": 2, "oversized": 1}
        variant = generator.choices(list(variants), variants.values())[0]
        duration = 75 if variant == "long" else generator.uniform(3, 25)
        duration = max(1, min(duration, self._scenario.end - time.time()))
        if variant == "reserve":
            self._use_reservation(dataset, duration)
            return
        worker_count = generator.randint(1, min(3, len(self._scenario.list_files(dataset))))
        options = self._build_options(site, 1000 if variant == "oversized" else worker_count, duration)
        interface = generator.choice([name for name in self._scenario.interfaces if name in WORKER_INTERFACES])
        # A worker on the mount can record only a notice that comes as a signal.
        options["on_revoke"] = generator.choices(["stop", "requeue", "continue"], [4, 1, interface != "mount"])[0]
        behavior = {"dataset": dataset, "duration": duration, "rate": WORKER_RATE, "interface": interface}
        behavior |= {"should_crash": variant == "crash", "has_output_glob": generator.random() < 0.5}
        if behavior["has_output_glob"]:
            options["output"] = "result"
        if variant == "stage":
            options, behavior = {"name": options["name"], "site": generator.choice(list(self._scenario.slots))}, None
        arguments = dataset, options, behavior, "command" if generator.random() < 0.2 else "python"
        job_id = self._submit_job(*arguments, is_oversized=variant == "oversized")
        if variant != "oversized" and (job_id is None or generator.random() < 0.3):
            job_id = self._submit_job(*arguments) or job_id
        if job_id is not None:
            self._follow_job(job_id, time.time() + generator.uniform(0, 6) if variant == "cancel" else None)

    def run_digest_job(self, generator):
        """Run a job whose result follows from its inputs, retry it, and download its directory after each attempt."""
        dataset = generator.choice([EDGE_DATASET, *HOT_DATASETS, self._scenario.get_small_dataset(time.time())])
        site = generator.choice([site for site, slot_count in self._scenario.slots.items() if slot_count])
        options = self._build_options(site, generator.randint(1, 2), 10)
        if self._scenario.has_bulk_files and generator.random() < 0.15:
            dataset = self._scenario.get_bulk_dataset(time.time())
            options |= {"rate": f"{WORKER_RATE + self._scenario.file_size / 50:.0f}B/s", "time": "120s"}
        options["on_revoke"] = generator.choice(["stop", "requeue"])
        options["files_per_task"] = generator.choice([None, None, 1, 2])
        names = "has_output_glob", "has_background_writer", "should_fail_once"
        interface = generator.choice([name for name in self._scenario.interfaces if name in ("python", "mount")])
        behavior = {"interface": interface} | {name: generator.random() < 0.5 for name in names}
        if behavior["has_output_glob"]:
            options["output"] = f"{DIGESTS_PREFIX}*"
        if (job_id := self._submit_job(dataset, options, behavior, module="digest_worker")) is None:
            return
        # `_follow_job` records that the job is missing.
        with suppress(costage.JobNotFoundError):
            self._retry_digest_job(dataset, job_id)
        self._follow_job(job_id)

    def _retry_digest_job(self, dataset, job_id):
        while True:
            time.sleep(POLL_INTERVAL)
            # A retry is refused while the workers of the previous attempt exit.
            with suppress(costage.UnavailableError, costage.ConflictError):
                status = (job := self._client.get_job(job_id)).last_status
                if status.state in FINAL_STATES:
                    self._download_result(dataset, status)
                    if status.state == "completed":
                        self._read_standard_output(dataset, job)
                    else:
                        self._select_result_by_names(dataset, status)
                    if status.state not in ("failed", "revoked") or status.attempt >= MAX_RETRY_COUNT:
                        return
                    self._recorder.record_event("job_retry", job=job_id, attempt=status.attempt)
                    job.retry()

    def _download_result(self, dataset, status):
        operation = self._recorder.record_operation("job_result", job=status.id, dataset=dataset, state=status.state)
        with tempfile.TemporaryDirectory() as directory, operation as result:
            run_costage("get", "--recursive", f"{OUTPUT_DIRECTORY}/{status.id}", f"{directory}/copy")
            paths = Path(directory).rglob(f"{DIGESTS_PREFIX}*")
            result["lines"] = [line for path in paths for line in path.read_text().splitlines()]

    def _select_result_by_names(self, dataset, status):
        """Do what `ls -r --paths-only` and `--files-from` do. An accepted dataset must be the whole result."""
        operation = self._recorder.record_operation("job_result", job=status.id, dataset=dataset, state=status.state)
        with operation as result:
            entries = self._client.list_directory(f"{OUTPUT_DIRECTORY}/{status.id}", recursive=True)
            paths = [entry.path for entry in entries] or [f"{OUTPUT_DIRECTORY}/{status.id}"]
            self._client.stage(paths, dry_run=True)
            contents = (self._client.open(path, allow_incomplete=True).read() for path in paths)
            result["lines"] = [line for content in contents for line in content.decode().splitlines()]

    def _read_standard_output(self, dataset, job):
        with self._recorder.record_operation("job_stdout", job=job.id, dataset=dataset, state="completed") as result:
            data = b"".join(chunk.data for chunk in job.read_logs() if chunk.stream == "stdout")
            result["lines"] = data.decode().splitlines()

    def _use_reservation(self, dataset, duration):
        options = self._build_options(self._site, 1, duration)
        with self._recorder.record_operation("reserve", name=options["name"], dataset=dataset) as result:
            reservation = self._client.reserve(dataset, **options)
            result["job"] = reservation.id
        if result.job is None:
            return
        recorder = Recorder(self._history_directory, "worker", self._site)
        with recorder.record_operation("worker", job=result.job, index=0, rate=WORKER_RATE, is_external=True):
            interface = PythonInterface(**reservation.storage_options)
            read_at_rate(recorder, "python", interface, self._scenario.list_files(dataset), WORKER_RATE, duration)
        with self._recorder.record_operation("release", job=result.job) as release:
            reservation.release()
        self._follow_job(result.job, time.time() if release.error else None)

    def fill_slots(self):
        """Run a job that needs every slot of the site, which starts only if no ended job still holds one."""
        options = self._build_options(self._site, self._scenario.slots[self._site], 1)
        behavior = {"dataset": HOT_DATASETS[0], "duration": 0.5, "rate": WORKER_RATE, "interface": "python"}
        if job_id := self._submit_job(HOT_DATASETS[0], options, behavior, must_complete=True):
            self._follow_job(job_id)

    def list_jobs(self):
        """Return whether all jobs have ended. Reservations are cancelled, since a killed client releases none."""
        with self._recorder.record_operation("list_jobs") as result:
            jobs = self._client.list_jobs(include_finished=True, limit=9999)
            result["statuses"] = [describe_status(job.last_status) for job in jobs]
        for job in [] if result.error else jobs:
            if job.last_status.kind == "reserve" and job.last_status.state not in FINAL_STATES:
                self._follow_job(job.id, time.time())
        return not result.error and all(status["state"] in FINAL_STATES for status in result.statuses)
