"""Programs that are killed by their resident size, which counts the cache that they map."""

from collections.abc import Iterator

import pytest

from standins import StandIns, running

FILL = """
with pool.create("sst", (480, 1 << 18), "f4").write() as y:
    for day in range(480):
        y[day] = day + np.random.default_rng(day).random(1 << 18, "f4") / 2
"""

SWEEP = """
def sweep():
    import saltpan
    most_mib = 0
    with saltpan.connect().open("sst").read(sweeps=4) as x:
        for _ in range(4):
            for day, values in enumerate(x):
                assert int(values.max()) == day
                most_mib = max(most_mib, int(open("/proc/self/statm").read().split()[1]) >> 8)
    return most_mib
"""


@pytest.fixture(scope="module")
def cached() -> Iterator[StandIns]:
    with running(1, "--flash", "4GiB", memory="2GiB") as stand_ins:
        stand_ins.run(0, FILL)
        yield stand_ins


def test_a_view_stays_wholly_mapped_where_nothing_limits_the_resident_size(cached):
    assert int(cached.run(0, SWEEP + "print(sweep())")) > 480


def test_views_keep_within_the_limit_that_slurm_gives_a_step(cached):
    limit = "import resource; resource.setrlimit(resource.RLIMIT_RSS, (400 << 20, 400 << 20))\n"
    assert int(cached.run(0, limit + SWEEP + "print(sweep())")) < 300


def test_a_dask_worker_sweeps_more_than_its_memory_limit(cached):
    code = """
from distributed import Client, LocalCluster
options = dict(threads_per_worker=1, dashboard_address=None, host="127.0.0.1")
with LocalCluster(n_workers=1, memory_limit="450MiB", **options) as cluster:
    with Client(cluster) as client:
        print(client.submit(sweep).result())
"""
    assert int(cached.run(0, SWEEP + code).split()[-1]) < 400
