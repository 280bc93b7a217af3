"""Jobs that end for a fault of the pool, where they should carry on."""

import os
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pytest

from history.network import isolating_command
from jobs import cut_links
from jobs.launching import python
from standins import wait_until

READING = """
    u = pool.create("u", (team.size, 20, 1 << 17), "f8")
    for step in team.once():
        with step.transaction(u.write(team.rank)) as (y,):
            y[:] = np.random.default_rng(team.rank).random(y.shape)
    other = (team.rank + 1) % team.size
    for step in team.steps(1):
        Path(f"reached{team.rank}").touch()
        wait_for("go")
        assert (u[other] == np.random.default_rng(other).random(u.shape[1:])).all()
"""
SPILLING = """
    for step in team.steps(2):
        if step.number:
            temporary = np.random.default_rng(1).random(40 << 20)
            Path(f"reached{team.rank}").touch()
            wait_for("go")
            assert abs(temporary.mean() - 0.5) < 0.001
            del temporary
"""


@pytest.mark.waits
@pytest.mark.parametrize(
    "fault",
    [
        pytest.param("links", marks=pytest.mark.open_bug("APP7", shows="often")),
        pytest.param("disk", marks=pytest.mark.open_bug("APP10", shows="often")),
    ],
)
def test_a_job_leaves_a_node_whose_reads_fail(public_dir, fault):
    if not (isolating := isolating_command()):
        pytest.skip("needs network namespaces and nftables")
    command = [*isolating, sys.executable, "-m", "jobs.test_missed_restarts", fault, public_dir]
    assert subprocess.run(command, cwd=Path(__file__).parents[1]).returncode == 0


def _cut_off_from_holders(dir: Path) -> None:
    with cut_links.running(dir, 10) as cluster:
        nodes = sorted(cluster.status(0)["nodes"], key=lambda it: (it["leader"], it["voter"]))
        ids = [it["id"] for it in nodes]
        with cut_links.launched(cluster, 7, ids[:3], READING) as launchers:
            wait_until((dir / "reached2").exists, "the step", 120)
            cut_links.cut(cluster, ids[2], ids[3:7])
            (dir / "go").touch()
            assert all(launcher.wait(120) == 0 for launcher in launchers)


def _garble_spilled_memory(dir: Path) -> None:
    capped = ["env", "SALTPAN_HEAP=64MiB", *python(SPILLING)]  # These nodes have no cgroup.
    with (
        mock.patch.object(cut_links, "python", return_value=capped),
        cut_links.running(dir, 6) as cluster,
        cut_links.launched(cluster, 7, [4, 5], SPILLING) as launchers,
    ):
        wait_until((dir / "reached1").exists, "the step", 120)
        cluster.turn(5, "garbles_reads", 5)
        (dir / "go").touch()
        assert all(launcher.wait(120) == 0 for launcher in launchers)


if __name__ == "__main__":
    os.chdir(sys.argv[2])
    {"links": _cut_off_from_holders, "disk": _garble_spilled_memory}[sys.argv[1]](Path.cwd())
