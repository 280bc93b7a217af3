"""The pool as files, read by the tools that scientists have."""

import contextlib
import errno
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.transfer import import_dataset
from saltpan.xarray import write_dataset
from standins import COMMAND, StandIns, noise, wait_until
from transfer.mounts import mounted, tool


@pytest.fixture
def mount(stand_ins: StandIns, tmp_path: Path) -> Iterator[Path]:
    with mounted(stand_ins, tmp_path / "mount") as folder:
        yield folder


def magic(path: Path) -> bytes:
    with open(path, "rb") as file:
        return file.read(4)


@pytest.fixture
def model_file(pool: saltpan.Pool, tmp_path: Path) -> Path:
    """A model's output, which has been imported as `ocean`."""
    path, random = tmp_path / "ocean.nc", np.random.default_rng(1)
    with netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET") as file:
        for name, length in {"time": None, "lat": 91, "lon": 181}.items():
            file.createDimension(name, length)
            file.createVariable(name, "f8", name)[:] = np.arange(length or 7)
        file["time"].units = "days since 2000-01-01"
        file["lat"].units, file["lon"].units = "degrees_north", "degrees_east"
        temp = file.createVariable("temp", "f4", ("time", "lat", "lon"), fill_value=1e20)
        temp[:] = np.ma.masked_less(random.random((7, 91, 181)), 0.1)
        salt = file.createVariable("salt", "i2", ("time", "lat", "lon"))
        salt.setncatts({"scale_factor": np.float32(0.01), "valid_range": np.int16([-5, 4000])})
        salt[:] = 35 * random.random((7, 91, 181))
        file.createVariable("mask", "i1", ("lat", "lon"))[:] = random.integers(2, size=(91, 181))
        file.setncatts({"title": "Straße", "step": 0.1 + 0.2, "member": np.int32(3)})
    import_dataset(pool, path, "ocean")
    return path


def test_ncdump_cdo_nco_and_r_read_what_the_models_file_has(mount, model_file, tmp_path):
    in_r = (
        "f <- ncdf4::nc_open(commandArgs(TRUE)); cat(sum(ncdf4::ncvar_get(f, 'temp'), na.rm=TRUE))"
    )
    for command in (
        ["ncdump", "-p", "9,17"],
        ["ncdump", "-k"],
        ["cdo", "-s", "infon", "-timmean"],
        ["ncks", "-d", "time,3", "-d", "lat,10,12"],
        ["Rscript", "-e", in_r],
    ):
        expected = tool(*command, model_file).splitlines()
        assert expected
        assert tool(*command, mount / "ocean.nc").splitlines() == expected


def test_each_type_reads_as_through_xarrays_engine(pool, mount):
    numbers = [f"{kind}{size}" for kind in "iu" for size in (1, 2, 4, 8)] + ["f4", "f8", "?"]
    dataset = xr.Dataset({f"v{n}": ("x", np.array([1, 0, 7], it)) for n, it in enumerate(numbers)})
    dataset["scalar"] = 2.5
    dataset.attrs = {"large": 2**40, "row": [1, 2.5], "last_bit": 1.1362275116276523e-08}
    write_dataset(dataset, "all", pool=pool)
    raw = {
        "swapped": np.array([1, 2, 3], ">i4"),
        "words": np.array([b"a", b"bcd", b"ef"]),
        "flags": np.array([True, False, True]),
        "dates": np.array(["2001-02-03", "NaT", "1969-01-01"], "M8[s]"),
        "spans": np.array([1, "NaT", -3], "m8[ms]"),
    }
    expected = xr.open_dataset("all", engine="saltpan", pool=pool).load()
    for name, values in raw.items():
        array = pool.create(f"all/{name}", (3,), values.dtype)
        array[:], array.dims = values, ("x",)
    assert magic(mount / "all.nc") == b"CDF\5"
    with xr.open_dataset(mount / "all.nc", engine="netcdf4") as read:
        xr.testing.assert_identical(read.drop_vars(raw), expected)
        for name, values in raw.items():
            np.testing.assert_array_equal(read[name], values)


