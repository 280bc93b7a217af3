"""Outside a step, a job may not touch what its unsaved steps hold, and may touch all else."""

import pickle
import textwrap

import pytest

import saltpan
from jobs.launching import launched, python

EVERY = pytest.mark.parametrize("every", [1, 10], ids=["control", "unsaved"])
REFUSED_CALLS = {
    "rename": 'pool.rename({"g/written": "current"}, "current")',
    "rename-over": 'pool.rename({"current": "g/written"}, "g/written")',
    "move-group": 'pool.move("g", "h")',
    "delete": 'pool.delete("g/written")',
    "delete-locked": 'pool.delete("locked")',
    "delete-group": 'pool.delete("g", recursive=True)',
    "replace-dataset": 'write_dataset(xarray.Dataset({"v": ("x", [1])}), "g", mode="w")',
    "read-only": "written.chmod(0o444)",
    "write-locked": "locked[0] = 5",
    "append-after-appends": "append(rows)",
    "append-under-whole": "append(written)",
    "write-last-row": "rows[-1] = 5",
    "read-appended-row": "rows[1]",
    "wait": "written.wait_for_change(since=start, timeout=0)",
}
ALLOWED_CALLS = """
    written.attrs["time"] = 1
    written.chmod(0o640)
    locked[3] = locked[0] + 1
    rows[0] = 5
    append(locked)
    pool.create("g/new", 1, "i8")
    pool.rename({"g/new": "current"}, "current")
    pool.delete("current")
"""


def make_call(stand_ins, every, call):
    """Rank 0 makes it, after rank 1 has written, only locked, and appended to three arrays."""
    code = f"""
        import xarray
        from saltpan.xarray import write_dataset
        written, locked, rows = map(pool.open, ["g/written", "locked", "rows"])
        with (before := written.read()):
            start = before.version
        def append(array):
            with array.append(1) as row:
                row[:] = 9
        for step in team.steps(2, save_every={every}):
            if (step.number, team.rank) == (0, 1):
                ranges = written.write(), locked.update(np.s_[:2]), rows.append(1)
                with step.transaction(*ranges) as views:
                    views[0][:] = views[2][:] = 2
            if (step.number, team.rank) == (1, 0):
                try:
                    with team.repeatable():
                        exec({textwrap.dedent(call)!r})
                except saltpan.NotRepeatable:
                    print("refused")
    """
    pool = stand_ins.connect()
    for name, length in ("g/written", 4), ("locked", 4), ("rows", 1), ("current", 4):
        pool.create(name, length, "i8")
    with launched(stand_ins, 2, python(code)) as job:
        return job.finish()


@pytest.mark.parametrize("call", REFUSED_CALLS.values(), ids=list(REFUSED_CALLS))
def test_a_call_that_would_differ_is_refused_and_the_job_goes_on(stand_ins, pool, call):
    """SIB2, STP7."""
    assert make_call(stand_ins, 10, call) == "refused"
    assert pool.open("g/written")[:].tolist() == [2] * 4
    assert pool.open("rows")[:].tolist() == [0, 2]


def test_other_calls_are_not_refused(stand_ins, pool):
    assert make_call(stand_ins, 10, ALLOWED_CALLS) == ""
    assert pool.open("locked")[:].tolist() == [0, 0, 0, 1, 9]
    assert pool.open("rows")[:].tolist() == [5, 2]


@EVERY
def test_a_snapshot_never_shows_the_last_save_in_place_of_later_steps(stand_ins, pool, every):
    """STP5. What the steps have not written is read as ever."""
    code = f"""
        import pickle, xarray
        u, kept = pool.open("run/u"), []
        for step in team.steps(4, save_every={every}):
            if step.number == 2:
                kept = [pool.snapshot("run"), xarray.open_dataset("run", engine="saltpan")]
            with step.transaction(u.update()) as (y,):
                y += 1
        snapshot, dataset = kept
        assert snapshot["run/grid"][0] == dataset["grid"][0] == 5
        for array in snapshot["run/u"], pickle.loads(pickle.dumps(snapshot["run/u"])), dataset["u"]:
            try:
                print(int(array[0]))
            except saltpan.NotRepeatable:
                print("refused")
    """
    pool.create("run/u", 10, "i8", dims=("x",))
    pool.create("run/grid", 10, "i8", dims=("x",))[:] = 5
    with launched(stand_ins, 1, python(code)) as job:
        assert job.finish().split() == ["2" if every == 1 else "refused"] * 3


@EVERY
def test_nor_does_a_batch_that_outlives_its_step(stand_ins, pool, every):
    code = f"""
        a = pool.create("a", 1, "i8")
        for step in team.steps(3, save_every={every}):
            if step.number == 1:
                batch = pool.batch().__enter__()
            with step.transaction(a.update()) as (y,):
                y += 1
        try:
            with pool.transaction(a.read(), batch=batch) as (x,):
                print(x[0])
        except saltpan.NotRepeatable:
            print("refused")
    """
    with launched(stand_ins, 1, python(code)) as job:
        assert job.finish() == ("1" if every == 1 else "refused")


def test_an_append_is_refused_at_its_begin_if_an_unsaved_step_has_named_its_rows(stand_ins, pool):
    code = """
        a = pool.create("a", 0, "i8")
        for step in team.steps(2, save_every=2):
            try:
                with step.transaction(a.append(1) if step.number else a.update(np.s_[0:])):
                    print("begun")
            except saltpan.NotRepeatable:
                print("refused")
    """
    with launched(stand_ins, 1, python(code)) as job:
        assert job.finish().split() == ["begun", "refused"]


