"""One request to HTCondor: `python htcondor_client.py ACTION`, with its arguments as JSON on standard input.

It is a process of its own because the bindings hold the GIL while they wait, and submit as the process's account.
"""

import contextlib
import json
import os
import sys
import tempfile
from pathlib import Path
from typing import Any

SCRIPT_NAME = "pilot.sh"
REMOVAL_REASON = "the costage agent has ended this pilot"
INVALID_REQUEST = "the request is invalid"
_LIMIT_NAMES = {-2: "MAX_JOBS_SUBMITTED", -3: "MAX_JOBS_PER_OWNER", -4: "MAX_JOBS_PER_SUBMISSION"}


def submit_jobs(htcondor: Any, account: dict[str, Any], count: int, description: dict[str, str], script: str) -> int:
    if not account["user_id"]:
        sys.exit(f"{INVALID_REQUEST}: HTCondor runs no job as root")
    if account["user_id"] != os.geteuid():
        os.setgroups(account["extra_group_ids"])
        os.setgid(account["group_id"])
        os.setuid(account["user_id"])
    with tempfile.TemporaryDirectory(prefix="costage-submit-") as directory:
        Path(directory, SCRIPT_NAME).write_text(script)
        schedd = htcondor.Schedd()
        try:
            result = schedd.submit(htcondor.Submit(description | {"initialdir": directory}), count=count, spool=True)
        except (ValueError, htcondor.HTCondorException) as error:
            sys.exit(_explain_refusal(error))
        schedd.spool(result)
    return int(result.cluster())


def _explain_refusal(error: Exception) -> str:
    if isinstance(error, ValueError) or "errmsg=Submit:" in str(error):
        return f"{INVALID_REQUEST}: {error}"
    limit = next((name for code, name in _LIMIT_NAMES.items() if f"Schedd says {code}" in str(error)), None)
    return f"the queue is at its limit {limit}" if limit else str(error)


def query_jobs(htcondor: Any, names: list[str], attributes: list[str]) -> list[dict[str, Any]]:
    constraint = f"member(JobBatchName, {{{', '.join(map(json.dumps, names))}}})"
    return _convert_ads(htcondor.Schedd().query(constraint, attributes), attributes)


def remove_jobs(htcondor: Any, batch_ids: list[str]) -> None:
    htcondor.Schedd().act(htcondor.JobAction.Remove, batch_ids, REMOVAL_REASON)


def purge_jobs(htcondor: Any, batch_ids: list[str]) -> None:
    """Take ended jobs out of the queue, where they count against its limits."""
    schedd = htcondor.Schedd()
    with contextlib.suppress(htcondor.HTCondorException):  # All of them may have been removed.
        schedd.act(htcondor.JobAction.Remove, batch_ids, REMOVAL_REASON)
    schedd.act(htcondor.JobAction.RemoveX, batch_ids, REMOVAL_REASON)


def query_slots(htcondor: Any, constraint: str, attributes: list[str]) -> list[dict[str, Any]]:
    htcondor.Schedd().query("false", ["ProcId"], limit=1)  # No slot is usable without the scheduler.
    constraint = f'DynamicSlot =!= true && Draining =!= true && State != "Owner" && ({constraint})'
    return _convert_ads(htcondor.Collector().query(htcondor.AdType.Startd, constraint, attributes), attributes)


def _convert_ads(ads: list[Any], attributes: list[str]) -> list[dict[str, Any]]:
    """Omit what is undefined."""
    return [{name: value for name in attributes if type(value := ad.get(name)) in (int, float, str)} for ad in ads]


def main() -> None:
    import htcondor2  # The agent imports this module for its constants only.

    actions: dict[str, Any] = {
        "submit": submit_jobs,
        "query": query_jobs,
        "remove": remove_jobs,
        "purge": purge_jobs,
        "status": query_slots,
    }
    try:
        json.dump(actions[sys.argv[1]](htcondor2, **json.load(sys.stdin)), sys.stdout)
    except htcondor2.HTCondorException as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
