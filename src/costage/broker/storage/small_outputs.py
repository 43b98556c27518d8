"""Checks the replicas that an agent has written for an inline commit.

UploadExpiredError makes the client reserve an upload, which waits for servers and evicts for space.
"""

from costage.broker.context import BrokerContext
from costage.broker.storage.durability import get_output_allowance
from costage.model.errors import UploadExpiredError
from costage.model.placement import OUTPUT_SITE_COUNT
from costage.model.records import PROVISIONAL_GENERATION_BASE, Replica, ReplicaState
from costage.protocol.api.upload_api import MAX_BATCH_SIZE, CommitUpload
from costage.protocol.auth.write_receipts import verify_receipt


def list_full_sites(context: BrokerContext) -> tuple[str, ...]:
    """Return the sites at which agents must not write small outputs."""
    sites = (site.name for site in context.config.sites)
    return tuple(site for site in sites if get_output_allowance(context, site) < MAX_BATCH_SIZE)


def derive_replicas(
    context: BrokerContext, content_key: bytes, now: float, user: str, commit: CommitUpload, file_id: int
) -> list[Replica]:
    """Return the sealed replicas, if the receipt shows them whole in the present layouts on servers that are up."""
    path, size, receipt = commit.spec.path, commit.spec.size, commit.write_receipt
    if receipt is None:
        raise UploadExpiredError(f"{path}: the agent has not written the output at {OUTPUT_SITE_COUNT} sites")
    verify_receipt(content_key, user, size, receipt)
    content_id, generation = receipt.content_id, receipt.generation
    if now >= generation - PROVISIONAL_GENERATION_BASE:
        raise UploadExpiredError(f"{path}: the commit has missed its deadline, so its pieces may have been deleted")
    if context.state.is_generation_under_recovery(generation):
        raise UploadExpiredError(f"{path}: the output was written before the control state was restored")
    replicas = []
    for layout_id, stored_pieces in receipt.pieces.items():
        layout = context.state.layouts.get(layout_id)
        if layout is None or not any(each is layout for each in context.servers.list_active_layouts(layout.site)):
            raise UploadExpiredError(f"{path}: layout {layout_id} no longer takes replicas")
        pieces, down_names = layout.map_pieces(content_id, size), context.servers.unavailable
        missing_names = {name for name in pieces if name in down_names or stored_pieces.get(name) != pieces[name]}
        if not layout.is_readable(content_id, size, missing_names):
            raise UploadExpiredError(f"{path}: the replica at {layout.site} is no longer valid")
        fields = file_id, layout.site, ReplicaState.SEALED, generation, layout_id, size, content_id
        replicas.append(Replica(*fields, is_durable=True))
    assert len({replica.site for replica in replicas}) == OUTPUT_SITE_COUNT, receipt
    return replicas


def check_space(context: BrokerContext, replicas: list[Replica]) -> None:
    for layout_id in {replica.layout_id for replica in replicas}:
        layout, members = context.state.layouts[layout_id], [each for each in replicas if each.layout_id == layout_id]
        size = sum(replica.size for replica in replicas if replica.site == layout.site)
        if size > get_output_allowance(context, layout.site) or not context.space.has_space(
            layout, members, for_output=True
        ):
            raise UploadExpiredError(f"{layout.site} has no space for {size} further bytes of outputs")
