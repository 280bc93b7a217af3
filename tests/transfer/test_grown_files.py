"""Files that have grown since they were imported never store a step twice."""

import numpy as np
import pytest
import xarray as xr


@pytest.mark.parametrize("case", ["tiles", "members", "control"])
def test_overlap_never_stores_a_step_twice(stand_ins, pool, tmp_path, case):
    def load(steps, *flags):
        for n in range(1 if case == "control" else 2):
            place = {"domain_decomposition": [1, 2, n + 1, n + 1]}
            labels = {"tiles": {"x": ("x", [n], place)}, "members": {"member": n}}.get(case)
            data = xr.Dataset({"v": (("time", "x"), np.c_[steps])}, labels)
            data.to_netcdf(tmp_path / f"{n}.nc")
        along = ["--along=time", "--by=time=order", *["--along=member"] * (case == "members")]
        stand_ins.command("import", tmp_path / "*.nc", "d", *along, *flags, check=False)

    load([1, 2])
    load([1, 2, 3], "--append", "--overlap=first")
    assert np.atleast_2d(pool.open("d/v")[..., 0])[0].tolist() in ([1, 2], [1, 2, 3])
