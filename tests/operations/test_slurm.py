"""Runs tests/slurm in namespaces of its own, so that no daemon is reached from outside or left."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

# Slurm resolves no name on a machine whose only address is the loopback's.
NETWORK = 'ip link set lo up && ip address add 10.0.0.1/32 dev lo && "$@"'


@pytest.mark.skipif(not os.path.exists("/usr/sbin/slurmctld"), reason="needs Slurm")
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run slurmd")
@pytest.mark.parametrize(
    "file", [f"{it}scenarios.py" for it in ("", "team_", "mpi_", "memory_", "settings_")]
)
def test_the_slurm_files_work_under_a_real_slurm(file):
    scenarios = Path(__file__).parents[1] / "slurm" / file
    namespaces = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
    command = [sys.executable, "-m", "pytest", "-xq", "-p", "no:cacheprovider", scenarios]
    assert subprocess.run([*namespaces, "sh", "-c", NETWORK, "-", *command]).returncode == 0


# The operator's command takes effect while the hook waits for its own call of `saltpan drain`.
_TOOLS = {
    "squeue": "true",
    "scontrol": 'if [ "$1" = show ]; then cat facts; else echo "$@" >>updates; fi',
    "saltpan": """if [ "$1" = ping ]; then echo node 3 answers; exit; fi
cp later facts; echo node 3 can be switched off""",
}
_DRAINED = " State=IDLE+DRAIN\n Comment="


@pytest.mark.parametrize(
    ("facts", "later", "written"),
    [
        (f"{_DRAINED}old", f"{_DRAINED}old", ["old saltpan: node 3 can be switched off"]),
        (f"{_DRAINED}old", f"{_DRAINED}new", []),
        (f"{_DRAINED}old", " State=IDLE\n Comment=new", []),
        (*[f"{_DRAINED}saltpan: node 3 can be switched off"] * 2, []),
        (*[" State=IDLE\n Comment=old saltpan: KEEP ON"] * 2, ["old"]),
        (" State=IDLE\n Comment=old saltpan: KEEP ON", " State=IDLE\n Comment=new", []),
    ],
)
def test_the_hook_never_writes_an_outdated_comment_back(tmp_path, facts, later, written):
    updates = _run_hook(tmp_path, _TOOLS, facts, later)
    assert updates == [f"update NodeName=m3 Comment={each}" for each in written]


_SILENT = "saltpan: its node does not answer"
_BAD_FAN = " State=IDLE+DRAIN\n Reason=bad fan [root@now]"


@pytest.mark.parametrize(
    ("status", "facts", "later", "written"),
    [
        (1, " State=IDLE", " State=IDLE", [f"State=DRAIN Reason={_SILENT}"]),
        (1, " State=IDLE", _BAD_FAN, []),
        (0, *[_BAD_FAN.replace("bad fan", _SILENT)] * 2, ["State=RESUME"]),
        (
            0,
            _BAD_FAN.replace("bad fan", _SILENT),
            _BAD_FAN.replace("IDLE", "MIXED"),
            ["Comment=saltpan: KEEP ON: node 3"],
        ),
    ],
)
def test_the_hook_keeps_a_drain_that_is_ordered_during_its_ping(
    tmp_path, status, facts, later, written
):
    tools = _TOOLS | {"saltpan": f"cp later facts; echo node 3; exit {status}"}
    updates = _run_hook(tmp_path, tools, facts, later)
    assert updates == [f"update NodeName=m3 {each}" for each in written]


@pytest.mark.parametrize(
    ("state", "option"),
    [
        ("IDLE+DRAIN", "--no-wait"),
        ("ALLOCATED+DRAIN", "--prepare"),
        ("IDLE+COMPLETING+DRAIN", "--prepare"),
        ("MIXED", None),
        ("DOWN+DRAIN", None),
    ],
)
def test_the_hook_prepares_a_drain_at_once_and_completes_it_when_the_machine_is_idle(
    tmp_path: Path, state: str, option: str | None
) -> None:
    facts = f" State={state}\n Reason=see /IDLE DRAIN [root@now]"
    updates = _run_hook(tmp_path, _TOOLS | {"saltpan": 'echo node 3 "$2"'}, facts, facts)
    assert updates == [f"update NodeName=m3 Comment=saltpan: KEEP ON: node 3 {option}"] * bool(
        option
    )


@pytest.mark.parametrize("squeue", ["echo 17", "exit 1"], ids=["a job", "no answer"])
def test_the_hook_completes_no_drain_unless_slurm_lists_no_job(tmp_path: Path, squeue: str) -> None:
    tools = _TOOLS | {"saltpan": 'echo node 3 "$2"', "squeue": squeue}
    [update] = _run_hook(tmp_path, tools, _BAD_FAN, _BAD_FAN)
    assert update.endswith("--prepare")


def _run_hook(tmp_path, tools, facts, later) -> list[str]:
    for name, text in (tools | {"facts": facts, "later": later, "updates": ""}).items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{text}" if name in tools else text)
        (tmp_path / name).chmod(0o755)
    env = {"PATH": str(tmp_path), "SLURMD_NODENAME": "m3", "SALTPAN_DRAINS": "drains"}
    hook = Path(__file__).parents[2] / "deploy/slurm/drain-hook"
    subprocess.run([hook], cwd=tmp_path, env=env, check=True, timeout=60)
    return (tmp_path / "updates").read_text().splitlines()
