"""Random writes to a tree, each crossed by a colleague's change, against a model of decoded values.

The group `fc` inherits a curvilinear `lat`. Each value is its latitude plus a number that the model
keeps for its variable and day, in kelvin.
"""

import os
import random

import numpy as np
import pytest
import xarray as xr

import saltpan
from datasets.test_crossed_labels import cross
from saltpan import housekeeping
from saltpan.xarray import write_dataset

LAT = np.array([[-30.0, -31], [0, 1], [30, 31]])
ZERO = {"K": 0, "degC": 273}
PACKED = {"v": {"dtype": "i4", "scale_factor": 0.5, "_FillValue": -99999}}


class History:
    def __init__(self, pool, seed):
        self.pool, self.random = pool, random.Random(seed)
        self.lat, self.units, self.last_day = LAT, "K", 1
        self.days, self.numbers = [0, 1], {("v", 0): 0, ("v", 1): 0}
        write_dataset(xr.Dataset(coords={"lat": (("y", "x"), LAT)}), "d", pool=pool)
        first = self.dataset("v", self.days, 0).drop_vars("lat")
        write_dataset(first, "d/fc", encoding=PACKED, pool=pool)

    def dataset(self, name, days, number, lat=None, units=None):
        lat, units = self.lat if lat is None else lat, units or self.units
        values = np.stack([lat + number - ZERO[units]] * len(days))
        return xr.Dataset(
            {name: (("time", "y", "x"), values, {"units": units, "coordinates": "lat"})},
            {"time": np.array(days, "M8[D]").astype("M8[ns]"), "lat": (("y", "x"), lat)},
        )

    def annotate(self):
        self.pool.open("d/fc/v").attrs["history"] = str(self.random.random())
        self.pool.chmod("d/lat", self.random.choice([0o644, 0o664]))

    def flip(self):
        for array in (it for it in map(self.pool.open, self.pool.list("d")) if "y" in it.dims):
            with array.update() as view:
                view[...] = np.flip(view, array.dims.index("y")).copy()
        self.lat = self.lat[::-1]

    def convert(self):
        (other,), array = ZERO.keys() - {self.units}, self.pool.open("d/fc/v")
        array[:] += round((ZERO[self.units] - ZERO[other]) / array.attrs["scale_factor"])
        array.attrs["units"] = self.units = other

    def repack(self):
        (array := self.pool.open("d/fc/v"))[:] *= 2
        array.attrs["scale_factor"] /= 2

    def move_origin(self):
        (array := self.pool.open("d/fc/time"))[:] += 10
        origin = np.datetime64(array.attrs["units"].split()[2])
        array.attrs["units"] = f"days since {origin - np.timedelta64(10, 'D')}"

    def truncate(self):
        self.days = self.days[:-1] or self.days
        housekeeping.truncate(self.pool, "d", len(self.days), along="time")

    def step(self, monkeypatch, number):
        choose, self.last_day = self.random.choice, self.last_day + 1
        name, days, how = choose(
            [
                ("v", [self.last_day], {"append_dim": "time", "mode": choose(["a", "a-"])}),
                ("v", [choose(self.days)], {"region": {"time": "auto"}}),
                ("v", [*self.days], {"mode": "a"}),
                ("w", [*self.days], {"mode": "a"}),
            ]
        )
        mistake = choose([{}, {}, {}, {"lat": self.lat[::-1]}, {"units": choose([*ZERO])}])
        if days == self.days and name == "v" and "mode" in how:
            mistake.pop("lat", None)  # With all that it labels, that would be no mistake.
        changes = [self.flip, self.convert, self.repack, self.move_origin, self.truncate]
        change = choose([self.annotate, choose(changes)])
        given = self.dataset(name, days, number, **mistake)
        how |= choose([{"name": "d/fc"}, {"name": "d", "group": "fc"}])
        try:
            if choose([False, True]):
                given[name] = given[name].variable.chunk()
                later = write_dataset(given, compute=False, pool=self.pool, **how)
                change()
                later.compute()
            else:
                cross(monkeypatch, change)
                write_dataset(given, pool=self.pool, **how)
        except (saltpan.Refused, ValueError):
            assert mistake or change != self.annotate, "ordinary work was refused"
        else:
            self.days += days * ("append_dim" in how)
            self.numbers |= {(name, day): number for day in days}
        monkeypatch.undo()

    def check(self):
        flat = xr.load_dataset("d", engine="saltpan", pool=self.pool)
        assert flat["fc/time"].values.astype("M8[D]").astype(int).tolist() == self.days
        lat = flat["fc/lat" if "fc/lat" in flat else "lat"].values
        for name in (each for each in "vw" if f"fc/{each}" in flat):
            variable = flat[f"fc/{name}"]
            expected = [lat + self.numbers.get((name, day), np.nan) for day in self.days]
            np.testing.assert_array_equal(variable + ZERO[variable.units], expected)

    def tidy(self):
        for name in {"d/fc/w", "d/fc/lat"} & {*self.pool.list("d")}:
            self.pool.delete(name)
        self.numbers = {key: each for key, each in self.numbers.items() if key[0] == "v"}


@pytest.mark.parametrize("seed", range(int(os.environ.get("SALTPAN_HISTORIES", "8"))))
def test_every_value_reads_as_it_was_given_whatever_crosses_its_write(pool, monkeypatch, seed):
    history = History(pool, seed)
    for number in range(1, 16):
        history.step(monkeypatch, number)
        history.check()
        history.tidy()
