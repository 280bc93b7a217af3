"""An import that ends while the pool still awaits some nodes keeps what it has copied."""

from concurrent.futures import Executor, ThreadPoolExecutor, wait

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.transfer import import_files
from standins import wait_until

FILES, POINTS = 3, 2 << 20


class CtrlCBeforeTheLastCopy(Executor):
    def map(self, function, *iterables):
        calls = [*zip(*iterables, strict=True)]
        for arguments in calls:
            if "_do_task" in repr(function) and arguments is calls[-1]:
                raise KeyboardInterrupt
            yield function(*arguments)


@pytest.mark.parametrize("late", [3, pytest.param(2, id="control")])
def test_an_import_resumes_in_a_pool_that_is_starting(start_pool, tmp_path, late):
    nodes = start_pool(8, "--set", "repair_grace_s=600")
    values = np.random.default_rng(0).random((FILES, POINTS))
    paths = [tmp_path / f"{day}.nc" for day in range(FILES)]
    for day, path in enumerate(paths):
        xr.Dataset({"t": (("time", "x"), values[[day]])}, {"time": [day]}).to_netcdf(path)
    nodes.wait_for_health()
    order = [it["id"] for it in sorted(nodes.status()["nodes"], key=lambda it: not it["voter"])]

    def load(**options):
        import_files(nodes.connect(order[0]), paths, "ocean", along="time", jobs=1, **options)

    with pytest.raises(KeyboardInterrupt):
        load(executor=CtrlCBeforeTheLastCopy())
    nodes.kill(*order)
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda node: nodes.command("up", "--node", node), order[:-late]))
        wait_until(lambda: nodes.counters("state").count("down") == late, "the leases to end")
        assert nodes.status()["lost_bytes"] == 0
        resumed = threads.submit(load)
        wait([resumed], 10)  # It may wait for the others, or raise `Unavailable`.
        nodes.up()
        try:
            resumed.result()
        except saltpan.Unavailable:
            load()
    assert np.array_equal(nodes.connect().open("ocean/t")[:], values)
