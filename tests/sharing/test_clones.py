"""`saltpan cp` and `Pool.clone`: copies that share their sources' bytes."""

import threading

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan import housekeeping
from saltpan.housekeeping import _clone, _diff, _from_snapshot
from saltpan.xarray import write_dataset
from standins import noise, wait_until
from support import read_once_available

MIB = 1 << 20


def filled(pool, name, size=4 * MIB, **options):
    array = pool.create(name, size, "u1", **options)
    array[:] = noise(1, size)
    return array


def flash_bytes(stand_ins):
    return sum(node["flash_used_bytes"] for node in stand_ins.status()["nodes"])


def test_a_dataset_is_copied_with_all_that_describes_it(stand_ins, pool):
    data = xr.Dataset(
        {"temp": (("time", "x"), np.arange(6.0).reshape(2, 3), {"units": "K"}), "scalar": 4},
        coords={"time": [10, 20], "x": [1.0, 2.0, 3.0]},
        attrs={"title": "control"},
    )
    write_dataset(data, "ocean", pool=pool)
    pool.create("ocean/deep/empty", (0, 3), fill_value=7)
    pool.create_group("ocean/notes", attrs={"by": "a"})
    assert "to 'runs/warm'" in stand_ins.command("cp", "ocean/", "runs/warm").stdout
    stand_ins.command("diff", "ocean", "runs/warm")
    assert xr.open_dataset("runs/warm", engine="saltpan", pool=pool)[[*data]].identical(data)
    children = [pool.open_group(each).children for each in ("ocean", "runs/warm")]
    assert [name.replace("ocean", "runs/warm") for name in children[0]] == children[1]
    write_dataset(data.assign_coords(time=[30, 40]), "runs/warm", pool=pool, append_dim="time")
    assert [len(pool.open(f"{each}/temp")) for each in ("ocean", "runs/warm")] == [2, 4]
    assert "shared" in stand_ins.command("ls", "runs").stdout
    assert "ocean/again/temp" in pool.list(pool.clone("ocean", "ocean/again").name)


def test_a_clone_and_its_source_are_written_apart_and_it_outlives_that(pool):
    source, values = filled(pool, "source"), noise(1, 4 * MIB)
    clone = pool.clone("source", "clone")
    assert (clone.name, clone.shared_bytes, source.shared_bytes) == ("clone", 4 * MIB, 0)
    source[:MIB], clone[-MIB:] = 1, 2
    assert (source[MIB:] == values[MIB:]).all()
    assert clone.shared_bytes == 2 * MIB
    pool.delete("source")
    wait_until(lambda: clone.shared_bytes == 0, "the source to be collected")
    assert (clone[:-MIB] == values[:-MIB]).all()
    assert (clone[-MIB:] == 2).all()


