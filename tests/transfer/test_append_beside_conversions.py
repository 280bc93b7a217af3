"""An import's append does not commit under units that changed meanwhile (PYX2)."""

import contextlib
from concurrent.futures import Executor

import pytest
import xarray as xr

import saltpan
from saltpan.transfer import import_files

CONVERT = """
import saltpan
array = saltpan.connect().open("sea/{name}")
with array.update() as x:
    x += {shift}
array.attrs["units"] = "{units}"
"""


class Slow(Executor):
    """It only fixes the moment of the other program: after the checks, and before the copying."""

    def __init__(self, meanwhile):
        self.waiting = [meanwhile]

    def map(self, function, *arguments):
        if "_do_task" in repr(function) and self.waiting:
            self.waiting.pop()()
        return map(function, *arguments)


@pytest.mark.parametrize(
    ("name", "shift", "units"),
    [
        pytest.param("temp", 0, "K", id="control"),
        pytest.param("temp", -273, "degC", id="celsius"),
        pytest.param("time", 36524, "days since 1900-01-01", id="epoch"),
    ],
)
def test_no_step_is_imported_under_other_units(stand_ins, pool, tmp_path, name, shift, units):
    files = [tmp_path / "0.nc", tmp_path / "1.nc"]
    for day, file in enumerate(files):
        time = ("time", [float(day)], {"units": "days since 2000-01-01"})
        xr.Dataset({"temp": ("time", [280.0], {"units": "K"})}, {"time": time}).to_netcdf(file)
    stand_ins.command("import", files[0], "sea")
    slow = Slow(lambda: stand_ins.run(1, CONVERT.format(name=name, shift=shift, units=units)))
    with contextlib.suppress(saltpan.Refused, saltpan.Unavailable, ValueError):
        import_files(pool, files[1:], "sea", along="time", append=True, executor=slow)
    assert not slow.waiting
    sea = xr.load_dataset("sea", engine="saltpan", pool=pool)
    assert (sea.temp == sea.temp[0]).all()
    assert (sea.time.dt.year == 2000).all()
