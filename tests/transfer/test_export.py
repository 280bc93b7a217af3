"""An export's formats, choices and storage, and its helpers on other nodes."""

import os
import signal
import subprocess
import time
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import saltpan
from saltpan import _crew, cli, housekeeping
from saltpan.transfer import export_dataset
from saltpan.xarray import write_dataset
from standins import wait_until

FORMATS = [("netcdf4", "nc"), ("classic", "nc"), ("zarr", "zarr")]


@pytest.fixture
def ocean(pool: saltpan.Pool) -> xr.Dataset:
    rng = np.random.default_rng(0)
    dataset = xr.Dataset(
        {
            "temp": (("time", "y", "x"), rng.random((23, 301, 257), "f4"), {"units": "K"}),
            "count": (("time", "x"), rng.integers(-99, 99, (23, 257), "i2")),
            "depth": (("y", "x"), rng.random((301, 257))),
            "step": ((), 3.5),
        },
        {"time": np.arange(23.0), "x": np.arange(257), "lat": ("y", np.linspace(-80, 80, 301))},
        {"title": "run 7"},
    )
    dataset.encoding["unlimited_dims"] = ["time"]
    write_dataset(dataset, "ocean", pool=pool)
    return dataset


@pytest.mark.parametrize(("format", "suffix"), FORMATS)
def test_each_format_has_the_chosen_variables_and_ranges(pool, ocean, tmp_path, format, suffix):
    export_dataset(pool, "ocean", whole := tmp_path / f"whole.{suffix}", format=format)
    xr.testing.assert_identical(xr.load_dataset(whole), ocean)
    ranges = {"time": slice(-9, None, 2), "x": slice(5, 200)}
    options = {"variables": ["temp"], "ranges": ranges, "split": ("time", 2), "format": format}
    export_dataset(pool, "ocean", tmp_path / f"part.{suffix}", **options)
    parts = [xr.load_dataset(tmp_path / f"part-{n}.{suffix}") for n in range(3)]
    xr.testing.assert_identical(xr.concat(parts, "time"), ocean[["temp"]].isel(ranges))


@pytest.mark.parametrize("level", [0, 1, 9])
def test_netcdf_has_the_chunks_and_compression_asked_for(stand_ins, ocean, tmp_path, level):
    options = ["--chunks", "time=5,y=100", "--compress", level, "--range", "x=:250"]
    stand_ins.command("export", "ocean", path := tmp_path / "out.nc", *options)
    xr.testing.assert_identical(xr.load_dataset(path), ocean.isel(x=slice(250)))
    with netCDF4.Dataset(path, "a") as file:
        assert file["temp"].chunking() == [5, 100, 250]
        assert file["temp"].filters()["complevel"] == level
        file["temp"][24] = 1
        assert file["temp"][23].mask.all()  # The rest of the last chunk held the fill value.
    subprocess.run(["nccopy", "-k", "cdf5", path, tmp_path / "copy.nc"], check=True)
    assert (xr.load_dataset(tmp_path / "copy.nc").temp[:23] == ocean.temp[..., :250]).all()


def test_zarr_has_the_chunks_and_compression_asked_for(pool, ocean, tmp_path):
    export_dataset(pool, "ocean", path := tmp_path / "out.zarr", chunks={"time": 1}, compress=7)
    xr.testing.assert_identical(xr.load_dataset(path), ocean)
    temp = zarr.open(path)["temp"]
    assert (temp.chunks, temp.compressors[0].level) == ((1, 301, 257), 7)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ("--variables tmep", "no variable 'tmep'; there are"),
        ("--range t=0:3", "no dimension 't'"),
        ("--range time=30:40", "picks none of its 23"),
        ("--range time=::-1", "positive step"),
        ("--range time=1,time=2", "twice"),
        ("--range time=2001-01", "something like time=0:12"),
        ("--chunks time=0", "1 position or more"),
        ("--compress 10", "from 0 to 9"),
        ("--format classic --compress 1", "no chunks or compression"),
        ("--format classic", "no groups, such as 'inner'"),
        ("--format classic --variables names", "cannot hold names"),
    ],
)
def test_a_bad_choice_names_its_cause_and_leaves_nothing(stand_ins, pool, tmp_path, options, cause):
    pool.create("d/temp", 23, "f4", dims=["time"])
    pool.create("d/names", 23, "U3", dims=["time"])
    pool.create("d/inner/v", 2, "f4")
    done = stand_ins.command("export", "d", tmp_path / "out.nc", *options.split(), check=False)
    assert done.returncode
    assert cause in done.stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("file", "options"),
    [
        ("out.zarr", {"chunks": {"time": 1}}),
        ("out.nc", {"compress": 1}),
        ("out.nc", {"format": "classic"}),
    ],
)
def test_an_export_onto_a_full_disk_says_so_and_leaves_nothing(
    pool, ocean, tmp_path, file, options
):
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1M", "tmpfs", tmp_path]).returncode:
        pytest.skip("needs the right to mount")
    try:
        with pytest.raises(OSError, match="No space"):
            export_dataset(pool, "ocean/temp", tmp_path / file, **options)
        time.sleep(0.6)  # A library may go on with a tile's other chunks after one has failed.
        assert list(tmp_path.iterdir()) == []
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)


