"""Archives and other users: what rests on files is no more open than they, and stays in reach."""

import os

import h5py
import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.transfer import archive, import_files
from support import as_user

VALUES = np.full((2, 5), 8.0)


@pytest.fixture
def cold(public_dir):
    (path := public_dir / "cold").mkdir()
    path.chmod(0o755)
    return path


@pytest.fixture
def site(start_pool, cold):
    return start_pool(3, "--archive", f"cold=file://{cold}")


@pytest.mark.filterwarnings("ignore")
def test_values_that_lie_in_other_files_are_private(site, cold):
    """GRD3."""
    (closed := cold / "closed").mkdir(0o700)
    with h5py.File(raw := closed / "raw.nc", "w") as file:
        file["temp"] = VALUES
    VALUES.tofile(notes := closed / "notes.bin")
    layout = h5py.VirtualLayout(VALUES.shape, "f8")
    layout[:] = h5py.VirtualSource(str(raw), "temp", VALUES.shape)
    external = [(str(notes), 0, VALUES.nbytes)]
    writers = {
        "virtual": lambda file: file.create_virtual_dataset("temp", layout),
        "link": lambda file: file.update(temp=h5py.ExternalLink(str(raw), "temp")),
        "storage": lambda file: file.create_dataset("temp", VALUES.shape, "f8", external=external),
        "plain": lambda file: file.update(temp=VALUES),
    }
    pool, is_open = site.connect(), {}
    for name, write in writers.items():
        with h5py.File(path := cold / f"{name}.nc", "w") as file:
            write(file)
        path.chmod(0o644)
        import_files(pool, [path], name, in_place=True)
        np.testing.assert_array_equal(pool.open(f"{name}/temp")[:], VALUES)
        is_open[name] = [
            bool(it.mode & 0o044) for it in (pool.open_group(name), pool.open(f"{name}/temp"))
        ]
    assert is_open == {name: [name == "plain"] * 2 for name in writers}


@pytest.mark.filterwarnings("ignore")
def test_a_folder_of_chunks_that_cannot_be_listed_is_closed(site, cold, second_user):
    """GRD3."""
    xr.Dataset({"temp": (("t", "x"), VALUES)}).to_zarr(store := cold / "a.zarr", zarr_format=3)
    import_files(site.connect(), [store], "first", in_place=True)  # It imports modules as root.
    os.chown(store / "temp/c", 0, os.getegid())
    (store / "temp/c").chmod(0o711)
    for chunk in (it for it in (store / "temp/c").rglob("*") if it.is_file()):
        os.chown(chunk, second_user, 0)
        chunk.chmod(0o600)
    with as_user(second_user):
        import_files(pool := site.connect(), [store], "d", in_place=True)
        assert not pool.open("d/temp").mode & 0o044


def test_an_archive_that_others_could_rename_away_takes_nothing(site, cold):
    """K128."""
    (pool := site.connect()).create("a", 1000, "f4")[:] = 1
    for mode in 0o777, 0o2775:
        cold.chmod(mode)
        with pytest.raises(saltpan.Unavailable, match=r"chmod \+t"):
            archive(pool, "a", to="cold")
    cold.chmod(0o1777)
    assert archive(pool, "a", to="cold").archived_bytes == 4000


def test_a_batch_is_not_credited_with_flash_that_archiving_has_freed(site):
    """OPT6."""
    site.command("quota", "--group", 61001, "10MiB")
    (array := (pool := site.connect()).create("a", 1000, "f4"))[:] = 1
    with pool.batch() as batch:
        with pool.transaction(array.write(), batch=batch.id) as (values,):
            values[:] = 2
        done = site.command("archive", "a", "--to", "cold", check=False)
        assert "a batch is writing array" in done.stderr
    assert archive(pool, "a", to="cold").archived_bytes == 4000
    assert array[0] == 2