@EVERY
def test_an_array_that_is_sent_to_another_program_does_not_show_it_the_last_save(
    stand_ins, pool, every, monkeypatch
):
    """K114. The test stands for a worker of a standing cluster, on a node that has no rank."""
    code = f"""
        import pickle
        team, a, other = saltpan.team(), pool.open("a"), pool.open("other")
        for step in team.steps(2, save_every={every}):
            if step.number == 1:
                print(pickle.dumps((a, other)).hex(), flush=True)
                input()
            with step.transaction(a.update()) as (y,):
                y += 1
    """
    monkeypatch.setenv("SALTPAN_POOL", str(stand_ins.dir))
    pool.create("a", 1, "i8"), pool.create("other", 1, "i8")
    job = stand_ins.start(1, code)
    a, other = pickle.loads(bytes.fromhex(job.hear()))
    assert other[0] == 0
    if every == 1:
        assert a[0] == 1
    else:
        with pytest.raises(saltpan.NotRepeatable, match="not saved yet"):
            a[0]
        assert pool.open("a")[0] == 0
    job.tell()
    job.finish()
    assert a[0] == 2


@pytest.mark.parametrize(
    ("ranks", "is_claimed"), [(2, "True"), (2, "team.rank == 0"), (3, "True"), (16, "True")]
)
def test_parts_that_wait_for_each_other_get_deadlock(stand_ins, pool, ranks, is_claimed):
    """K134. One rank gets it, and the others go on. Of 16 ranks, the first two share a node."""
    code = f"""
        a, cycle, deadlocks = pool.create("a", 3, "i8"), 3 if team.size == 3 else 2, 0
        for step in team.steps(3, save_every=10):
            if team.rank >= cycle and step.number == 1:
                team.barrier()
            elif team.rank < cycle and (step.number == 1 or step.number == 0 and {is_claimed}):
                with step.transaction(a.update(team.rank)):
                    if step.number == 1:
                        team.barrier()
                        try:
                            with step.transaction(a.update((team.rank + 1) % cycle), timeout=40):
                                pass
                        except saltpan.Deadlock:
                            deadlocks += 1
        assert team.allreduce(deadlocks) == 1
    """
    with launched(stand_ins, ranks, python(code)) as job:
        job.finish()


def test_a_job_adds_a_variable_beside_one_with_unsaved_writes(stand_ins, pool):
    """TRY10."""
    code = """
        import xarray
        from saltpan.xarray import write_dataset
        u = pool.open("ds/u")
        for step in team.steps(2, save_every=2):
            with step.transaction(u.update()) as (y,):
                y += 1
            with team.repeatable():
                write_dataset(xarray.Dataset({f"v{step.number}": ("x", y.copy())}), "ds", mode="a")
    """
    pool.create("ds/u", 8, "i8", dims=("x",))
    with launched(stand_ins, 1, python(code)) as job:
        job.finish()
    assert pool.open("ds/v1")[0] == 2


@pytest.mark.open_bug("TRY12", raises=AssertionError, cases=["no-launcher"])
@pytest.mark.parametrize("has_launcher", [True, False], ids=["launcher", "no-launcher"])
def test_a_ranks_background_child_does_not_read_the_last_save(
    stand_ins, pool, tmp_path, has_launcher
):
    """It reads once the shell that started it has exited."""
    (tmp_path / "child.py").write_text(
        "import os, sys, time, saltpan\n"
        "while not os.path.exists('go'): time.sleep(0.01)\n"
        "try: found = saltpan.connect().open('a')[0]\n"
        "except saltpan.NotRepeatable: found = 'refused'\n"
        "print(found, flush=True)\n"
    )
    code = f"""
        import subprocess, sys
        team, a = saltpan.team(), pool.create("a", 1, "i8")
        for step in team.steps(2, save_every=2):
            if step.number == 1:
                words = ["sh", "-c", sys.executable + " child.py &"]
                shell = subprocess.Popen(words, cwd={str(tmp_path)!r}, stdout=subprocess.PIPE)
                shell.wait()
                open({str(tmp_path / "go")!r}, "w").close()
                print(shell.stdout.read().decode())
            with step.transaction(a.update()) as (y,):
                y += 1
    """
    if has_launcher:
        with launched(stand_ins, 1, python(code)) as job:
            assert job.finish() == "refused"
    else:
        assert stand_ins.run(0, code) == "refused"


@pytest.mark.open_bug("TRY14", raises=AssertionError, shows="often")
@EVERY
def test_parts_that_take_their_locks_in_one_order_get_no_deadlock(stand_ins, pool, every):
    """Rank 1 declares both ranges, while rank 0 has opened the first and not yet the second."""
    code = f"""
        import time
        a = pool.open("a")
        for step in team.steps(4, save_every={every}):
            if team.rank == 0:
                with step.transaction(a.update(slice(0, 1))) as (x,):
                    x += 1
                    if step.number == 2:
                        team.barrier()
                        time.sleep(1)
                    with step.transaction(a.update(slice(1, 2))) as (y,):
                        y += 1
            elif step.number == 2:
                team.barrier()
                with step.transaction(a.update(slice(0, 1)), a.update(slice(1, 2))) as (x, y):
                    x += 1
                    y += 1
    """
    array = pool.create("a", 2, "i8")
    with launched(stand_ins, 2, python(code)) as job:
        job.finish()
    assert list(array[:]) == [5, 5]