CREW = """
    import os, pathlib, signal, sys, time
    from saltpan import _crew, housekeeping, transfer
    role, reads, ran = sys.argv[1], [], _crew.Crew._each

    def each(crew, work, tasks, do):
        def slowly(task):
            if role == "leader":
                while not pathlib.Path(sys.argv[3]).exists() and len(reads) > 1:
                    time.sleep(0.01)
            do(task)
            reads.append(task)
            if role != "leader" and type(crew) is _crew.Crew and len(reads) == 2:
                pathlib.Path(sys.argv[3]).touch()
                os.kill(os.getpid(), int(role))
        while isinstance(crew, _crew.Leader) and not crew.has_helpers:
            time.sleep(0.01)
        ran(crew, work, tasks, slowly)

    def put(file, data, real=_crew._put):
        if role == "0" or not (file.suffix == ".done" and reads):
            real(file, data)

    _crew.Crew._each, _crew._put = each, put
    {call}(pool, "d", sys.argv[2], {options} jobs=1, helper=role != "leader")
"""


def read_back(pool: saltpan.Pool, path: Path) -> np.ndarray:
    if not path.suffix:
        housekeeping.restore_backup(pool, path, "d", to="back")
        return pool.open("back/v")[:]
    files = sorted(path.parent.glob(f"out*{path.suffix}"))
    return np.concatenate([xr.load_dataset(file).v for file in files])


@pytest.mark.parametrize(
    "fate", [0, signal.SIGKILL, signal.SIGSTOP], ids=["ends", "dies", "pauses"]
)
@pytest.mark.parametrize(
    ("file", "options"),
    [("out.nc", "format='classic',"), ("out.nc", "split=('t', 9),"), ("out.zarr", ""), ("out", "")],
)
def test_a_helper_shares_the_work_and_is_not_depended_on(
    stand_ins, pool, tmp_path, file, options, fate
):
    """The leader waits until the helper has done two tasks. Its fate strikes before it reports."""
    values = np.random.default_rng(1).integers(1, 99, (96, 1 << 18), "i4")
    pool.create("d/v", values.shape, "i4", dims=["t", "x"])[:] = values
    (folder := tmp_path / "shared").mkdir()
    call = "transfer.export_dataset" if "." in file else "housekeeping.back_up"
    code, paths = CREW.format(call=call, options=options), (folder / file, tmp_path / "helped")
    helper = stand_ins.start(1, code, int(fate), *paths)
    stand_ins.start(0, code, "leader", *paths).finish()
    assert paths[1].exists()
    if fate != signal.SIGKILL:
        helper.send_signal(signal.SIGCONT)
        helper.finish()
    np.testing.assert_array_equal(read_back(pool, folder / file), values)
    assert not [each for each in folder.rglob(".*") if not each.name.startswith(".z")]


@pytest.fixture
def as_second_task(stand_ins, monkeypatch) -> list[str]:
    """The options of a command that `srun` has started as its task 1."""
    monkeypatch.setattr(_crew, "_LEADER_WAIT_S", 0.3)
    monkeypatch.setenv("SLURM_PROCID", "1")
    return ["--pool", str(stand_ins.dir)]


def test_a_task_of_srun_that_meets_no_leader_exports_for_itself(ocean, tmp_path, as_second_task):
    def run(*options: str) -> str:
        words = ["export", "ocean", str(tmp_path / "own.nc"), *as_second_task, *options]
        return cli._run(cli._parser().parse_args(words))

    with pytest.raises(_crew.NoLeader):
        run("--helper")
    assert run().startswith("exported 7 arrays")
    assert run().startswith("helped")
    with pytest.raises(FileExistsError):
        run("--range", "time=3")


