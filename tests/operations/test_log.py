"""`saltpan log` and `Array.history`, and what outlives a restart."""

import json
import os
import sys
import time

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.xarray import write_dataset
from standins import MIB, noise, wait_until

_JOB = """
import saltpan
team, pool = saltpan.team(), saltpan.connect()
u, v = pool.open("model/u"), pool.open("model/v")
for step in team.steps(3):
    with step.transaction(u.write(team.rank), v.write(team.rank)) as (x, y):
        x[:] = step.number + 1  # `y` stays zeros, which are written too.
"""


def log(stand_ins, name):
    return json.loads(stand_ins.command("log", name, "--json").stdout)


def test_each_commit_is_a_line_with_who_when_and_how_much(stand_ins, pool):
    array, started = pool.create("a", (10, 100), "f8"), int(time.time())
    assert array.history() == log(stand_ins, "a") == []
    with (first := array.write((slice(2, 5), slice(0, 50)))) as x:
        x[:] = 1
    with pool.snapshot("a") as before:
        with array.append(4) as rows:
            rows[:] = 2
        with pytest.raises(KeyError), array.write() as x:
            raise KeyError
        array.truncate(12)
        assert [it["version"] for it in before["a"].history()] == [first.committed_version]
    history = array.history()
    sizes = [("truncate", 1600), ("append", 3200), ("write", 1200)]
    assert [(it["kind"], it["bytes"]) for it in history] == sizes
    assert all(it["uid"] == os.geteuid() and it["job"] is None for it in history)
    assert all(started <= it["time"] <= time.time() for it in history)
    assert log(stand_ins, "a") == [it | {"arrays": ["a"]} for it in history]
    pool.rename({"a": "b"})
    assert pool.open("b").history() == history
    assert len(stand_ins.command("log", "b").stdout.splitlines()) == 4
    assert "no array" in stand_ins.command("log", "a", check=False).stderr


def test_a_step_of_many_ranks_and_arrays_is_one_line_with_its_job(stand_ins, pool):
    for name in "uv":
        pool.create(f"model/{name}", (6, 50_000), "f4")
    stand_ins.command("run", "--ranks", 6, "--name", "heat", "--", sys.executable, "-c", _JOB)
    lines = [(it["job"], it["bytes"], it["arrays"]) for it in log(stand_ins, "model")]
    assert lines == [("heat", 2_400_000, ["model/u", "model/v"])] * 3
    assert [it["bytes"] for it in pool.open("model/v").history()] == [1_200_000] * 3


def test_a_groups_log_goes_back_only_as_far_as_it_is_whole(stand_ins, pool):
    busy, quiet = (pool.create(f"g/{name}", (8,), "u1") for name in ("busy", "quiet"))
    for _ in range(2):
        with pool.transaction(busy.write(), quiet.write()) as (x, y):
            x[:] = y[:] = 1
    for n in range(99):
        busy[0] = n
    assert (len(busy.history()), len(quiet.history())) == (100, 2)
    assert [it["bytes"] for it in log(stand_ins, "g")] == [1] * 99 + [16]


def test_only_those_who_may_read_an_array_see_its_log(stand_ins, pool, second_user):
    pool.create_group("g", mode=0o755)
    pool.create("g/open", (8,), "u1", mode=0o666)
    pool.create("g/closed", (8,), "u1", mode=0o600)[:] = 1
    code = """
        os.environ["SLURM_JOB_ID"] = "4711"
        if os.fork():
            sys.exit(os.wait()[1] != 0)
        pool = saltpan.connect()
        pool.open("g/open")[:2] = 1
        print(len(pool.open("g/open").history()))
        try:
            pool.open("g/closed").history()
        except saltpan.PermissionDenied:
            print("denied")
    """
    assert stand_ins.run(1, code, uid=second_user).split() == ["1", "denied"]
    [line] = pool.open("g/open").history()
    assert (line["uid"], line["job"], line["bytes"]) == (second_user, "4711", 2)


def test_logs_and_job_records_outlive_a_stop_and_a_crash(start_pool, monkeypatch):
    stand_ins = start_pool(3)
    stand_ins.connect().create("a", (MIB,), "u1")[:] = noise(0, MIB)

    def report(name):
        return json.loads(stand_ins.command("job", name, "--json").stdout)

    def run(name):
        with monkeypatch.context() as patch:
            patch.setenv("SALTPAN_JOB", name)
            stand_ins.run(1, "pool.open('a')[:1000] = 1")
        wait_until(lambda: not report(name)["is_running"], "its node to see it end")
        return report(name)

    first, history = run("first"), log(stand_ins, "a")
    stand_ins.command("down")
    stand_ins.up()
    assert (report("first"), log(stand_ins, "a")) == (first, history)

    second, history = run("second"), log(stand_ins, "a")
    records = stand_ins.dir / "node-1" / "jobs"
    wait_until(lambda: b"second" in records.read_bytes(), "the record to be saved")
    assert records.stat().st_mode & 0o077 == 0
    stand_ins.kill(0, 1, 2)
    stand_ins.up()
    assert (report("first"), report("second")) == (first, second)
    assert [it["job"] for it in history] == ["second", "first", None]
    assert all(stand_ins.connect(n).open("a").history()[0]["job"] == "second" for n in range(3))
    assert log(stand_ins, "a") == history


def test_a_deleted_array_has_no_log(pool):
    array = pool.create("a", (8,), "u1")
    array[:] = 1
    pool.delete("a")
    with pytest.raises(saltpan.NotFound):
        array.history()
    assert pool.create("a", (8,), "u1").history() == []


def test_a_new_dataset_and_its_copy_are_one_line_each(stand_ins, pool):
    """SHA7."""
    data = xr.Dataset({"u": ("t", np.ones(3)), "v": ("t", np.arange(3))}, {"t": [1, 2, 3]})
    write_dataset(data, "d", pool=pool)
    pool.clone("d", "e")
    for name, kind in ("d", "write"), ("e", "copy"):
        [line] = log(stand_ins, name)
        names = [f"{name}/{it}" for it in "tuv"]
        assert (line["kind"], line["bytes"], line["arrays"]) == (kind, 72, names)
    pool.open("e/u")[0] = 2
    assert log(stand_ins, "e")[1:] == [line]
    assert log(stand_ins, "/") == log(stand_ins, "e") + log(stand_ins, "d"), "SHA8"


def test_an_append_that_rewrites_an_array_keeps_its_earlier_lines(stand_ins, pool):
    """SHA7."""

    def step(t):
        values = {"u": (("t", "x"), np.ones((1, 2))), "v": (("x", "t"), np.ones((2, 1)))}
        return xr.Dataset(values, {"t": [t]})

    write_dataset(step(1), "d", pool=pool)
    pool.open("d/u")[0, 0] = 2
    before = log(stand_ins, "d")
    write_dataset(step(2), "d", append_dim="t", pool=pool)
    newest, *earlier = log(stand_ins, "d")
    assert earlier == before
    assert newest["arrays"] == ["d/t", "d/u", "d/v"]
