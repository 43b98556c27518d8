"""The main benchmark on a deployment. Give the same workload options to each step.

topology: print the topology from which to create the deployment.
faults: print the faults as JSON Lines, with times after --start-time. Apply them with your own tools.
run: on the movers' host, submit the jobs and print on-rate goodput last.
"""

import argparse
import sys
import time
from pathlib import Path

import msgspec

import costage
from benchmarks.goodput import worker
from benchmarks.goodput.options import add_workload_options, build_workload
from benchmarks.goodput.record import JobResult, RunRecord, save_record
from benchmarks.goodput.report import build_report, format_report
from benchmarks.goodput.submitter import Run, submit_jobs
from benchmarks.goodput.workload import ARCHIVE_SITE, Job, Workload
from benchmarks.hosts.deployment import archive_files, configure_client, open_tape
from costage.model.config import format_toml
from costage.testbed import ArchiveFile
from costage.testbed.configuration import DirectoryLayout
from costage.testbed.topology import ADMIN_USER

_WORKER_SCRIPT = 'printf %s "$0" >job.json; "$@" job.json; status=$?; cat job.*.json; exit $status'


class DistributedRun(Run):
    """Without a shared directory, the job file travels in the command, and the measurements in the workers' logs."""

    def prepare_command(self, job: Job, **options: object) -> list[str]:
        *command, job_path = super().prepare_command(job, **options)
        return ["sh", "-c", _WORKER_SCRIPT, Path(job_path).read_text(), *command]

    def collect_workers(self, job: Job, result: JobResult) -> list[bytes]:
        chunks = costage.Client(token=self.tokens[job.user]).get_job(result.job_id).read_logs() if result.job_id else ()
        for chunk in chunks:
            if chunk.stream == "stdout":
                with worker.get_result_path(self.get_job_path(job), chunk.process_index).open("ab") as file:
                    file.write(chunk.data)
        return super().collect_workers(job, result)


def run_workload(workload: Workload, directory: Path, start_time: float | None) -> RunRecord:
    archive_files(
        directory, (ArchiveFile(file.path, file.size, file.cartridge, file.position) for file in workload.files)
    )
    config, layout = configure_client(directory, ARCHIVE_SITE, ADMIN_USER), DirectoryLayout(directory)
    tokens = {path.name: path.read_text() for path in layout.tokens.iterdir()}
    run = DistributedRun(workload, tokens, open_tape(config).directory / "jobs", start_time or time.time())
    run.job_directory.mkdir()
    return RunRecord("costage", workload, run.start_time, submit_jobs(run), open_tape(config).read_log())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=["topology", "faults", "run"])
    parser.add_argument("directory", type=Path, nargs="?", default=Path(), help="the deployment")
    parser.add_argument("--start-time", type=float, help="the Unix time of the first arrival")
    parser.add_argument("--events", type=Path, default=Path(".scratch/goodput.json"), help="gets the raw events")
    add_workload_options(parser)
    options = parser.parse_args()
    workload = build_workload(parser, options)
    if options.step == "topology":
        print(format_toml(workload.topology))
    elif options.step == "faults":
        sys.stdout.buffer.write(msgspec.json.Encoder().encode_lines(workload.faults))
    else:
        record = run_workload(workload, options.directory, options.start_time)
        save_record(record, options.events)
        report = build_report(record)
        print(format_report(report))
        return int(bool(report.violations))
    return 0


if __name__ == "__main__":
    sys.exit(main())
