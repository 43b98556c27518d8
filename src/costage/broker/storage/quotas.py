"""Users' limits and their use."""

import math

from costage.broker.context import BrokerContext
from costage.broker.storage.durability import get_output_allowance
from costage.broker.storage.space import compute_data_capacity
from costage.model.identity import Identity
from costage.model.placement import OUTPUT_SITE_COUNT
from costage.model.striping.geometry import BLOCK_OVERHEAD
from costage.protocol.user_api import GetQuota, Quota

DEFAULT_QUOTA_FRACTION = 0.5
"""The part of the output space that one user may fill if no quota is set."""
MAX_AVAILABLE_FRACTION = 0.75
"""Of the output space that other users have left. The rest remains for further users."""


def get_output_quota(context: BrokerContext, user: str) -> int | None:
    """Return None only while fewer than two sites have servers."""
    if (quota := context.get_user_policy(user).output_quota) is not None:
        return quota
    sizes = sorted(context.space.get_data_capacity(site.name, with_lost_servers=True) for site in context.config.sites)
    return math.ceil(DEFAULT_QUOTA_FRACTION * context.config.output_fraction * sizes[-2:][0]) or None


def _get_default_headroom(context: BrokerContext, user: str, uploading_size: int = 0) -> float:
    """Return the further bytes that `user` may save without a set quota. `uploading_size` has its space already."""
    if context.get_user_policy(user).output_quota is not None:
        return math.inf
    sizes = [max(get_output_allowance(context, site.name, with_lost_servers=True), 0) for site in context.config.sites]
    free_size = min(sum(sizes) // OUTPUT_SITE_COUNT, sum(sizes) - max(sizes)) + uploading_size
    free_size -= context.output_reservations.sum_other_reservations(user)
    used_size = context.namespace.get_output_size(user) + BLOCK_OVERHEAD * context.namespace.count_outputs(user)
    return max(MAX_AVAILABLE_FRACTION * (used_size + free_size) - used_size, 0)


def get_present_quota(context: BrokerContext, user: str, uploading_size: int = 0) -> int | None:
    """Return the quota for new uploads and reservations. A default one shrinks as the output space fills."""
    quota, headroom = get_output_quota(context, user), _get_default_headroom(context, user, uploading_size)
    return quota and int(min(quota, context.namespace.get_output_size(user) + headroom))


def get_free_output_size(context: BrokerContext) -> int:
    """Return the further output bytes, of all users, that two sites may take."""
    sizes = sorted(get_output_allowance(context, site.name, with_lost_servers=True) for site in context.config.sites)
    return max(sizes[-2:][0], 0)


def compute_undrained_output_size(context: BrokerContext) -> int:
    """Return `get_free_output_size` for the time when all draining servers have stopped."""
    servers, sizes = [each for each in context.state.servers.values() if each.capacity and not each.is_draining], []
    for site in context.config.sites:
        capacity = compute_data_capacity([server for server in servers if server.site == site.name])
        sizes.append(int(capacity * context.config.output_fraction) - context.space.output_footprints[site.name])
    return max(sorted(sizes)[-2:][0], 0)


def get_quota(context: BrokerContext, now: float, identity: Identity, request: GetQuota) -> Quota:
    charges = (charge for charge in context.state.recall_charges.values() if charge.user == identity.user)
    return Quota(
        user=identity.user,
        output_size=context.namespace.get_output_size(identity.user),
        reserved_output_size=context.output_reservations.get_reserved_size(identity.user),
        output_quota=get_present_quota(context, identity.user),
        free_output_size=get_free_output_size(context),
        recall_size=sum(charge.size for charge in charges if charge.expires_at > now),
        recall_quota=context.get_user_policy(identity.user).recall_quota,
        recall_window=context.config.recall_window,
    )
