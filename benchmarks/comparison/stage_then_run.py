"""The burst buffer policy, imposed on costage from outside: stage in submission order, then queue for slots."""

import time

import costage
from benchmarks.comparison.fifo import STAGING_FRACTION, FifoResource, create_slot_queues
from benchmarks.goodput.record import JobResult
from benchmarks.goodput.submitter import Run, run_job, submit_jobs
from benchmarks.goodput.workload import Job
from costage.broker.storage.space import compute_parity_sizes


def submit_after_staging(run: Run) -> list[JobResult]:
    slots = create_slot_queues(run.workload)
    space = {
        site.name: FifoResource(int(STAGING_FRACTION * sum(server.capacity for server in site.servers)))
        for site in run.workload.topology.sites
    }

    def stage_and_run(run: Run, job: Job, result: JobResult) -> None:
        sizes = [file.size for file in run.workload.list_files(job)]
        with space[job.site].allocate(sum(sizes) + int(compute_parity_sizes(sizes).sum())):
            result.admit_time = time.time()
            paths = [file.path for file in run.workload.list_files(job)]
            costage.Client(token=run.tokens[job.user]).stage(paths, site=job.site).wait(run.deadline - time.time())
            with slots[job.site].allocate(job.worker_count):
                run_job(run, job, result)

    return submit_jobs(run, stage_and_run)
