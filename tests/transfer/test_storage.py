"""Files whose values are ordinary, but are stored in awkward ways."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from scipy.io import netcdf_file

from saltpan.transfer import export_dataset, import_dataset
from saltpan.transfer._chunked import Chunked
from standins import COMMAND


def test_any_tile_is_cut_into_calls_of_few_chunks():
    class Counting(np.ndarray):
        def __getitem__(self, tile):
            assert np.unique(numbers[tile]).size <= 1024
            return np.asarray(self)[tile]

    numbers = np.arange(40**3).reshape(40, 40, 40).repeat(2, 1).repeat(3, 2)
    values = np.arange(numbers.size).reshape(numbers.shape)
    for tile in (..., np.s_[3:39,], np.s_[:, 5:77, 1:119], np.s_[1:2, :, :], np.s_[:, 3:3, :]):
        read = Chunked(values.view(Counting), values.shape, (1, 2, 3))[tile]
        np.testing.assert_array_equal(read, values[tile], strict=True)
        written, expected = np.zeros_like(values), np.zeros_like(values)
        Chunked(written, values.shape, (1, 2, 3))[tile] = expected[tile] = read
        np.testing.assert_array_equal(written, expected)


@pytest.mark.slow
def test_thirty_years_in_chunks_of_one_record_go_in_and_out_within_the_cap(stand_ins, tmp_path):
    bounds = np.arange(87_600)[:, None] / 8 + [0, 0.125]
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        dims = file.createDimension("time", None), file.createDimension("ends", 2)
        variable = file.createVariable("bounds", "f8", dims)
        for at in range(0, len(bounds), 1200):
            variable[at : at + 1200] = bounds[at : at + 1200]
        assert variable.chunking() == [1, 2]
    for command in (
        ("import", tmp_path / "in.nc", "first"),
        ("export", "first", tmp_path / "out.nc"),
        ("import", tmp_path / "out.nc", "second", "--along=time", "--by=order"),
    ):
        stand_ins.command("exec", "--node", 0, "--", COMMAND, *command)
    np.testing.assert_array_equal(stand_ins.connect().open("second/bounds")[...], bounds)


def test_attributes_that_netcdf_reserves_do_not_stop_an_export(pool, tmp_path):
    with netcdf_file(tmp_path / "in.nc", "w") as file:
        file.createDimension("x", 3)
        variable = file.createVariable("t", "f4", ("x",))
        variable[:], variable._Netcdf4Dimid, variable.NAME = [1, 2, 3], np.int32(7), "warmth"
        variable.units, file._NCProperties = "K", "version=2"
    import_dataset(pool, tmp_path / "in.nc", "ocean")
    with pytest.warns(UserWarning, match="netCDF reserves"):
        export_dataset(pool, "ocean", tmp_path / "out.nc")
    read = xr.load_dataset(tmp_path / "out.nc")
    assert read.t.values.tolist() == [1, 2, 3]
    assert read.t.attrs == {"_Netcdf4Dimid_": 7, "NAME_": "warmth", "units": "K"}
    assert read.attrs == {"_NCProperties_": "version=2"}


def test_a_store_keeps_its_shards(pool, tmp_path):
    field = np.random.default_rng(0).random((5, 64, 64), "f4")
    layout = {"chunks": (1, 16, 16), "shards": (4, 64, 32)}
    xr.Dataset({"t": (("time", "y", "x"), field)}).to_zarr(
        tmp_path / "in.zarr", encoding={"t": layout}, consolidated=False
    )
    import_dataset(pool, tmp_path / "in.zarr", "ocean")
    export_dataset(pool, "ocean", tmp_path / "out.zarr")
    exported = zarr.open_array(tmp_path / "out.zarr/t")
    assert {"chunks": exported.chunks, "shards": exported.shards} == layout
    np.testing.assert_array_equal(exported[...], field)


def test_a_missing_filter_is_not_called_damage(stand_ins, pool, tmp_path):
    code = """
        import h5py
        with h5py.File(sys.argv[1], "w") as file:
            file.create_dataset("t", data=[1] * 999, compression="lzf")
    """
    stand_ins.run(0, code, tmp_path / "in.nc")
    with pytest.raises(OSError, match="HDF5_PLUGIN_PATH") as raised:
        import_dataset(pool, tmp_path / "in.nc", "ocean")
    assert "damaged" not in str(raised.value)
