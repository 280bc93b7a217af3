"""Other programs: the `saltpan` command as an operator types it, and a user's processes."""

import json
import os
import subprocess
import sys
from typing import Any

from saltpan_site_day.plan import COMMAND, FIRST_UID, DayFailed


def run(*words: object, **options: Any) -> str:
    """The output of a command that must succeed."""
    command = list(map(str, words))
    ended = subprocess.run(command, capture_output=True, text=True, **options)
    if ended.returncode:
        raise DayFailed(f"`{' '.join(command)}` failed: {last_line(ended.stderr)}")
    return str(ended.stdout)


def last_line(text: str) -> str:
    """Where a program says why it failed."""
    return text.strip().rpartition("\n")[2][:1000]


def status() -> dict[str, Any]:
    """What `saltpan status --json` prints. It lists no nodes if none answers."""
    printed = subprocess.run([COMMAND, "status", "--json"], capture_output=True).stdout
    return json.loads(printed) if printed else {"nodes": []}


def in_service(found: dict[str, Any]) -> list[int]:
    """The nodes of a status on which a scheduler would start jobs."""
    nodes = found["nodes"]
    return [
        each["id"] for each in nodes if each["state"] == "up" and not each.get("directory_only")
    ]


def as_user(user: int, own_uid: bool, **variables: str) -> dict[str, Any]:
    """The arguments of `Popen` for a user's process, with this one's packages."""
    environment = {
        **{name: value for name, value in os.environ.items() if not name.startswith("SLURM_")},
        "PYTHONPATH": os.pathsep.join(path for path in sys.path if path.endswith("-packages")),
        "OPENBLAS_NUM_THREADS": "1",
        **variables,
    }
    uid = FIRST_UID + user
    identity = {"user": uid, "group": uid, "extra_groups": []} if own_uid else {}
    return {"env": environment, **identity}
