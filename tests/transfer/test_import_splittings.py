"""A known dataset, cut into files at random, is imported as that dataset.

`SALTPAN_SPLITTINGS=2000` tries more than CI does.
"""

import itertools
import os
import random

import numpy as np
import pytest
import xarray as xr

from saltpan.transfer import _mosaic, _tasks, import_files
from transfer.archives import ocean, save, spans, stored, tiles, without

SEEDS = range(int(os.environ.get("SALTPAN_SPLITTINGS", "16")))
pytestmark = pytest.mark.filterwarnings("ignore")


def cuts(draw, length, most):
    return [0, *sorted(draw.sample(range(1, length), draw.randrange(min(most, length)))), length]


def encoded(draw, part, *, may_repack):
    """The same values, as another run or another tool would have written them."""
    part = part.copy(deep=True)
    if "time" in part.dims and draw.random() < 0.3:
        attrs = part.time.attrs | {"units": "hours since 1999-12-31"}
        part = part.assign_coords(time=("time", (part.time.values + 1) * 24, attrs))
        part["time_bnds"] = part.time_bnds.copy(data=(part.time_bnds.values + 1) * 24)
    if "temp" in part and may_repack:
        packed = {"dtype": "i2", "scale_factor": np.float32(0.25), "_FillValue": -32768}
        part.temp.encoding = draw.choice([{}, {"_FillValue": 1e20}, packed, {"zlib": True}])
    return part


class Splitting:
    """`periods` has the files of each stretch of time, and `expected` what they make together."""

    def __init__(self, seed):
        draw = self.draw = random.Random(seed)
        steps, ny, nx = draw.randint(2, 6), draw.randint(3, 7), draw.randint(3, 7)
        self.model = draw.choice(["fms", "nemo", "coordinates", "whole"])
        members = [ocean(steps, ny, nx, seed)]
        if has_members := draw.random() < 0.3:
            members.append(ocean(steps, ny, nx, seed + 1).assign_coords(lat=members[0].lat))
            members = [each.assign_coords(member=7 * n) for n, each in enumerate(members)]
        if draw.random() < 0.3:
            members = [each.isel(y=slice(None, None, -1)) for each in members]
        if draw.random() < 0.3:
            order = draw.sample(["time", "z", "y", "x"], 4)
            members = [each.transpose(*order, "nv") for each in members]
        if self.model == "nemo":
            members = [each.drop_vars(["x", "y"]) for each in members]
        self.along = ["time", *["member"] * has_members, *"yx" * (self.model == "coordinates")]
        self.expected = members[0]
        if has_members:
            fields = ["temp", "ssh", "depth", "heat"]
            self.expected = xr.concat(
                [each[fields] for each in members], "member", coords="minimal", compat="equals"
            )
            self.expected["time_bnds"] = members[0].time_bnds.variable
        self.has_land = self.model != "whole" and draw.random() < 0.4
        self.may_repack, self.is_by_variable = draw.random() < 0.5, draw.random() < 0.4
        layout = self._layout(ny, nx)
        if self.has_land:
            boxes = [*itertools.product(spans(layout["ys"]), spans(layout["xs"]))]
            y, x = boxes[layout["land"][0]]
            self.expected = without(self.expected, y=y, x=x)
        self.periods, self.overlap = [], None
        for span in spans(cuts(draw, steps, 3)):
            restarted = slice(
                draw.randint(0, span.start) if draw.random() < 0.3 else span.start, span.stop
            )
            self.overlap = "first" if restarted != span else self.overlap
            if not self.has_land and draw.random() < 0.5:  # The run went on with other processors.
                layout = self._layout(ny, nx)
            parts = [
                it for each in members for it in self._files(each.isel(time=restarted), layout)
            ]
            self.periods.append(draw.sample(parts, len(parts)))

    def _layout(self, ny, nx):
        draw = self.draw
        ys, xs = ([*sorted({*cuts(draw, n, 2), draw.randrange(1, n)})] for n in (ny, nx))
        if not self.has_land:
            return {"ys": ys, "xs": xs, "halo": draw.randint(0, 2)}
        land = [draw.randrange((len(ys) - 1) * (len(xs) - 1))]
        return {
            "ys": ys,
            "xs": xs,
            "halo": draw.randint(0, 2) * (self.model == "nemo"),
            "land": land,
        }

    def _files(self, whole, layout):
        for part in [whole] if self.model == "whole" else tiles(whole, self.model, **layout):
            kinds = [["temp", "time_bnds"], ["ssh", "heat", "time_bnds"], ["depth"]]
            for each in [part[names] for names in kinds] if self.is_by_variable else [part]:
                yield encoded(self.draw, each, may_repack=self.may_repack)

    def check(self, pool):
        found, expected = (xr.decode_cf(each) for each in (stored(pool), self.expected))
        if self.model == "coordinates":  # Tiles of one row do not show which way the rows run.
            found, expected = found.sortby("y"), expected.sortby("y")
        xr.testing.assert_equal(found, expected)
        assert (found.attrs, found.temp.attrs) == (expected.attrs, expected.temp.attrs)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_splitting_is_put_together_again(pool, tmp_path, monkeypatch, seed):
    splitting = Splitting(seed)
    draw, periods = splitting.draw, splitting.periods
    if draw.random() < 0.5:  # As for files that are far larger, and far more.
        monkeypatch.setattr(_tasks, "_TASK_BYTES", (draw.choice([100, 400]),) * 2)
        monkeypatch.setattr(_tasks, "_TASK_FILES", draw.randint(1, 5))
        monkeypatch.setattr(_tasks, "_BYTES_FOR_AN_OPEN", 1)
        monkeypatch.setattr(_tasks, "_ROW_FILES", draw.randint(1, 3))
        monkeypatch.setattr(_mosaic, "open_files_bytes", lambda: 1)
    cut = draw.randint(1, len(periods))
    allow_gaps = splitting.has_land and splitting.model == "coordinates"
    for number, some in enumerate(filter(None, [periods[:cut], periods[cut:]])):
        paths = save(tmp_path, *itertools.chain(*some), name=f"import{number}")
        how = {"along": splitting.along, "overlap": splitting.overlap, "allow_gaps": allow_gaps}
        import_files(pool, paths, "run", append=number > 0, **how)
    splitting.check(pool)


@pytest.mark.parametrize("seed", SEEDS[: len(SEEDS) // 2])
def test_a_splitting_that_lacks_a_file_never_has_a_silent_gap(pool, tmp_path, seed):
    """It is refused, unless what is left is a whole dataset of fewer steps or variables."""
    splitting = Splitting(1_000_000 + seed)
    parts = [*itertools.chain(*splitting.periods)]
    if len(parts) > 2:
        del parts[splitting.draw.randrange(len(parts))]
    try:
        how = {"along": splitting.along, "overlap": splitting.overlap}
        import_files(pool, save(tmp_path, *parts), "run", **how)
    except ValueError as error:
        refusal = str(error)
    else:
        found, expected = (xr.decode_cf(each) for each in (stored(pool), splitting.expected))
        for name, values in found.data_vars.items():
            xr.testing.assert_equal(values, expected[name].sel(dict(values.indexes)))
        return
    assert "--allow-gaps" in refusal
    assert pool.list() == []
