"""`costage demo`"""

import tempfile
import time
from pathlib import Path

import click

from costage.cli._output import format_count, print_table
from costage.model.errors import CostageError
from costage.model.units import format_rate, format_size


def _run_demo(directory: Path) -> None:
    # Deferred: `costage --help` imports every command.
    from costage.testbed import Testbed, demo

    start_time = time.time()
    archive_files, jobs = demo.plan_demo()
    with Testbed.start(directory) as testbed:
        status = testbed.get_status()
        network = "shaped links" if status.shaped else f"unshaped links: {status.unshaped_reason}"
        demo.print_event(start_time, f"{len(status.processes)} processes run at archive, east and west, with {network}")
        files = testbed.archive_files(archive_files)
        demo.print_event(start_time, f"{len(files)} files are on tape, and the caches are empty")
        testbed.run_function("east", demo.run_jobs, jobs, start_time)
        results = [demo.check_outputs(testbed, job, files) for job in jobs]
        tape_byte_count, mount_count = demo.check_tape_log(testbed, files)
    rows: list[tuple[object, ...]] = [("JOB", "SITE", "WORKERS", "READ", "RESERVED RATE", "SLOWEST WORKER")]
    for result in results:
        rates = format_rate(result.job.rate), format_rate(result.slowest_rate)
        rows.append((result.job.name, result.job.site, result.job.worker_count, format_size(result.byte_count), *rates))
    click.echo()
    print_table(rows)
    click.echo(
        f"\nThe workers read {format_size(sum(result.byte_count for result in results))}, "
        "and every checksum matches the archive's.\n"
        f"The drives read {format_size(tape_byte_count)} in {format_count(mount_count, 'mount')}: each file once.\n"
        f"All {sum(job.worker_count for job in jobs)} outputs are saved at two sites, "
        "and were read back at another site than their job's.\n"
        f"The demo passed in {time.time() - start_time:.0f} s."
    )


@click.command("demo")
def command() -> None:
    """Run competing jobs on cold data in a temporary three-site testbed, and check their results."""
    with tempfile.TemporaryDirectory(prefix="costage-demo-") as directory:
        try:
            _run_demo(Path(directory))
        except CostageError as error:
            if not Path(directory, "logs").exists():
                raise
            log_directory = Path(directory, "logs").rename(tempfile.mkdtemp(prefix="costage-demo-logs-"))
            raise CostageError(f"the demo failed: {error}\nThe logs are in {log_directory}") from error
