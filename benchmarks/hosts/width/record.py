"""The raw events of one run. Times are Unix seconds."""

import msgspec

RECORD_SUFFIX = ".width.json"
START_LOG_NAME = "task_starts.jsonl"


class Workload(msgspec.Struct, frozen=True):
    name: str
    rate: float = 0.5e6
    """Of each worker, in bytes a second."""
    job_worker_count: int = 50
    tasks_per_worker: int = 5
    task_times: tuple[float, float] = (20.0, 30.0)
    dataset_count: int = 3

    @property
    def root(self) -> str:
        return f"/width/{self.name}"


WORKLOADS = {
    workload.name: workload
    for workload in (Workload("many-jobs"), Workload("wide-jobs", rate=0.1e6, job_worker_count=650, dataset_count=1))
}


class TaskRun(msgspec.Struct, frozen=True):
    run_id: str
    task_index: int
    worker_index: int
    host: str
    path: str
    checksum: str
    start_time: float
    read_end_time: float
    end_time: float
    latencies: list[float]


class JobRecord(msgspec.Struct):
    job_id: int
    user: str
    site: str
    dataset: str
    submit_time: float
    reply_time: float
    state: str = ""
    end_time: float | None = None
    """With `state`, `attempt` and `notices`, as the broker reports it."""
    attempt: int = 0
    notices: list[str] = []
    total_size: int = 0
    tasks: list[TaskRun] = []
    save_times: dict[int, float] = {}
    """By task index."""
    violations: list[str] = []


class RunRecord(msgspec.Struct, frozen=True):
    workload: Workload
    start_time: float
    end_time: float
    """When the submitter knew that all jobs had ended, or the timeout."""
    jobs: list[JobRecord]
