"""An append hands its staged bytes over, and so needs their room once."""

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.pool import STAGING_PREFIX
from saltpan.transfer import import_files
from standins import MIB, noise

STEPS = 16


def save(folder, number, **others):
    values, time = noise(number, STEPS * MIB).reshape(STEPS, MIB), STEPS * number + np.arange(STEPS)
    data = xr.Dataset({"v": (("t", "x"), values), **others}, {"t": time})
    data.to_netcdf(path := folder / f"{number}.nc")
    return path


def test_an_append_that_fits_once_is_written_once(start_pool, tmp_path):
    stand_ins = start_pool(3)
    pool, paths = stand_ins.connect(), [save(tmp_path, number) for number in range(2)]
    import_files(pool, paths[:1], "run", along="t")
    array, before = pool.open("run/v"), pool.snapshot("run")
    written = stand_ins.total("flash_written_bytes")
    stand_ins.command("quota", array.owner, f"{2.5 * STEPS:.0f}MiB")
    with pytest.raises(saltpan.NoSpace, match="32 MiB, since this append changes more"):
        import_files(pool, [save(tmp_path, 2, new=("y", [1]))], "run", along="t", append=True)
    import_files(pool, paths[1:], "run", along="t", append=True)
    assert stand_ins.total("flash_written_bytes") - written < 1.5 * written
    assert (len(before["run/v"]), pool.list(STAGING_PREFIX)) == (STEPS, [])
    assert array.history()[0]["bytes"] == STEPS * MIB
    stand_ins.kill(1, wipe=True)
    wanted = np.concatenate([noise(number, STEPS * MIB) for number in range(2)])
    np.testing.assert_array_equal(array[...].ravel(), wanted)
