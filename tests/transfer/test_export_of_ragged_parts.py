"""An export cuts no dimension to which counts or positions refer (PYX4)."""

import numpy as np
import pytest
import xarray as xr

from saltpan.xarray import write_dataset


@pytest.mark.parametrize(
    ("is_indexed", "flags"),
    [
        pytest.param(False, [], id="control-whole"),
        pytest.param(True, ["--range", "obs=1:"], id="control-indexed"),
        pytest.param(False, ["--range", "station=1:"], id="range"),
        pytest.param(False, ["--split", "station=2"], id="split"),
        pytest.param(True, ["--range", "station=1:"], id="indexed"),
    ],
)
def test_stations_keep_their_measurements(stand_ins, pool, tmp_path, is_indexed, flags):
    ids, counts = [10, 20, 30], [1, 2, 3]
    casts = xr.Dataset({"origin": ("obs", np.repeat(ids, counts))}, {"station": ids})
    if is_indexed:
        casts["link"] = ("obs", np.repeat(range(3), counts), {"instance_dimension": "station"})
    else:
        casts["link"] = ("station", counts, {"sample_dimension": "obs"})
    write_dataset(casts, "casts", pool=pool)
    stand_ins.command("export", "casts", tmp_path / "part.nc", *flags, check=not flags)
    for part in map(xr.load_dataset, tmp_path.glob("part*.nc")):
        link, stations = part.link.values, part.station.values
        owners = link if is_indexed else np.repeat(range(len(stations)), link)
        for owner, origin in zip(owners, part.origin.values, strict=False):
            assert stations[owner] == origin
