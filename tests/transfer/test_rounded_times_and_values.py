"""No step is dropped because `--lossy` rounds both its time and its values (LBL10)."""

import pytest
import xarray as xr


def steps(path, days, values):
    time = "time", days, {"units": "days since 2000-01-01"}
    xr.Dataset({"v": ("time", values)}, {"time": time}).to_netcdf(path)
    return path


@pytest.mark.parametrize(
    ("days", "options"),
    [([1.25, 2.25], []), ([1.25, 2.25], ["--lossy", "v"])],
    ids=["control", "lossy_values"],
)
def test_no_step_is_dropped(stand_ins, pool, tmp_path, days, options):
    stand_ins.command("import", steps(tmp_path / "a.nc", [0, 1], [10.0, 11]), "d")
    more = steps(tmp_path / "b.nc", days, [12.0, 13])
    flags = ["--append", "--along", "time", "--lossy", "time", *options]
    done = stand_ins.command("import", more, "d", *flags, check=False)
    assert done.returncode or pool.open("d/v")[:].tolist() == [10, 11, 12, 13], done.stderr
