"""The validity of a job's token, which names one attempt and ends with it."""

from costage.model.errors import AuthenticationError, ReservationRevokedError
from costage.model.identity import Identity
from costage.model.jobs import JobState
from costage.model.state import ClusterState


def is_attempt_running(state: ClusterState, identity: Identity) -> bool:
    status = state.job_statuses.get(identity.job_id or 0)
    return (
        status is not None
        and (status.attempt, status.state) == (identity.attempt, JobState.RUNNING)
        and identity.retry_id in (None, status.retry_id)
        and state.jobs[status.job_id].user == identity.user
    )


def require_running_attempt(state: ClusterState, identity: Identity) -> None:
    """Raise if `identity` is that of a job's attempt which `state` does not show as running."""
    if identity.job_id is None or is_attempt_running(state, identity):
        return
    status = state.job_statuses.get(identity.job_id)
    ending = f"the token of attempt {identity.attempt} of job {identity.job_id} has ended"
    if status is None:
        raise AuthenticationError(f"{ending} with the job")
    if status.attempt != identity.attempt:
        raise ReservationRevokedError(f"{ending}: the job was queued again as attempt {status.attempt}")
    if identity.retry_id not in (None, status.retry_id):
        raise AuthenticationError(f"{ending}: a restore has lost it, and the job was retried")
    if status.state is JobState.REVOKED:
        raise ReservationRevokedError(f"job {identity.job_id} is revoked: {status.reason}")
    raise AuthenticationError(f"{ending}: the job is {status.state}")
