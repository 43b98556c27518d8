"""Saves again, as their owners, the outputs that `Salvage` finds."""

import asyncio
import contextlib
import posixpath
import tempfile
from pathlib import Path

import click

from costage.cli._output import format_count
from costage.cli.admin._options import open_admin_session
from costage.client.session import Session
from costage.client.write.upload import Uploader
from costage.model.config import ProcessConfig, load_config
from costage.model.errors import CostageError, PathExistsError, UnavailableError, UsageError
from costage.model.identity import Identity
from costage.model.paths import OUTPUT_ROOT, normalize_path
from costage.model.records import UploadManifest
from costage.protocol.api.admin_api import FinishSalvage
from costage.protocol.auth.capabilities import load_cluster_keys
from costage.protocol.auth.tokens import TokenIssuer
from costage.store.log.follower import StateFollower
from costage.store.log_archive.client import connect_block_servers
from costage.store.salvage import FoundFile, Salvage

_STATE_TIMEOUT = 3600.0
"""The command indexes the whole catalog."""
_SAVE_TIMEOUT = 60.0
_TOKEN_LIFETIME = 86400.0
_MAX_LOST_COUNT = 10_000
"""In one request."""


def get_recovered_path(content_id: int, manifest: UploadManifest) -> str:
    """Several versions may have had one path, so the name starts with the content id."""
    root, (directory, name) = f"{OUTPUT_ROOT}/{manifest.owner}", posixpath.split(manifest.path)
    name = f"{content_id:016x}-{name.encode()[:200].decode(errors='ignore')}"
    with contextlib.suppress(UsageError):
        return normalize_path(f"{root}/recovered/{(directory + '/').removeprefix(root + '/')}{name}")
    return f"{root}/recovered/{name}"


async def _save_output(salvage: Salvage, found: FoundFile, session: Session) -> str:
    assert found.manifest
    path = found.output.path if found.output else get_recovered_path(found.content_id, found.manifest)
    uploader = Uploader(session, path, overwrite=bool(found.output), timeout=_SAVE_TIMEOUT)
    if found.output:  # Its owner may replace, rename or remove it meanwhile.
        uploader.expected_content_id, uploader.discards_unread_bytes = found.output.content_id, True
    # The pieces do not show whether their save was ever committed.
    is_complete = bool(found.output and found.output.is_complete)
    with tempfile.TemporaryFile(prefix="costage-") as spool:
        await salvage.read_output(found, spool)
        spool.flush()
        with contextlib.suppress(PathExistsError) if not found.output else contextlib.nullcontext():
            await asyncio.to_thread(uploader.save_file, spool.fileno(), is_complete=is_complete)
    await salvage.delete_pieces(found)
    return path


async def salvage_outputs(config_path: Path, *, may_discard: bool) -> None:
    config = load_config(config_path)
    issuer, content_key = TokenIssuer(config.security_directory), load_cluster_keys(config.security_directory)[0]
    with tempfile.TemporaryDirectory(prefix="costage-") as directory, connect_block_servers(config, "") as pool:
        async with StateFollower(config, ProcessConfig("salvage", "", "", directory)) as follower:
            await follower.synchronize(_STATE_TIMEOUT)
            if not (epochs := tuple(follower.state.recoveries)):
                return click.echo("The control state lacks no output.")
            salvage = Salvage(config, follower.state, follower.namespace, pool, content_key)
            await salvage.list_servers()
            lost_outputs = await salvage.list_lost_outputs()
            await salvage.delete_cached_pieces()
            files, failure_count, sessions = await salvage.list_whole_outputs(), 0, {}
            for found in files:
                assert found.manifest
                # An output that keeps its name may be in a group's directory.
                groups = (found.output.path.split("/")[2],) if found.output else ()
                if (owner := Identity(found.manifest.owner, groups=groups)) not in sessions:
                    sessions[owner] = Session(config_path, token=issuer.issue_token(owner, _TOKEN_LIFETIME))
                try:
                    click.echo(await _save_output(salvage, found, sessions[owner]))
                except (CostageError, OSError) as error:
                    click.echo(f"cannot save {found.manifest.path} ({found.content_id:016x}): {error}", err=True)
                    failure_count += 1
    session, lost_ids = open_admin_session(config_path), [output.file_id for output in lost_outputs]
    for start in range(0, len(lost_ids), _MAX_LOST_COUNT):
        await asyncio.to_thread(session.call, FinishSalvage((), tuple(lost_ids[start : start + _MAX_LOST_COUNT])))
    for output in lost_outputs:
        click.echo(f"no block server has data of {output.path}", err=True)
    if failure_count and not may_discard:
        failures = format_count(failure_count, "output")
        raise UnavailableError(f"could not save {failures}: repeat the command, or discard the pieces with --force")
    await asyncio.to_thread(session.call, FinishSalvage(epochs))
    return click.echo(f"Saved {format_count(len(files) - failure_count, 'output')}.")
