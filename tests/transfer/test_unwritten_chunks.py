"""An unwritten chunk of any type is never imported as the importer's memory."""

import netCDF4
import numpy as np
import pytest


@pytest.mark.parametrize("dtype", ["S1", "u1"], ids=["characters", "control"])
def test_unwritten_characters_are_blank(stand_ins, pool, tmp_path, monkeypatch, dtype):
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w") as file:
        file.createDimension("x", 4000)
        variable = file.createVariable("v", dtype, "x", chunksizes=[100], fill_value=False)
        variable[:100] = np.ones(100, dtype)
    monkeypatch.setenv("MALLOC_PERTURB_", "170")
    stand_ins.command("import", path, "d")
    assert set(pool.open("d/v")[100:].tobytes()) in ({0}, {255})
