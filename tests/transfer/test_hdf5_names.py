"""Variables whose values HDF5 keeps under another name, or in another file."""

import h5py
import netCDF4
import numpy as np
import pytest

from saltpan.transfer import export_dataset, import_dataset


@pytest.mark.parametrize("dims", [("y",), ("y", "x"), ("x", "y")], ids="".join)
def test_a_variable_may_have_the_name_of_any_dimension(pool, tmp_path, dims):
    values = np.arange(1.0, 1 + 3 ** len(dims)).reshape([3] * len(dims))
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        file.createDimension("x", 3)
        file.createDimension("y", 3)
        file.createVariable("x", "f8", dims, zlib=True)[:] = values
    import_dataset(pool, tmp_path / "in.nc", "run")
    np.testing.assert_array_equal(pool.open("run/x")[:], values)
    export_dataset(pool, "run", tmp_path / "out.nc")
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert file["x"][:].tolist() == values.tolist()


@pytest.mark.parametrize("kind", ["virtual", "link"])
@pytest.mark.parametrize("working_in", [".", "other"])
def test_values_in_another_file_come_from_beside_the_first(
    pool, tmp_path, monkeypatch, kind, working_in
):
    for folder, value in [("run", 1.0), ("other", 2.0)]:
        (tmp_path / folder).mkdir()
        with h5py.File(tmp_path / folder / "part.h5", "w") as file:
            file["v"] = [value] * 4
    with h5py.File(path := tmp_path / "run" / "all.nc", "w") as file:
        if kind == "link":
            file["v"] = h5py.ExternalLink("part.h5", "v")
        else:
            layout = h5py.VirtualLayout((4,), "f8")
            layout[:] = h5py.VirtualSource("part.h5", "v", shape=(4,))
            file.create_virtual_dataset("v", layout)
    monkeypatch.chdir(tmp_path / working_in)
    import_dataset(pool, path, "run")
    assert pool.open("run/v")[:].tolist() == [1.0] * 4