def test_any_number_of_clones_take_no_flash_and_are_repaired_once(start_pool):
    stand_ins = start_pool(6, "--set", "repair_grace_s=0")
    pool = stand_ins.connect(0)
    filled(pool, "0", 16 * MIB)
    stand_ins.wait_for_health()
    before = flash_bytes(stand_ins)
    for number in range(1, 41):
        pool.clone(str(number // 2), str(number))
    assert flash_bytes(stand_ins) < 1.5 * before
    stand_ins.kill(5, wipe=True)
    stand_ins.up()
    stand_ins.wait_for_health()
    stand_ins.command("down")
    stand_ins.up()
    pool = stand_ins.connect(0)
    wait_until(lambda: flash_bytes(stand_ins) < 1.5 * before, "one copy to be left")
    assert {pool.open(str(number)).shared_bytes for number in range(1, 41)} == {16 * MIB}
    assert (pool.open("40")[:] == noise(1, 16 * MIB)).all()


def test_compaction_keeps_a_clone_shared(start_pool):
    pool = (stand_ins := start_pool(3)).connect()
    source, values = pool.create("source", (512, 1000), "u1"), noise(1, 512_000).reshape(512, -1)
    with pool.batch() as batch:
        for row in np.random.default_rng(0).permutation(100):
            with pool.transaction(source.write(row), batch=batch).copying() as txn:
                txn.write_from(values[row])
    if not (clone := pool.clone("source", "clone")).shared_bytes:
        # Compaction came between the choice of a version and the sharing of it.
        pool.delete("clone")
        clone = pool.clone("source", "clone")
    wait_until(lambda: stand_ins.status()["map_entries"] < 10, "both to be compacted")
    assert clone.shared_bytes == clone.written_bytes == 100_000
    assert (clone[:100] == values[:100]).all()
    assert not clone[100:].any()


def test_a_clone_is_of_one_version(pool):
    arrays, stops = [pool.create(f"run/{each}", 1000, "i8") for each in "uvw"], threading.Event()

    def step():
        while not stops.is_set():
            with pool.transaction(*(each.update() for each in arrays)) as views:
                for view in views:
                    view += 1

    (writer := threading.Thread(target=step)).start()
    try:
        names = [pool.clone("run", f"copy{number}").name for number in range(10)]
    finally:
        stops.set()
        writer.join()
    for name in names:
        assert len(np.unique([pool.open(f"{name}/{each}")[:] for each in "uvw"])) == 1


def test_scratch_bytes_are_copied_and_so_outlive_their_nodes(start_pool):
    stand_ins = start_pool(5)
    pool = stand_ins.connect(4)
    pool.create("work/u", 64 * MIB, "u1", scratch=True)[: 4 * MIB] = noise(1, 4 * MIB)
    pool.clone("work", "kept")
    kept = pool.open("kept/u")
    assert (kept.scratch, kept.shared_bytes, kept.written_bytes) == (False, 0, 4 * MIB)
    stand_ins.kill(3, 4, wipe=True)
    assert (read_once_available(stand_ins.dir, 0, "kept/u")[: 4 * MIB] == noise(1, 4 * MIB)).all()


@pytest.mark.parametrize("scratch", [False, True])
def test_lost_bytes_are_not_cloned(start_pool, scratch):
    stand_ins = start_pool(8)
    for node in range(8):
        filled(stand_ins.connect(node), f"run/{node}", scratch=scratch)
    stand_ins.wait_for_health()
    voters = stand_ins.counters("voter")
    stand_ins.kill(*(node for node in range(8) if not voters[node]), wipe=True)
    pool = stand_ins.connect(voters.index(True))
    wait_until(lambda: stand_ins.status()["lost_bytes"], "the loss to be known")
    with pytest.raises(saltpan.RangeLost, match="run/"):
        pool.clone("run", "copy")
    assert not pool.list_groups("copy")


@pytest.mark.parametrize(
    ("source", "name", "error", "text"),
    [
        ("missing", "new", saltpan.NotFound, "missing"),
        ("run", "run", saltpan.AlreadyExists, "pick another name"),
        ("run/u", "blank", saltpan.AlreadyExists, "pick another name"),
        ("run", "run/u/below", saltpan.Error, "run/u"),
        ("run", ".staging/x", ValueError, "staging"),
        ("run", "a//b", ValueError, "name"),
        ("/", "all", ValueError, "name of an array"),
        ("run", "", ValueError, "new name"),
        ("run", 3, TypeError, "a name is a string"),
    ],
)
def test_a_bad_name_changes_nothing(pool, source, name, error, text):
    pool.create("run/u", 1), pool.create_group("blank")
    with pytest.raises(error, match=text):
        pool.clone(source, name)
    assert (pool.list(), pool.list_groups()) == (["run/u"], ["blank", "run"])


def test_a_name_that_is_taken_meanwhile_is_left_alone(pool, monkeypatch):
    filled(pool, "source", 100)
    fill = _clone._fill
    monkeypatch.setattr(_clone, "_fill", lambda *args: (fill(*args), pool.create("new", 3)))
    with pytest.raises(saltpan.AlreadyExists):
        pool.clone("source", "new")
    assert pool.open("new").shape == (3,)


def test_a_map_that_is_too_large_for_one_change_is_shared_in_parts(pool, monkeypatch):
    source = pool.create("source", (64, 64, 64), "f4")
    for start in range(0, 64, 8):
        source[..., start : start + 8] = np.random.default_rng(start).random((64, 64, 8)) + 1
    change = saltpan.Pool._change

    def limited(self, kind, **fields):
        if kind == "Reflink" and fields["bytes"]["end"] - fields["bytes"]["start"] > 50_000:
            (error := ValueError("too much")).reason = "too_large"
            raise error
        return change(self, kind, **fields)

    monkeypatch.setattr(saltpan.Pool, "_change", limited)
    monkeypatch.setattr(_from_snapshot, "_PARTS", 5)
    clone = pool.clone("source", "clone")
    assert clone.shared_bytes == MIB
    assert (clone[:] == source[:]).all()


def test_diff_reads_only_what_is_not_shared(pool, monkeypatch):
    monkeypatch.setattr(_diff, "_SLAB_BYTES", 64 << 10)
    source = pool.create("source", (2**20, 2**10, 2**12), "f4")
    source[7] = source[-1] = np.random.default_rng(0).random((2**10, 2**12), "f4")
    clone = pool.clone("source", "clone")
    assert not [*housekeeping.diff(pool, "source", "clone")]
    clone[7, 3] = source[7, 3]
    assert not [*housekeeping.diff(pool, "source", "clone")]
    for array, at in [(clone, [2**20 - 1, 1000, 5]), (source, [500_000, 2, 4095])]:
        array[tuple(at)] = -1
        (line,) = housekeeping.diff(pool, "source", "clone")
        assert f"first at {at}" in line


def test_diff_tells_unwritten_arrays_apart_by_their_fill_values(pool):
    pool.create("a", 10, fill_value=1), pool.create("b", 10, fill_value=2)
    assert "differ in values" in [*housekeeping.diff(pool, "a", "b")][-1]


def test_a_backup_says_that_it_holds_a_clone_in_full(pool, tmp_path):
    filled(pool, "runs/control")
    pool.clone("runs/control", "runs/warm")
    with pytest.warns(UserWarning, match=r"'runs/warm' is a clone \(1 in all\).* 4(\.0)? MiB more"):
        housekeeping.back_up(pool, "runs", tmp_path / "saved")
    assert pool.open("runs/warm").shared_bytes == 4 * MIB
    housekeeping.restore_backup(pool, tmp_path / "saved", "runs", to="back")
    assert not [*housekeeping.diff(pool, "runs", "back")]


def test_a_copy_onto_a_group_is_told_a_name_inside_it(pool):
    """SHA8."""
    pool.create("runs/a", 1)
    pool.create("results/thesis", 1)
    with pytest.raises(saltpan.AlreadyExists, match=r"another name, such as 'results/a'$"):
        pool.clone("runs/a", "results/")