def test_what_netcdf_cannot_hold_is_named_and_lengths_that_disagree_get_dimensions(pool, mount):
    kinds = {"a": (4, "f4"), "b": (5, "f4"), "wave": (4, "c8"), "text": (4, "U3")}
    for name, (length, dtype) in kinds.items():
        pool.create(f"g/{name}", (length,), dtype, attrs={"_FillValue": 1e20, "n": 3}).dims = ("t",)
    pool.create("g/hollow", (2, 0), "f4")
    pool.create("g/unnamed", (2,), "i4")
    assert magic(mount / "g.nc") == b"CDF\2"
    engine = xr.open_dataset("g", engine="saltpan", pool=pool, decode_cf=False)
    with netCDF4.Dataset(mount / "g.nc") as file:
        dims = {name: variable.dimensions for name, variable in file.variables.items()}
        assert dims == {name: engine[name].dims for name in ("a", "b", "unnamed")}
        assert file["b"][:].mask.all()
        assert [it.split()[0] for it in file.saltpan_left_out.split("; ")] == [
            "wave",
            "text",
            "hollow",
        ]


@pytest.mark.parametrize("records", [0, 1, 5])
def test_a_lone_variable_has_its_records_unpadded(pool, mount, tmp_path, records):
    values = np.arange(records * 3, dtype="i2").reshape(records, 3)
    xr.Dataset({"v": (("t", "x"), values)}).to_netcdf(tmp_path / "in.nc", unlimited_dims=["t"])
    import_dataset(pool, tmp_path / "in.nc", "lone")
    with netCDF4.Dataset(mount / "lone.nc") as file:
        assert file.dimensions["t"].isunlimited()
        np.testing.assert_array_equal(file["v"][:], values)


def test_a_subgroup_has_the_coordinates_of_its_dataset(pool, mount):
    coords = {"x": ("x", [1.0, 2.0], {"bounds": "edges"}), "y": [0.0]}
    write_dataset(xr.Dataset({"edges": (("x", "n"), np.eye(2))}, coords), "top", pool=pool)
    pool.create("top/run/u", (2,), "f4").dims = ("x",)
    pool.create_group("top/empty", attrs={"title": "none yet"})
    with netCDF4.Dataset(mount / "top/run.nc") as file:
        assert [*file.variables] == ["u", "x", "edges"]
        assert file["x"][:].tolist() == [1, 2]
    with netCDF4.Dataset(mount / "top/empty.nc") as file:
        assert (file.title, file.variables) == ("none yet", {})


def test_a_colleague_cannot_name_a_private_array_into_a_subgroups_file(pool, mount):
    """SRV1."""
    pool.create("top/x", 2, dims=["x"], attrs={"bounds": "secret"}, mode=0o666)
    pool.create("top/secret", (2, 2), dims=["x", "n"], mode=0o600)
    pool.create("top/run/u", 2, dims=["x"])
    with netCDF4.Dataset(mount / "top/run.nc") as file:
        assert [*file.variables] == ["u", "x"]


@pytest.mark.parametrize(("names", "version"), [("u", b"CDF\2"), ("uv", b"CDF\5")])
def test_the_last_value_of_a_vast_dataset_is_in_its_place(pool, mount, names, version):
    for value, name in enumerate(names, 1):
        pool.create(f"vast/{name}", (7500, 1000, 1000, 1000), "f4")[-1, -1, -1, -1] = value
    assert magic(mount / "vast.nc") == version
    with netCDF4.Dataset(mount / "vast.nc") as file:
        for value, name in enumerate(names, 1):
            assert file[name][-1, -1, -1, -2:].tolist() == [0, value]


def test_numpy_loads_and_maps_arrays(pool, mount):
    arrays = [
        noise(1, 9_000_000).view("u4").reshape(1500, 1500),
        np.array(3.5),
        np.zeros((0, 4), "c8"),
        np.array([(1, "é")], [("größe", ">i2"), ("名", "U2")]),
    ]
    for number, values in enumerate(arrays):
        pool.create(f"a{number}", values.shape, values.dtype)[...] = values
        for mode in (None, "r"):
            read = np.load(mount / f"a{number}.npy", mmap_mode=mode)
            np.testing.assert_array_equal(np.asarray(read), values, strict=True)


