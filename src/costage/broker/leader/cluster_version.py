"""Advances the cluster version, and refuses the requests that need a later one."""

from costage.broker.context import BrokerContext
from costage.model.errors import ConflictError
from costage.model.identity import Identity
from costage.model.records import ClusterVersion
from costage.model.state import ClusterState
from costage.model.versions import LATEST_VERSION, RELEASE, find_required_version
from costage.protocol.api.admin_api import SetClusterVersion


def set_cluster_version(context: BrokerContext, now: float, identity: Identity, request: SetClusterVersion) -> int:
    identity.require_admin()
    if request.version > LATEST_VERSION:
        raise ConflictError(f"the active broker runs {RELEASE}, which lacks cluster version {request.version}")
    if request.version > context.state.cluster_version:
        context.apply(ClusterVersion(version=request.version))
    return context.state.cluster_version


def check_request_version(state: ClusterState, request: object) -> None:
    if (version := find_required_version(request, state.cluster_version)) > state.cluster_version:
        raise ConflictError(
            f"this {type(request).__name__} needs cluster version {version}, but the cluster has "
            f"{state.cluster_version} until an operator runs `costage admin upgrade`"
        )
