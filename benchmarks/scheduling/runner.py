"""Runs the main benchmark's workload on the cluster model."""

import random
from collections import deque
from typing import Any

from benchmarks.goodput.record import JobResult, RunRecord, Sample
from benchmarks.goodput.worker import WorkerResult
from benchmarks.goodput.workload import Fault, Job, Workload
from benchmarks.scheduling.cluster_model import ClusterModel, build_model_config
from costage.agent.storage.links import SITE_RATE_FRACTION
from costage.broker.scheduler.policy import Policy
from costage.model.jobs import JobSpec, JobState
from costage.protocol.job_api import GetJob

JOB_OVERHEADS = (1.2, 2.6)
"""The range of the time for which a job holds its slots beyond its processing: launch, start-up and saving outputs."""
STORAGE_LATENCY = 0.7
LINK_EFFICIENCY = 0.85
FAILOVER_TIME = 3.0
TIMEOUT_FACTOR = 30
"""A run that takes this many nominal durations is stuck."""


def _set_fault(model: ClusterModel, fault: Fault, is_active: bool) -> None:
    match fault.kind:
        case "straggler":  # Readers steer around it.
            model.network.straggler_site = model.state.servers[fault.targets[0]].site if is_active else None
        case "server_crash":
            for site in model.sites.values():
                site.stopped_servers = set(fault.targets * is_active)
        case "congested_link":
            first, second = fault.targets
            model.network.congestion = dict.fromkeys([(first, second), (second, first)] * is_active, fault.fraction)
        case "broker_crash" if is_active:
            model.restart_broker(FAILOVER_TIME)
        case "drive_failure":
            [mover] = [mover for mover in model.config.movers if mover.drive in fault.targets]
            model.drives[mover.name].is_failed = is_active


def _submit_job(model: ClusterModel, workload: Workload, job: Job, start_time: float) -> JobResult:
    spec = JobSpec(
        tuple(file.path for file in workload.list_files(job)),
        ("worker",),
        site=job.site,
        worker_count=job.worker_count,
        rate=job.rate,
        time_limit=job.time_limit,
        process_count=job.process_count,
    )
    overhead = random.Random(job.name).uniform(*JOB_OVERHEADS)
    view = model.submit_job(spec, workload.compute_run_time(job) + overhead, job.user)
    submit_time = start_time + job.arrival_time
    return JobResult(job.name, submit_time, 0.0, view.state, job_id=view.id, first_estimated_start=view.estimated_start)


def _update_result(model: ClusterModel, result: JobResult) -> None:
    status = model.state.job_statuses[result.job_id]
    if status.state == result.state:
        return
    result.state, result.reason = status.state, status.reason
    if result.admit_time is None:
        result.admit_time = model.now
        result.admitted_estimated_start = model.call(GetJob(str(result.job_id))).estimated_start
    if status.state is JobState.RUNNING:
        job_input = model.core.scheduler.resources.inputs.get_input(result.job_id)
        remote_ids = model.state.job_plans[result.job_id].remote_sources.keys()
        result.remote_fraction = len(remote_ids) / len(job_input.file_ids)
        result.has_remote_start = not remote_ids.isdisjoint(job_input.file_ids[~job_input.is_read_later].tolist())
    if status.state.is_final:
        result.end_time, result.are_outputs_saved = model.now, True
        if run := model.runs.get(result.job_id):
            size = model.state.jobs[result.job_id].total_size
            result.workers = [
                WorkerResult(run.start_time, model.now - run.start_time, run.wait_time, verified_size=size)
            ]


def simulate_workload(workload: Workload, policy: Policy | None = None, **config_values: Any) -> RunRecord:
    model = ClusterModel(build_model_config(workload.topology, **config_values), workload.files, policy)
    model.network.latency, model.network.efficiency = STORAGE_LATENCY, LINK_EFFICIENCY
    for site in workload.topology.sites:
        server_rate = sum(server.rate for server in model.config.servers if server.site == site.name)
        model.network.fill_rates[site.name] = LINK_EFFICIENCY * SITE_RATE_FRACTION * server_rate
    start_time, arrivals = model.now, deque(workload.jobs)
    events = [
        (time, time == fault.start_time, fault)
        for fault in workload.faults
        for time in (fault.start_time, fault.end_time)
    ]
    fault_events = deque(sorted(events, key=lambda event: event[:2]))
    results: list[JobResult] = []
    samples: list[Sample] = []

    def observe_step() -> bool:
        elapsed = model.now - start_time
        for result in results:
            _update_result(model, result)
        while arrivals and arrivals[0].arrival_time <= elapsed and model.has_leader:
            results.append(_submit_job(model, workload, arrivals.popleft(), start_time))
        if len(samples) <= elapsed and model.has_leader:
            cache_sizes = {site: model.core.context.space.get_used_size(site) for site in model.sites}
            samples.append(
                Sample(model.now, {site: model.network.received_sizes[site] for site in model.sites}, cache_sizes)
            )
        while fault_events and fault_events[0][0] <= elapsed:
            _, is_active, fault = fault_events.popleft()
            _set_fault(model, fault, is_active)
        return not arrivals and all(JobState(result.state).is_final for result in results)

    model.advance_until(observe_step, TIMEOUT_FACTOR * workload.parameters.nominal_duration)
    tape_events = sorted(model.tape_log, key=lambda event: event["time"])
    return RunRecord("costage (model)", workload, start_time, results, tape_events, samples)