def test_folders_list_groups_arrays_and_snapshots(pool, mount):
    many = xr.Dataset({f"v{number}": ((), 0) for number in range(1200)})
    write_dataset(many, "g/many", pool=pool)
    for name in ("g/z", "g/many-more/x", "h"):
        pool.create(name, (1,), "i4")[0] = 1
    pool.create_snapshot("daily/7", "g")
    pool.open("g/z")[0] = 2
    pool.delete("g/many-more/x")
    assert os.listdir(mount) == [".snapshots", "g", "g.nc", "h.npy"]
    assert os.listdir(mount / "g") == ["many", "many-more", "many-more.nc", "many.nc", "z.npy"]
    assert sum(it.stat().st_size > 0 for it in (mount / "g/many").iterdir()) == 1200
    kept = mount / ".snapshots/daily/7"
    assert [os.listdir(it) for it in (kept.parents[1], kept.parent, kept)] == [
        ["daily"],
        ["7"],
        ["g", "g.nc"],
    ]
    assert np.load(kept / "g/many-more/x.npy") == 1
    assert [xr.load_dataset(it / "g.nc").z.item() for it in (kept, mount)] == [1, 2]
    pool.delete_snapshot("daily/7")
    assert not any(it.exists() for it in (kept, mount / "g/many-more/x.npy", mount / "h.nc"))
    with pytest.raises(OSError, match="Read-only"):
        (mount / "h.npy").write_bytes(b"")


def test_an_open_file_keeps_its_version_and_the_next_has_the_commit(pool, mount):
    path, array = mount / "a.npy", pool.create("a", (3 << 20,), "u1")
    array[:] = 1
    with open(path, "rb", buffering=0) as old:
        first = os.fstat(old.fileno())
        pool.create("other", (1,), "u1")[0] = 1
        assert path.stat().st_ino == first.st_ino
        array[:] = 2
        assert path.stat().st_ino != first.st_ino
        assert (np.load(path) == 2).all()
        with array.append(1) as row:
            row[:] = 3
        assert np.load(path)[-2:].tolist() == [2, 3]
        pool.delete("a")
        assert os.fstat(old.fileno()).st_size == first.st_size
        assert np.load(old).tobytes() == b"\1" * (3 << 20)


def test_a_batch_and_a_restore_are_not_hidden_by_the_kernels_cache(stand_ins, pool, mount):
    path, array = mount / "a.npy", pool.create("a", (1,), "u1")
    pool.create_snapshot("before", "a")
    assert np.load(path) == 0
    with pool.batch() as batch:
        with pool.transaction(array.write(), batch=batch) as (y,):
            y[:] = 1
        assert np.load(path) == 0
    assert np.load(path) == 1
    stand_ins.command("restore", "--snapshot", "before", "--overwrite")
    assert np.load(path) == 0
    pool.delete_snapshot("before")


def test_a_file_is_of_one_version_however_fast_the_commits_come(pool, mount):
    u, v = (pool.create(f"g/{name}", (100_000,), "i4") for name in "uv")
    committed = [0]

    def commit() -> None:
        for step in range(1, 150):
            with pool.transaction(u.write(), v.write()) as (x, y):
                x[:] = y[:] = step
            committed[0] = step

    (writer := threading.Thread(target=commit)).start()
    seen = set()
    while writer.is_alive():
        at_least = committed[0]
        values = np.frombuffer((mount / "g.nc").read_bytes()[-800_000:], ">i4")
        assert at_least <= values.min() == values.max()
        seen.add(values[0])
    assert len(seen) > 1


def test_scipy_maps_a_netcdf_file(mount, model_file):
    xr.testing.assert_identical(
        xr.load_dataset(mount / "ocean.nc", engine="scipy", mmap=True), xr.load_dataset(model_file)
    )


def test_each_version_of_a_file_has_a_later_date(pool, mount):
    """FIL2. Python's dates are doubles. A commit to another array is the control."""
    pool.create("older/v", 4, "f4", dims=["x"], attrs={"units": "m"})
    array = pool.create("d/v", 4, "f4", dims=["x"], attrs={"units": "K"})
    changes = [lambda value=value: array.__setitem__(..., value) for value in range(5)]
    changes += [lambda units=units: array.attrs.update(units=units) for units in "mKm"]
    changes.append(lambda: pool.rename({"older/v": "d/v"}, replacing=["d/v"]))
    with contextlib.ExitStack() as kept:
        for change in changes:
            kept.enter_context(open(mount / "d.nc", "rb"))
            before = os.path.getmtime(mount / "d.nc")
            pool.create("other", 1), pool.delete("other")
            assert os.path.getmtime(mount / "d.nc") == before
            change()
            assert os.path.getmtime(mount / "d.nc") > before


