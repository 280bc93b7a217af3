"""What a dataset's writer is told when its node is lost, or when it waits for another writer."""

import contextlib
import signal
import threading
import time
from collections.abc import Callable

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan._revision import Revision
from saltpan.housekeeping import restore_snapshot, truncate
from saltpan.transfer import import_files
from saltpan.xarray import write_dataset
from standins import StandIns


def day(number: int, **attrs: str) -> xr.Dataset:
    values = np.full((1, 4), number, "f8")
    return xr.Dataset({"sst": (("time", "x"), values)}, {"time": [number]}, attrs)


def days_in(pool: saltpan.Pool) -> list[int]:
    return pool.open("run/time")[:].tolist()


def bystander(stand_ins: StandIns) -> int:
    """A node without a vote."""
    return stand_ins.counters("voter").index(False)


def lose_contact_during(stand_ins: StandIns, node: int, call: Callable[[], object]) -> object:
    """The node dies after it has sent the call's commit, and before that is answered."""
    voters = [n for n, votes in enumerate(stand_ins.counters("voter")) if votes]
    followers = [n for n in voters if n != stand_ins.leader()][:3]
    stand_ins.signal(signal.SIGSTOP, *followers)

    def strike() -> None:
        stand_ins.kill(node)
        stand_ins.signal(signal.SIGCONT, *followers)

    (timer := threading.Timer(0.25, strike)).start()
    try:
        return call()
    finally:
        timer.join()


@pytest.mark.parametrize("job", ["write_dataset", "import_files", "restore_snapshot", "control"])
def test_outcome_says_committed_only_if_the_call_did_its_work(
    job, start_pool, monkeypatch, tmp_path
):
    """These calls let out the `OutcomeUnknown` of a hidden step, such as making their stage.

    `outcome` then says "committed", though the day was never appended. The control is one change.
    """
    stand_ins = start_pool(6)
    node = bystander(stand_ins)
    pool, other = stand_ins.connect(node), stand_ins.connect(stand_ins.leader())
    write_dataset(day(0), "run", pool=pool)
    day(1).to_netcdf(tmp_path / "day.nc")
    if job == "control":
        pool.create("longer", 2, "i8")[:] = [0, 1]
    if job == "restore_snapshot":
        write_dataset(day(1), "run", append_dim="time", pool=pool)
        pool.create_snapshot("two-days", "run")
        truncate(pool, "run", 1, along="time")

    # The node dies during the first thing that the call asks the directory to change.
    connection, struck = pool._connection(), []

    class Striking:
        def __getattr__(self, name):
            call = getattr(connection, name)
            if struck or name not in ("create", "create_group", "change"):
                return call
            struck.append(name)
            return lambda *args: lose_contact_during(stand_ins, node, lambda: call(*args))

    if job != "control":
        monkeypatch.setattr(pool, "_connection", Striking)
    more = day(1).chunk()  # Its rows are staged, which is a hidden step.
    calls = {
        "write_dataset": lambda: write_dataset(more, "run", append_dim="time", pool=pool),
        "import_files": lambda: import_files(
            pool, [tmp_path / "day.nc"], "run", along="time", append=True
        ),
        "restore_snapshot": lambda: restore_snapshot(pool, "two-days"),
        "control": lambda: lose_contact_during(
            stand_ins, node, lambda: pool.rename({"longer": "run/time", "run/time": "longer"})
        ),
    }
    try:
        calls[job]()
        is_told_done = True
    except saltpan.OutcomeUnknown as error:
        is_told_done = other.outcome(error.id) == "committed"
    except (saltpan.Unavailable, saltpan.Refused):
        is_told_done = False
    assert struck or job == "control"
    assert days_in(other) == ([0, 1] if is_told_done else [0])


@pytest.mark.parametrize("extra", ["a new history attribute", "a new variable", "nothing"])
def test_an_append_that_raises_unavailable_has_changed_nothing(extra, start_pool, monkeypatch):
    """`write_dataset` commits the rows, and only then stores attributes and new variables.

    If its node dies in between it raises `Unavailable`, "Nothing changed. Try again", and the day
    is there twice."""
    stand_ins = start_pool(5)
    pool, other = stand_ins.connect(1), stand_ins.connect(2)
    write_dataset(day(0, history="made on Monday"), "run", pool=pool)
    new = day(1, history=f"made on {'Tuesday' if 'history' in extra else 'Monday'}")
    if "variable" in extra:
        new["depth"] = "x", np.arange(4.0)

    killed = []

    def dying(method):
        def call(self, *args, **options):
            if getattr(self, "_pool", self) is pool and len(days_in(other)) > 1:
                monkeypatch.undo()
                stand_ins.kill(1)
                killed.append(1)
            return method(self, *args, **options)

        return call

    for owner, name in ((saltpan.Pool, "_connection"), (saltpan.Transaction, "_abandon")):
        monkeypatch.setattr(owner, name, dying(getattr(owner, name)))
    try:
        write_dataset(new, "run", append_dim="time", pool=pool)
    except (saltpan.Unavailable, saltpan.Refused):
        write_dataset(new, "run", append_dim="time", pool=other)  # As the guide says.
    assert killed
    assert days_in(other) == [0, 1]


@pytest.mark.parametrize("dims", [("x", "time"), ("time", "x")], ids=["rewriting", "control"])
def test_a_write_that_waited_for_an_append_is_kept_or_turned_down(
    dims, stand_ins, pool, monkeypatch
):
    """A rewriting append frees its lock before it deletes the array that it has replaced.

    A writer that was waiting then commits to that array, and is told that its write is saved.
    """
    other, saved = stand_ins.connect(1), []
    write_dataset(day(0).transpose(*dims), "run", pool=pool)
    sst = other.open("run/sst")

    def correct() -> None:
        with contextlib.suppress(saltpan.NotFound, saltpan.Refused):
            with sst.update(np.s_[0, 0, ...]) as cell:
                cell[...] = 7
            saved.append(7)

    writer, commit = threading.Thread(target=correct), Revision.commit

    def late_commit(revision):
        edits = {kind for edit in revision._fields.get("edits", ()) for kind in edit}
        if "Rename" in edits:
            writer.start()
        if edits & {"Rename", "Delete"}:
            time.sleep(0.3)
        return commit(revision)

    monkeypatch.setattr(Revision, "commit", late_commit)
    write_dataset(day(1).transpose(*dims), "run", append_dim="time", pool=pool)
    monkeypatch.undo()
    writer.join() if writer.ident else correct()
    assert pool.open("run/sst")[0, 0] == (7 if saved else 0)
