"""`doubts undo` leaves nothing of a change, and opens no snapshot."""

import shutil
import signal
from collections.abc import Callable

import pytest
import xarray as xr

import saltpan
from saltpan.xarray import write_dataset
from security.users import ALICE, CAROL, acting, seen, write_step
from standins import StandIns

Change = Callable[[], object]


def leave_in_doubt(start_pool, prepare: Callable[..., Change]) -> tuple[StandIns, Change]:
    """Rebuilds a pool on its leader, just after the change that `prepare` gives."""
    for _ in range(6):  # Now and then a later entry shows that the change was committed.
        stand_ins = start_pool(3)
        stand_ins.wait_for_health()
        pool = stand_ins.connect(leader := stand_ins.leader())
        change = prepare(stand_ins, pool)
        for name in ("one", "other"):
            pool.create(name, 1)
        change()
        stand_ins.signal(signal.SIGSTOP, leader)
        stand_ins.kill(0, 1, 2)
        for node in {0, 1, 2} - {leader}:
            shutil.rmtree(stand_ins.dir / f"node-{node}")
        stand_ins.command("rebuild-directory", "--yes")
        stand_ins.up()
        stand_ins.command("doubts", "accept", "--everyone")
        if '"gauges/level"' in stand_ins.command("doubts").stdout:
            return stand_ins, change
        stand_ins.command("down")
    raise RuntimeError("the change was never in doubt")


@pytest.mark.parametrize("decision", ["undo", "keep"])
def test_a_delayed_write_counts_as_made_only_if_it_was_kept(start_pool, decision: str) -> None:
    def prepare(_: StandIns, pool: saltpan.Pool) -> Change:
        write_dataset(xr.Dataset({"level": ("time", [1.0, 1.0])}), "gauges", pool=pool)
        part, region = xr.Dataset({"level": ("time", [2.0])}).chunk(), {"time": slice(1, 2)}
        write = write_dataset(part, "gauges", pool=pool, region=region, compute=False)
        return lambda: write.compute(scheduler="sync")

    stand_ins, compute = leave_in_doubt(start_pool, prepare)
    with pytest.raises(saltpan.InDoubt):
        compute()
    stand_ins.command("doubts", decision, "--all")
    level = stand_ins.connect().open("gauges/level")
    assert level[:].tolist() == [1, 1 if decision == "undo" else 2]
    if decision == "keep":
        level[1] = 3
        compute()
        assert level[:].tolist() == [1, 3]
    else:
        with pytest.raises(saltpan.NotFound, match="gauges/level"):  # As after a restore.
            compute()


@pytest.mark.parametrize("case", ["deletion", "control"])
def test_closing_an_array_after_an_undo_closes_its_snapshots(start_pool, second_user, case) -> None:
    def prepare(stand_ins: StandIns, pool: saltpan.Pool) -> Change:
        write_step(pool, "loads-the-modules", 0)
        with acting(stand_ins, ALICE) as alice:
            write_step(alice, "gauges", 7)
        pool.create_snapshot("nightly")
        if case == "deletion":
            return lambda: pool.delete("gauges/level")
        return lambda: pool.open("gauges/level").__setitem__(..., 1)

    stand_ins, _ = leave_in_doubt(start_pool, prepare)
    stand_ins.command("doubts", "undo", "--all")
    with acting(stand_ins, ALICE) as alice:
        assert seen(alice, "gauges/level", "nightly") == {7}
        alice.chmod("gauges/level", 0o600)
    with acting(stand_ins, CAROL) as carol:
        assert not seen(carol, "gauges/level", "nightly")


def test_a_rename_over_an_array_is_undone(start_pool, second_user) -> None:
    """OPS23, RBK5. Each is then its own array to `chmod` and `purge`."""

    def prepare(stand_ins: StandIns, pool: saltpan.Pool) -> Change:
        write_step(pool, "loads-the-modules", 0)
        with acting(stand_ins, ALICE) as alice:
            alice.create("gauges/draft", 3)[:] = 1
            alice.create("gauges/level", 3)[:] = 2
        pool.create_snapshot("nightly")
        return lambda: pool.rename({"gauges/draft": "gauges/level"}, ["gauges/level"])

    stand_ins, _ = leave_in_doubt(start_pool, prepare)
    (doubt,) = (it for it in stand_ins.connect().doubts() if "gauges/level" in it.names)
    stand_ins.command("doubts", "undo", doubt.id)
    stand_ins.command("doubts", "keep", "--all")
    with acting(stand_ins, ALICE) as alice:
        assert [seen(alice, f"gauges/{it}") for it in ("draft", "level")] == [{1}, {2}]
    for mode in (0o600, 0o644):
        with acting(stand_ins, ALICE) as alice:
            alice.chmod("gauges/draft", mode)
        with acting(stand_ins, CAROL) as carol:
            assert seen(carol, "gauges/draft", "nightly") == ({1} if mode == 0o644 else set())
            # It was replaced, and what came back is a copy.
            assert (seen(carol, "gauges/level"), seen(carol, "gauges/level", "nightly")) == (
                {2},
                set(),
            )
    with acting(stand_ins, ALICE) as alice:
        alice.purge("gauges/draft")
    left = stand_ins.connect().open_snapshot("nightly")
    assert "gauges/level" in left
    assert "gauges/draft" not in left