@pytest.mark.parametrize("written", ["d/v", "control"])
def test_a_snapshots_file_keeps_its_date(pool, mount, written):
    """MNT1."""
    pool.create("d/v", 1), pool.create("control", 1)
    pool.create_snapshot("kept", "d")
    before = (mount / ".snapshots/kept/d.nc").stat().st_mtime_ns
    pool.open(written)[:] = 1
    assert (mount / ".snapshots/kept/d.nc").stat().st_mtime_ns == before


def test_a_commit_is_dated_after_a_copy_that_came_before_it(pool, mount, tmp_path):
    """MNT2."""
    array = pool.create("v", 1)
    for value in range(1, 4):
        pool.move(array.name, name := f"v{value}")
        (tmp_path / name).write_bytes((mount / f"{name}.npy").read_bytes())
        (array := pool.open(name))[:] = value
        assert os.path.getmtime(mount / f"{name}.npy") > os.path.getmtime(tmp_path / name)
        time.sleep(1.3)  # So that the version which is copied next is of an earlier second.


def test_dask_tells_two_versions_of_a_file_apart(pool, mount):
    """FIL2."""
    array = pool.create("d/v", 4, "f4", dims=["x"])
    for value in range(1, 4):
        with xr.open_dataset(mount / "d.nc", chunks={}) as before:
            array[:] = value
            with xr.open_dataset(mount / "d.nc", chunks={}) as after:
                assert (after.v - before.v).mean() == 1


WRITER = """
    arrays = [pool.open(name) for name in pool.list("ocean")]
    print("ready")
    while True:
        is_append = sys.argv[1] == "appended"
        ranges = [it.append(1) if is_append else it.write(np.s_[:1]) for it in arrays]
        with pool.transaction(*ranges) as views:
            views[0][:] = 1
"""


@pytest.mark.parametrize("how", ["appended", "control"])
def test_a_subgroup_keeps_its_times_beside_appends(stand_ins, pool, mount, how):
    """FIL1."""
    pool.create("ocean/time", 1, "f8", dims=["time"], attrs={"bounds": "time_bnds"})
    pool.create("ocean/time_bnds", (1, 2), "f8", dims=["time", "nv"])
    pool.create("ocean/forecast/sst", (1, 10), "f4", dims=["time", "x"])
    stand_ins.start(1, WRITER, how).hear()
    for _ in range(100):
        with netCDF4.Dataset(mount / "ocean/forecast.nc") as file:
            assert {*file.variables} == {"sst", "time", "time_bnds"}
            assert file["time"].dimensions == ("time",)


@pytest.mark.parametrize("how", ["written", "control"])
def test_many_programs_can_open_a_file_that_is_being_written(stand_ins, pool, mount, how):
    """REV7."""
    pool.create("ocean/u", 8, "i8")
    if how == "written":
        stand_ins.start(1, WRITER, how).hear()
    together = threading.Barrier(96)

    def failures(_):
        found = []
        for _ in range(5):
            together.wait()
            try:
                os.close(os.open(mount / "ocean/u.npy", os.O_RDONLY))
            except OSError as error:
                found.append(error.strerror)
        return found

    with ThreadPoolExecutor(together.parties) as threads:
        assert not any([*threads.map(failures, range(together.parties))])


def test_an_ensemble_of_files_with_many_variables_can_be_open_at_once(pool, mount):
    """FIL4. Each member is open twice."""
    values = np.arange(1, 301, dtype="f4")[:, None].repeat(600, axis=1)

    def create(member, number):
        pool.create(f"member{member}/v{number}", 600, "f4", dims=["x"], fill_value=number + 1)

    with ThreadPoolExecutor(30) as threads:
        [*threads.map(lambda member: [create(member, n) for n in range(300)], range(30))]
    with contextlib.ExitStack() as stack:
        paths = [mount / f"member{number}.nc" for number in range(30)] * 2
        for file in [stack.enter_context(netCDF4.Dataset(path)) for path in paths]:
            file.set_auto_maskandscale(False)
            np.testing.assert_array_equal([each[:] for each in file.variables.values()], values)


