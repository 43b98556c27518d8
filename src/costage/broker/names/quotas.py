"""Users' limits and their use."""

import math
from collections import Counter

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.broker.jobs.pin_quotas import get_pin_quota, sum_pinned_size
from costage.broker.jobs.reasons import WaitCause, WaitReason
from costage.broker.storage.durability import get_output_allowance
from costage.broker.storage.space import compute_data_capacity
from costage.model.identity import Identity
from costage.model.jobs import Job
from costage.model.paths import OUTPUT_ROOT, get_top_directory
from costage.model.placement import OUTPUT_SITE_COUNT
from costage.model.records import ExpiryNotice
from costage.model.striping.geometry import BLOCK_OVERHEAD
from costage.model.units import format_size
from costage.protocol.api.user_api import GetQuota, Quota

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


def _sum_free_output_sizes(context: BrokerContext) -> int:
    """Return the further output bytes that fit if the outputs spread over all sites."""
    sizes = [max(get_output_allowance(context, site.name, with_lost_servers=True), 0) for site in context.config.sites]
    return min(sum(sizes) // OUTPUT_SITE_COUNT, sum(sizes) - max(sizes))


def _get_default_headroom(context: BrokerContext, user: str, free_size: int) -> float:
    """Return the part of `free_size` that `user` may save without a set quota."""
    if context.get_user_policy(user).output_quota is not None:
        return math.inf
    used_size = context.namespace.get_output_size(user) + BLOCK_OVERHEAD * context.namespace.count_outputs(user)
    return max(MAX_AVAILABLE_FRACTION * (used_size + free_size) - used_size, 0)


def get_present_quota(context: BrokerContext, user: str, uploading_size: int = 0) -> int | None:
    """Return the quota for new uploads. A default one shrinks as the output space fills.

    `uploading_size` has its space already.
    """
    free_size = _sum_free_output_sizes(context) - context.output_reservations.sum_other_reservations(user)
    quota, headroom = get_output_quota(context, user), _get_default_headroom(context, user, free_size + uploading_size)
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


def find_output_shortage(context: BrokerContext, job: Job, reserved_sizes: Counter[str]) -> WaitReason | None:
    """Return why the outputs of a queued job do not fit beside the saved ones and `reserved_sizes`, by user."""
    user, size = job.user, context.output_reservations.get_unused_size(job) or int(bool(job.spec.all_output_globs))
    if not size or (quota := get_output_quota(context, user)) is None:
        return None
    own_size, total_size, free_size = reserved_sizes[user], reserved_sizes.total(), _sum_free_output_sizes(context)
    headroom = _get_default_headroom(context, user, free_size - total_size + own_size)
    limits = [
        (f"the output quota of {user}", quota - context.namespace.get_output_size(user) - own_size, own_size),
        ("the space for outputs at two sites", min(get_free_output_size(context), free_size - total_size), total_size),
        (f"the default output quota of {user}", headroom - own_size, total_size),
    ]
    if context.servers.draining and (undrained := compute_undrained_output_size(context)) < get_free_output_size(
        context
    ):
        limits.append(("the space for outputs without the draining servers", undrained - total_size, total_size))
    for subject, available_size, reserved_size in limits:
        if size > available_size:
            text = f"its outputs need {format_size(size) if size > 1 else 'space'}, "
            text += f"but {format_size(max(available_size, 0))} is left of {subject}"
            text += f" while other jobs reserve {format_size(reserved_size)}" if reserved_size else ""
            return WaitReason(WaitCause.OUTPUT_SPACE, f"{text}: see `costage quota`")
    return None


def list_expiry_notices(context: BrokerContext, identity: Identity) -> tuple[ExpiryNotice, ...]:
    """Return those for the caller's own and its groups' directories; for an administrator, all."""
    notices = context.state.expiry_notices
    own_paths = f"{OUTPUT_ROOT}/{identity.user}", *(identity.group_directories or ())
    paths = notices.keys() if identity.is_admin else notices.keys() & map(get_top_directory, own_paths)
    return tuple(
        notice if identity.can_stat(notice.oldest_path) else replace(notice, oldest_path="a file that you cannot list")
        for notice in map(notices.__getitem__, sorted(paths))
    )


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
        pin_size=sum_pinned_size(context, identity.user),
        pin_quota=get_pin_quota(context, identity.user),
        output_lifetime=context.config.output_lifetime or None,
        expiry_notices=list_expiry_notices(context, identity),
    )
