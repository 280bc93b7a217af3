"""Writing to S3: what is whole reads back, and what is not does not look whole."""

import subprocess
import threading

import numpy as np
import pytest
import xarray as xr

import saltpan
from archives.sources import DIMS, field
from s3.server import BUCKET, Request, key_of, refusal
from saltpan import housekeeping
from saltpan._s3 import writing
from saltpan.transfer import export_dataset, import_dataset
from standins import COMMAND, MIB, noise

WRITERS = {
    "export": lambda pool, url: export_dataset(pool, "d", url, format="zarr", chunks={"time": 1}),
    "backup": lambda pool, url: housekeeping.back_up(pool, "d", url),
}
READERS = {
    "export": lambda pool, url: import_dataset(pool, url, "back"),
    "backup": lambda pool, url: housekeeping.restore_backup(pool, url, "d", to="back"),
}
COMMANDS = {"export": ("--format", "zarr", "--chunks", "time=1"), "backup": ()}


@pytest.fixture
def data(pool):
    """What the dataset `d` holds."""
    (values := field())[1] = np.nan
    made = xr.Dataset({"temp": (DIMS, values, {"units": "K"})}, {"time": np.arange(6.0)})
    for name, variable in made.variables.items():
        array = pool.create(f"d/{name}", variable.shape, variable.dtype, attrs=variable.attrs)
        array.dims = variable.dims
        array[...] = variable.values
    return made


def assert_same_values(pool, one, other):
    for name in pool.list(one):
        theirs = pool.open(other + name.removeprefix(one))[...]
        np.testing.assert_array_equal(pool.open(name)[...], theirs)


@pytest.mark.parametrize("format", ["netcdf4", "classic", "zarr"])
def test_an_export_reads_back(stand_ins, pool, s3, prefix, tmp_path, data, format):
    stand_ins.command("export", "d", url := f"{prefix}/out", "--format", format)
    engine = "zarr" if format == "zarr" else "netcdf4"
    with xr.open_dataset(s3.get(url, tmp_path / "out"), engine=engine) as found:
        xr.testing.assert_identical(found, data)
    assert not any("saltpan" in name for name in s3.names(prefix))
    with pytest.raises(FileExistsError, match="exists"):
        export_dataset(pool, "d", url, format=format)


def test_a_store_has_the_files_of_a_local_export(pool, s3, prefix, tmp_path):
    values = np.zeros((5, 50, 70), "f4")
    values[1:4, :30] = field(0, (3, 30, 70))
    encoding = {"t": {"chunks": (1, 20, 30), "shards": (2, 40, 60), "fill_value": 0}}
    xr.Dataset({"t": (DIMS, values)}).to_zarr(tmp_path / "a.zarr", encoding=encoding)
    import_dataset(pool, tmp_path / "a.zarr", "d")
    export_dataset(pool, "d", near := tmp_path / "near.zarr")
    export_dataset(pool, "d", f"{prefix}/far.zarr")
    far = s3.get(f"{prefix}/far.zarr", tmp_path / "far.zarr")
    subprocess.run(["diff", "-r", near, far], check=True)


def test_only_a_single_file_is_overwritten(pool, s3, prefix, data):
    for name in ("a.nc", "a.zarr"):
        export_dataset(pool, "d", f"{prefix}/{name}")
    pool.open("d/temp")[0] = 1
    export_dataset(pool, "d", f"{prefix}/a.nc", overwrite=True)
    import_dataset(pool, f"{prefix}/a.nc", "back")
    assert_same_values(pool, "d", "back")
    with pytest.raises(FileExistsError, match="cannot replace several objects"):
        export_dataset(pool, "d", f"{prefix}/a.zarr", overwrite=True)


@pytest.mark.parametrize("suffix", [".nc", ".zarr"])
def test_a_series_gets_its_first_file_last(stand_ins, pool, s3, prefix, data, suffix):
    export_dataset(pool, "d", f"{prefix}/a{suffix}", split=("time", 2))
    names = [it.key.split("/")[2] for it in s3.requests if it.method == "PUT"]
    assert [*dict.fromkeys(names)] == [f"a-{number}{suffix}" for number in (2, 1, 0)]
    stand_ins.command("import", f"{prefix}/a-*", "back", "--along", "time")
    assert_same_values(pool, "d", "back")
    with pytest.raises(FileExistsError, match="a-0"):
        export_dataset(pool, "d", f"{prefix}/a{suffix}", split=("time", 6))


@pytest.mark.parametrize("fails", [False, True])
def test_a_large_file_goes_in_parts_or_not_at_all(pool, s3, prefix, monkeypatch, fails):
    monkeypatch.setattr(writing, "_PART_BYTES", 5 * MIB)
    pool.create("d/a", 12 * MIB, "u1")[:] = noise(0, 12 * MIB)
    if fails:
        s3.answer = lambda it: refusal(403, "No") if "partNumber=2" in it.target else it.forward()
        with pytest.raises(OSError, match="No"):
            export_dataset(pool, "d", f"{prefix}/a.nc")
        assert not s3.names(prefix)
    else:
        export_dataset(pool, "d", f"{prefix}/a.nc")
        import_dataset(pool, f"{prefix}/a.nc", "back")
        assert_same_values(pool, "d", "back")
    assert sum("partNumber" in it.target for it in s3.requests) >= 2
    left = s3.client.list_multipart_uploads(Bucket=BUCKET, Prefix=key_of(f"{prefix}/a.nc"))
    assert not left.get("Uploads")