@pytest.mark.parametrize("made", ["before", "after"])
@pytest.mark.parametrize(
    ("own", "group", "strangers", "theirs"),
    [
        ("paper", "runs/ocean", "paper/runs", "ocean"),
        ("daily/runs", "ocean", "daily", "runs/ocean"),
        ("paper", "runs/ocean", "control/runs", "ocean"),
    ],
)
def test_a_strangers_snapshot_does_not_stand_for_ones_own(
    stand_ins, pool, mount, second_user, made, own, group, strangers, theirs
):
    """USR4."""
    code = f"pool.create('{theirs}/v', 1)[:] = 666; pool.create_snapshot('{strangers}', '{theirs}')"
    pool.create(f"{group}/v", 1, mode=0o600)[:] = 1
    steps = [
        lambda: stand_ins.run(1, code, uid=second_user),
        lambda: pool.create_snapshot(own, group),
    ]
    for step in steps if made == "before" else reversed(steps):
        step()
    assert np.load(mount / f".snapshots/{own}/{group}/v.npy") == 1
    assert xr.load_dataset(mount / f".snapshots/{own}/{group}.nc").v == 1


def test_a_file_with_lost_bytes_does_not_open_and_python_reads_the_others(start_pool, tmp_path):
    stand_ins = start_pool(4)
    array = stand_ins.connect(0).create("a", (2, 4 << 20), "u1", scratch=True)
    array[0] = noise(0, 4 << 20)
    stand_ins.connect(3).open("a")[1] = noise(1, 4 << 20)
    stand_ins.kill(3, wipe=True)
    wait_until(lambda: stand_ins.status()["lost_bytes"], "the loss is known")
    refused = pytest.raises(OSError, match=os.strerror(errno.EIO))
    with mounted(stand_ins, tmp_path / "mount") as mount, refused:
        os.open(mount / "a.npy", os.O_RDONLY)
    np.testing.assert_array_equal(array[0], noise(0, 4 << 20))


def test_only_its_own_user_can_enter_a_mount(stand_ins, pool, public_dir, second_user):
    pool.create("a", (1,), "u1", mode=0o644)
    with mounted(stand_ins, public_dir / "mount") as mount:
        assert np.load(mount / "a.npy") == 0
        for command in (["ls", mount], ["cat", mount / "a.npy"]):
            done = subprocess.run(command, user=second_user, capture_output=True, check=False)
            assert b"Permission denied" in done.stderr


def test_mounting_and_unmounting_say_what_is_wrong(stand_ins, pool, tmp_path):
    def refusal(*args: object) -> str:
        done = stand_ins.command(*args, check=False)
        assert (done.returncode != 0, done.stderr.count("\n")) == (True, 1), done.stderr
        return done.stderr

    pool.create("a", (1,), "u1")
    stand_ins.command("mount", folder := tmp_path / "a folder")
    try:
        assert "mounted already" in refusal("mount", folder)
        assert "name an empty folder" in refusal("mount", tmp_path)
        with open(folder / "a.npy", "rb"):
            assert "close its files" in refusal("unmount", folder)
    finally:
        stand_ins.command("unmount", folder)
    assert os.listdir(folder) == []
    assert "no pool is mounted" in refusal("unmount", folder)
    env = stand_ins.env | {"PATH": "/nowhere"}
    done = subprocess.run([COMMAND, "mount", folder], env=env, capture_output=True, check=False)
    assert b"install the package fuse3" in done.stderr


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_mount_whose_process_is_ended_can_be_cleared_away(stand_ins, tmp_path, number):
    command = [COMMAND, "mount", "--foreground", tmp_path]
    with subprocess.Popen(command, env=stand_ins.env, stdout=subprocess.PIPE) as server:
        assert b"is mounted" in server.stdout.readline()
        server.send_signal(number)
    if number == signal.SIGKILL:
        stand_ins.command("unmount", tmp_path)
    assert os.listdir(tmp_path) == []


@pytest.mark.parametrize("made", ["before", "after"])
def test_a_strangers_group_does_not_hide_ones_own_file(stand_ins, pool, mount, second_user, made):
    """XR44."""
    code = "pool.create_group('ocean.nc'); pool.create_group('lone.npy')"
    steps = [
        lambda: stand_ins.run(1, code, uid=second_user),
        lambda: [pool.create(name, 1, fill_value=7) for name in ("ocean/v", "lone")],
    ]
    for step in steps if made == "before" else reversed(steps):
        step()
    assert {it.name for it in os.scandir(mount) if it.is_file()} >= {"ocean.nc", "lone.npy"}
    assert np.load(mount / "lone.npy") == xr.load_dataset(mount / "ocean.nc").v == 7
