import numpy as np
import xarray as xr

from . import program


@program
def time_mean(ds):
    return ds.mean("time").temp


@program
def monthly_anomaly(ds):
    by_month = ds.temp.groupby("time.month")
    return by_month - by_month.mean("time")


@program
def resample(ds):
    return ds.temp.resample(time="MS").max()


@program
def weighted_mean(ds):
    return ds.temp.weighted(np.cos(np.deg2rad(ds.lat))).mean(("lat", "lon"))


@program
def coarsen(ds):
    return ds.temp.coarsen(lat=4, lon=4, boundary="trim").mean()


@program
def rolling_surface(ds):
    return ds.temp.isel(depth=0).rolling(time=7, center=True).mean()


@program
def moorings(ds):
    rng = np.random.default_rng(0)
    lat, lon = (xr.DataArray(rng.uniform(*span, 50), dims="at") for span in [(-70, 70), (0, 350)])
    return ds.temp.sel(lat=lat, lon=lon, method="nearest").load()


@program
def to_netcdf(ds, folder):
    (ds + 273.15).to_netcdf(folder / "kelvin.nc")

    def read_back():
        with xr.open_dataset(folder / "kelvin.nc", cache=False) as file:
            return [step.values.view("u4").sum() for step in file.temp]

    return read_back