def test_a_backup_is_a_local_ones_equal(stand_ins, pool, s3, prefix, tmp_path, data):
    rows = pool.create("d/rows", (9, 4 * MIB + 100), "u1")
    rows[:3] = noise(0, 3 * rows.shape[1]).reshape(3, -1)
    rows[7, -5:] = 1
    pool.create("d/empty", (0, 3), "f8")
    pool.create("d/scalar", (), "i4")[...] = 5
    stand_ins.command("backup", "d", prefix)
    housekeeping.back_up(pool, "d", near := tmp_path / "near")
    subprocess.run(
        ["diff", "-rx", "manifest.json", near, s3.get(prefix, tmp_path / "far")], check=True
    )
    assert [it.key for it in s3.requests if it.method == "PUT"][-1].endswith("manifest.json")
    stand_ins.command("restore", "d", "--backup", prefix, "--to", "back")
    housekeeping.restore_backup(pool, tmp_path / "far", "d", to="fetched")
    assert [*housekeeping.diff(pool, "d", "back"), *housekeeping.diff(pool, "d", "fetched")] == []
    with pytest.raises(ValueError, match="leave `--since` out"):
        housekeeping.back_up(pool, "d", f"{prefix}-2", since=prefix)


@pytest.mark.parametrize("harm", ["damaged", "deleted"])
def test_a_harmed_backup_restores_nothing(pool, s3, prefix, tmp_path, data, harm):
    housekeeping.back_up(pool, "d", prefix)
    file = s3.get(url := f"{prefix}/0.npy", tmp_path / "0.npy")
    file.write_bytes(file.read_bytes()[:-1] + b"?")
    s3.put(file, url) if harm == "damaged" else s3.delete(url)
    with pytest.raises(OSError, match=r"0\.npy"):
        READERS["backup"](pool, prefix)
    assert not pool.list("back")


@pytest.mark.parametrize("kind", WRITERS)
@pytest.mark.parametrize("is_taken", [False, True], ids=["refused", "unanswered"])
def test_after_a_failure_at_any_write_it_is_whole_or_refused(
    pool, s3, prefix, data, kind, is_taken
):
    WRITERS[kind](pool, f"{prefix}/whole")
    writes = [it.key.partition("whole/")[2] for it in s3.requests if it.method == "PUT"]
    for number, name in enumerate(writes):
        url = f"{prefix}/{number}"

        def failing(request, url=f"{url}/{name}"):
            if (request.method, request.key) != ("PUT", key_of(url)):
                return request.forward()
            return (is_taken and request.forward() and None) or refusal(403, "AccessDenied")

        s3.answer = failing
        with pytest.raises(OSError, match="AccessDenied"):
            WRITERS[kind](pool, url)
        s3.answer = Request.forward
        if is_taken and name == writes[-1]:
            READERS[kind](pool, url)
            assert_same_values(pool, "d", "back")
            continue
        with pytest.raises(OSError, match=r"no object or prefix|unfinished|empty"):
            READERS[kind](pool, url)
        if not name.endswith(".json") and not is_taken:
            assert not s3.names(url)


@pytest.mark.parametrize("kind", WRITERS)
def test_a_killed_writer_leaves_nothing_that_looks_whole(stand_ins, pool, s3, prefix, data, kind):
    reached, killed = threading.Event(), threading.Event()

    def holding(request):
        if request.method != "PUT" or not request.key.endswith(("temp/c/5/0/0", "1.npy")):
            return request.forward()
        reached.set()
        killed.wait()
        return None

    s3.answer = holding
    command = [COMMAND, kind, "d", prefix, *COMMANDS[kind]]
    with subprocess.Popen(command, env=stand_ins.env) as writer:
        try:
            assert reached.wait(240)
            with pytest.raises(FileExistsError, match="is being written"):
                WRITERS[kind](pool, prefix)
        finally:
            writer.kill()
            writer.wait()
            killed.set()
    assert s3.names(prefix)
    assert not any(name.endswith(".json") for name in s3.names(prefix))
    with pytest.raises(OSError, match="unfinished"):
        READERS[kind](pool, prefix)
    with pytest.raises(FileExistsError, match="its writer was killed"):
        WRITERS[kind](pool, prefix)


def test_a_chunk_that_is_deleted_meanwhile_fails_the_export(pool, s3, prefix, data):
    def deleting(request):
        answer = request.forward()
        if request.method == "PUT" and request.key.endswith("temp/c/0/0/0"):
            s3.delete(f"{prefix}/temp/c/0/0/0")
        return answer

    s3.answer = deleting
    with pytest.raises(OSError, match="another program changed"):
        WRITERS["export"](pool, prefix)
    assert not s3.names(prefix)


@pytest.mark.parametrize("is_own", [False, True])
def test_a_file_that_appears_meanwhile_is_kept(pool, s3, prefix, tmp_path, data, is_own):
    url = f"{prefix}/a.nc"

    def racing(request):
        if request.method == "PUT" and not s3.names(prefix):
            if is_own:  # Its answer is lost, so it is sent again.
                return request.forward() and None
            s3.client.put_object(Bucket=BUCKET, Key=key_of(url), Body=b"theirs")
        return request.forward()

    s3.answer = racing
    if is_own:
        export_dataset(pool, "d", url)
    else:
        with pytest.raises(FileExistsError, match="made meanwhile"):
            export_dataset(pool, "d", url)
    assert (s3.get(url, tmp_path / "a.nc").read_bytes() == b"theirs") != is_own


def test_a_helper_is_refused_at_once(stand_ins, prefix, data):
    for kind in WRITERS:
        said = stand_ins.command(kind, "d", prefix, "--helper", check=False).stderr
        assert "cannot share a target on S3" in said
    with pytest.raises(saltpan.NotFound):
        export_dataset(stand_ins.connect(), "none", f"{prefix}/a.zarr")
