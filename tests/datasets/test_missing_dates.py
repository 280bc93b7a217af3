"""Dates that xarray's encoder refuses in the standard calendar."""

import numpy as np
import pytest
import xarray as xr

from saltpan.xarray import write_dataset

LATE = {"units": "days since 2000-01-01"}
CASES = {
    "missing": (LATE, ["NaT", "NaT"], [np.nan, np.nan]),
    "partly missing": (LATE, ["2000-01-03", "NaT"], [2, np.nan]),
    "named calendar": (LATE | {"calendar": "standard"}, ["2000-01-03", "NaT"], [2, np.nan]),
    "before 1582": (LATE, ["1500-03-01"], [-182562]),
}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("is_chunked", [False, True], ids=["numpy", "dask"])
@pytest.mark.parametrize("case", CASES)
def test_missing_and_early_dates_are_appended(pool, case, is_chunked):
    attrs, dates, counts = CASES[case]
    write_dataset(xr.Dataset({"onset": ("year", [5.0], attrs)}), "d", pool=pool)
    new = xr.Dataset({"onset": ("year", np.array(dates, "M8[s]"))})
    write_dataset(new.chunk(year=1) if is_chunked else new, "d", append_dim="year", pool=pool)
    np.testing.assert_array_equal(pool.open("d/onset")[:], [5, *counts])
