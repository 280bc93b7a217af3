import h5py
import netCDF4
import numpy as np

from . import program


@program
def save(temp, folder):
    np.save(folder / "temp.npy", temp)
    return lambda: np.load(folder / "temp.npy", mmap_mode="r")


@program
def tofile(temp, folder):
    temp.tofile(folder / "temp.raw")
    return lambda: np.memmap(folder / "temp.raw", "f4", "r")


@program
def h5py_write(temp, folder):
    with h5py.File(folder / "temp.h5", "w") as file:
        file.create_dataset("temp", data=temp)

    def read_back():
        with h5py.File(folder / "temp.h5") as file:
            return np.array([step.view("u4").sum() for step in file["temp"]])

    return read_back


@program
def h5py_read(source, out):
    with h5py.File(source) as file:
        file["temp"].read_direct(out)


@program
def netcdf_write(temp, folder):
    with netCDF4.Dataset(folder / "temp.nc", "w") as file:
        dims = [file.createDimension(f"d{axis}", length) for axis, length in enumerate(temp.shape)]
        file.createVariable("temp", "f4", dims)[:] = temp

    def read_back():
        with netCDF4.Dataset(folder / "temp.nc") as file:
            return np.array([step.data.view("u4").sum() for step in file["temp"]])

    return read_back


@program
def netcdf_read(source, out):
    with netCDF4.Dataset(source) as file:
        out[:] = file["temp"][:]