@pytest.mark.parametrize("first_by", ["0", "1"])
@pytest.mark.parametrize("change", ["values", "attributes", "control"])
def test_a_task_of_srun_renews_an_export_that_is_out_of_date(
    pool, tmp_path, monkeypatch, as_second_task, first_by, change
):
    """FIL9. The earlier export is its own, or that of the step's first task."""

    def run() -> str:
        words = ["export", "d", str(tmp_path / "d.nc"), "--overwrite", *as_second_task]
        return cli._run(cli._parser().parse_args(words))

    array = pool.create("d/v", 2, "f4", dims=["x"], attrs={"units": "K"})
    monkeypatch.setenv("SLURM_PROCID", first_by)
    assert run().startswith("exported")
    monkeypatch.setenv("SLURM_PROCID", "1")
    if change == "values":
        array[:] = 2
    elif change == "attributes":
        array.attrs["units"] = "degC"
    assert run().startswith("helped" if change == "control" else "exported")
    read = xr.load_dataset(tmp_path / "d.nc").v
    assert (read.values.tolist(), read.units) == (array[:].tolist(), array.attrs["units"])


@pytest.mark.parametrize("verb", ["export", "backup"])
def test_a_task_of_srun_does_not_take_its_own_old_copy_for_a_leaders(
    pool, tmp_path, monkeypatch, as_second_task, verb
):
    """FIL9. The control is a helper that comes after the first task has ended."""

    def run(target: str) -> str:
        words = [verb, "d", str(tmp_path / target), *as_second_task]
        return cli._run(cli._parser().parse_args(words))

    array = pool.create("d/v", 2, "f4")
    run("own")
    with monkeypatch.context() as first_task:
        first_task.setenv("SLURM_PROCID", "0")
        run("led")
    array[:] = 2
    assert run("led").startswith("helped")
    with pytest.raises(FileExistsError):
        run("own")


@pytest.mark.parametrize(
    "call", ["partial(transfer.export_dataset, format='classic')", "housekeeping.back_up"]
)
@pytest.mark.parametrize("target", ["out.copy", "out"], ids=["longer name", "control"])
def test_a_helper_does_not_work_for_another_target(stand_ins, pool, tmp_path, call, target):
    """ADM7. The leader waits until a helper comes, or until it is let go."""
    pool.create("d/v", 8, "i4", dims=["x"])[:] = 1
    lead = f"""
        import select
        from functools import partial
        from saltpan import _crew, housekeeping, transfer
        def each(crew, *args, real=_crew.Crew._each):
            print("leading")
            while not (crew.has_helpers or select.select([sys.stdin], [], [], 0.01)[0]):
                pass
            real(crew, *args)
        _crew.Leader._each = each
        {call}(pool, "d", sys.argv[1])
    """
    help_it = f"""
        from functools import partial
        from saltpan import _crew, housekeeping, transfer
        _crew._LEADER_WAIT_S = {30 if target == "out" else 1}
        try:
            {call}(pool, "d", sys.argv[1], helper=True)
        except _crew.NoLeader:
            print("no leader")
    """
    (leader := stand_ins.start(0, lead, tmp_path / target)).hear()
    assert stand_ins.run(1, help_it, tmp_path / "out") == ("" if target == "out" else "no leader")
    leader.finish()
    assert [each.name for each in tmp_path.iterdir()] == [target]


def test_a_helper_runs_no_plan_of_another_user(tmp_path, second_user):
    (unfinished := tmp_path / ".out.nc.x.partial").mkdir()
    with _crew.leading(unfinished, "command", 1) as leader:
        wait_until(lambda: _crew._beat(leader.folder), "a beat")
        os.chown(leader.folder, second_user, -1)
        assert not _crew._beat(leader.folder)


@pytest.mark.parametrize(
    ("placing", "needed"),
    [
        ({"obs": ("obs", [0, 3], {"compress": "y x"})}, ["obs", "y", "x"]),
        ({"count": ("site", [2], {"sample_dimension": "obs"})}, ["count", "id"]),
        ({"index": ("obs", [0, 0], {"instance_dimension": "site"})}, ["index", "id"]),
        ({}, []),
    ],
    ids=["gathered", "contiguous", "indexed", "control"],
)
def test_a_variable_is_exported_with_what_places_its_elements(pool, tmp_path, placing, needed):
    variables = {"v": ("obs", [1.0, 2.0]), "id": ("site", [7], {"cf_role": "timeseries_id"})}
    write_dataset(xr.Dataset(variables | placing, {"y": [1, 2], "x": [3, 4]}), "d", pool=pool)
    export_dataset(pool, "d", tmp_path / "chosen.nc", variables=["v"])
    export_dataset(pool, "d/v", tmp_path / "alone.nc")
    for path in tmp_path.glob("*.nc"):
        assert {*xr.load_dataset(path).variables} == {"v", *needed}
