"""Short runs of the history checker on eight real nodes. For long ones, see tests/README.md."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from history import faults, network
from standins import default_environment

_ROOT = os.environ.get("SALTPAN_TEST_DIR", "/var/tmp")
# Built with `--features saltpan-proto/planted`; `make test-planted` does so.
_PLANTED = os.environ.get("SALTPAN_PLANTED_COMMAND")
needs_network = pytest.mark.skipif(
    not network.isolating_command(), reason="needs network namespaces, iproute2 and nftables"
)


def run(kinds, *options, env=None):
    env = default_environment() | (env or {})
    with tempfile.TemporaryDirectory(prefix="saltpan-test-", dir=_ROOT) as dir:
        command = [sys.executable, "-m", "history", "run", dir, "--faults", ",".join(kinds)]
        done = subprocess.run([*command, *options], cwd=Path(__file__).parents[1], env=env)
        for errors in Path(dir).glob("records/*.err"):
            print(errors.read_text(), end="")
        summary = json.loads(Path(dir, "records", "summary.json").read_text())
    assert bool(done.returncode) == bool(summary["violations"])
    return summary


@pytest.mark.parametrize(
    "kinds",
    [
        pytest.param([*faults.OF_NODES, "kill-all", "three-down"], id="nodes"),
        pytest.param([*faults.OF_DISKS, "three-unreadable", "lost-files-then-two"], id="disks"),
        pytest.param(
            [*faults.OF_NETWORK, "split", "two-then-two"], id="network", marks=needs_network
        ),
    ],
)
def test_the_promises_hold_through_every_kind_of_fault(kinds):
    summary = run(kinds, "--workers", "1")
    assert summary["violations"] == {}
    # A run in which little happened proves little.
    assert summary["commits"] > 500
    assert summary["reads_checked"] > 1000
    assert summary["results"]["RangeLost"] > 0
    assert summary["catalog_changes"]["ok"] > 100
    assert summary["snapshot_reads"] > 100


def test_the_promises_hold_for_batches():
    summary = run([*faults.OF_NODES, "kill-all"], "--workers", "1", "--batches")
    assert summary["violations"] == {}
    assert summary["batches"] > 100


def test_the_promises_hold_for_walks_down_columns_and_large_tiles():
    summary = run(["kill", "pause", "wipe", "kill-all"], "--workers", "1", "--walker")
    assert summary["violations"] == {}
    assert summary["walker_transactions"] > 20


@pytest.mark.parametrize("layout", ["auto", "local"])
def test_the_promises_hold_while_all_nodes_write_slabs(layout):
    kinds = [*faults.OF_NODES, "kill-all", "three-down"]
    summary = run(kinds, "--workers", "1", "--slabs", "--layout", layout)
    assert summary["violations"] == {}
    assert summary["cache_read_bytes"] > 0 or layout == "auto"


def test_the_promises_hold_for_writes_that_cross():
    with tempfile.TemporaryDirectory(prefix="saltpan-test-", dir=_ROOT) as dir:
        command = [sys.executable, "-m", "history.crossing", "run", dir, "--seconds", "15"]
        command += ["--faults", "kill,pause,wipe,rollback"]
        subprocess.run(
            command, cwd=Path(__file__).parents[1], env=default_environment(), check=True
        )
        summary = json.loads(Path(dir, "records", "summary.json").read_text())
    assert min(summary["commits"], summary["reads"]) > 100


@needs_network
@pytest.mark.skipif(not _PLANTED, reason="run by `make test-planted`")
@pytest.mark.parametrize(
    ("bug", "kinds", "promises"),
    [
        ("NoFencing", ["pause", "isolate"], {"Serialized"}),
        ("StaleBegin", ["split", "lossy"], {"Visible"}),
        ("ZerosForLost", ["three-down"], {"Loud"}),
        ("EarlyCollection", ["clock"], {"Saved", "Unharmed"}),
    ],
)
def test_a_planted_bug_is_caught(bug, kinds, promises):
    # AckBeforeSync shows only when a disk loses its cache, as the simulation's disks do.
    env = {"SALTPAN_PLANTED": bug}
    summary = run(kinds, "--command", _PLANTED, "--seconds", "90", env=env)
    assert promises & set(summary["violations"])
