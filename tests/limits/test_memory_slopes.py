"""A node's heap against each thing that a load can have many of.

Each case runs a load of size n, and then of 4n. Whatever it keeps may grow the heap only by
what its user is charged, once the caches are full. Whatever it does at once must fit the node's
budgets, and never reach the gate on the heap.
`SALTPAN_SLOPE_SCALE=10` makes the loads ten times as large.
"""

import contextlib
import os
import select
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import zarr

import saltpan
from standins import MIB, StandIns, noise

SCALE = int(os.environ.get("SALTPAN_SLOPE_SCALE", "1"))
NODE = 2
ITEMS, STEP = 1 << 17, 16
# A full cache frees a quarter at a time, and a voter's log comes and goes.
SWING_BYTES = 6 * MIB

Kept = contextlib.ExitStack
# Sets a load up, and gives what adds one more unit of it.
Load = Callable[[StandIns, Kept], Callable[[int], None]]


def heap(stand_ins: StandIns, name: str = "heap_bytes", node: int = NODE) -> int:
    time.sleep(0.3)  # The governor publishes it ten times a second at least.
    return stand_ins.status()["nodes"][node][name]


def fragmented(pool: saltpan.Pool, name: str) -> saltpan.Array:
    """Its map has 8,192 entries. A snapshot keeps that version from compaction."""
    array = pool.create(name, ITEMS, "f4")
    array[::STEP] = 1.5
    pool.create_snapshot(f"of-{name}", name)
    return array


def keep_open(kept: Kept, array: saltpan.Array, first: int = 0) -> None:
    """Opens a range that meets all of a fragmented map, and reads it."""
    values = np.empty(ITEMS // 1024, "f4")
    kept.enter_context(array.read(np.s_[first * STEP :: 1024]).copying()).read_into(values)
    assert (values == 1.5).all()


def ranges_of_an_old_version(stand_ins: StandIns, kept: Kept) -> Callable[[int], None]:
    """DRC3 and LIM8."""
    array = fragmented(pool := stand_ins.connect(NODE), "a")
    array[:] = 2
    assert array[5] == 2
    old = pool.open_snapshot("of-a")["a"]
    return lambda number: keep_open(kept, old, number % 64)


def ranges_of_several_arrays_in_turn(stand_ins: StandIns, kept: Kept) -> Callable[[int], None]:
    """MEM3."""
    pool = stand_ins.connect(NODE)
    names = [fragmented(pool, name).name for name in "uvw"]
    arrays = [pool.open_snapshot(f"of-{name}")[name] for name in names]
    return lambda number: keep_open(kept, arrays[number % 3])


def ranges_of_many_versions(stand_ins: StandIns, kept: Kept) -> Callable[[int], None]:
    array = fragmented(stand_ins.connect(NODE), "a")
    writer = stand_ins.connect(0).open("a")

    def add(number: int) -> None:
        writer[1] = number + 1
        keep_open(kept, array)

    return add


def levels_of_a_tiled_field(stand_ins: StandIns, kept: Kept) -> Callable[[int], None]:
    """DRC1."""
    grid, side, levels, ranks = 64, 4, 64, 128
    writer = stand_ins.connect(0).create("a", (levels, grid * side, grid * side), "f4")
    together = threading.Barrier(ranks)

    def write(first: int) -> None:
        for rank in range(first, grid * grid, ranks):
            y, x = (side * it for it in divmod(rank, grid))
            with writer.write(np.s_[:, y : y + side, x : x + side]).copying() as tile:
                together.wait(60)
                tile.write_from(np.full(levels * side * side, rank + 1, "f4"))
                together.wait(60)

    with ThreadPoolExecutor(ranks) as threads:
        list(threads.map(write, range(ranks)))
    array, opened = stand_ins.connect(NODE).open("a"), []

    def add(number: int) -> None:
        opened.append(kept.enter_context(array.read(number % levels).copying()))
        # An early one, whose page may have been dropped by now.
        opened[number // 2].read_into(row := np.empty(grid * side, "f4"))
        assert (row == 1 + np.arange(grid).repeat(side)).all()

    return add


def small_commits(stand_ins: StandIns, _: Kept) -> Callable[[int], None]:
    array = stand_ins.connect(NODE).create("a", (16, 1 << 16), "i8")

    def add(number: int) -> None:
        with ThreadPoolExecutor(16) as threads:
            list(threads.map(lambda row: array.__setitem__((row, 0), number + 1), range(16)))

    return add


def arrays_that_come_and_go(stand_ins: StandIns, _: Kept) -> Callable[[int], None]:
    pool = stand_ins.connect(NODE)

    def add(number: int) -> None:
        array = pool.create(f"a{number}", 1 << 14, "f4")
        array[::STEP] = 1.5
        assert array[:].sum() == 1536
        pool.delete(array.name)

    return add


@pytest.mark.parametrize(
    "load",
    [
        ranges_of_an_old_version,
        ranges_of_several_arrays_in_turn,
        ranges_of_many_versions,
        levels_of_a_tiled_field,
        small_commits,
        arrays_that_come_and_go,
    ],
)
def test_what_a_load_keeps_takes_only_what_it_is_charged(start_pool, load: Load) -> None:
    stand_ins, size, heaps = start_pool(3, memory="128MiB"), 25 * SCALE, []
    with Kept() as kept:
        add = load(stand_ins, kept)
        for numbers in (range(size), range(size, 4 * size)):
            for number in numbers:
                add(number)
            heaps.append(heap(stand_ins))
    # A transaction of one range is charged about 4 KiB, and takes up to twice that.
    assert heaps[1] - heaps[0] < SWING_BYTES + 3 * size * (8 << 10), heaps
    assert stand_ins.total("heap_waits") == 0


@pytest.fixture
def archived(start_pool, public_dir: Path) -> Callable[..., StandIns]:
    archive = f"files=file://{public_dir}"
    return lambda nodes, **more: start_pool(nodes, "--archive", archive, "--flash", "1GiB", **more)


def test_tiny_chunks_in_place_take_a_bounded_part_of_the_heap(archived, public_dir: Path) -> None:
    """TIR2."""
    check_tiny_chunks(archived(1, memory="64MiB"), public_dir, 24_000 * SCALE)


@pytest.mark.open_bug("MEM4", raises=saltpan.Unavailable, shows="rarely")
def test_so_do_a_million_of_them_in_one_read(archived, public_dir: Path) -> None:
    (stand_ins := archived(1, memory="64MiB")).may_run_out_of_memory = True
    check_tiny_chunks(stand_ins, public_dir, 240_000)


def check_tiny_chunks(stand_ins: StandIns, public_dir: Path, size: int) -> None:
    heaps = []
    values = np.arange(4 * size * 8, dtype="f4").reshape(-1, 8)
    with netCDF4.Dataset(public_dir / "a.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.createDimension("time", None)
        file.createDimension("station", 8)
        file.createVariable("time", "f8", ("time",))
        file.createVariable("u", "f4", ("time", "station"))
        file["time"][:], file["u"][:] = np.arange(len(values)), values
    stand_ins.command("import", "--in-place", public_dir / "a.nc", "d")
    array = stand_ins.connect().open("d/u")
    for rows in (np.s_[:size], np.s_[size:]):
        assert np.array_equal(array[rows], values[rows])
        heaps.append(heap(stand_ins, node=0))
    # The chunks that the flash has not taken have a cache too, which a timer empties.
    assert heaps[1] - heaps[0] < 2 * SWING_BYTES, heaps


def test_many_nodes_that_read_one_chunk_take_little_of_its_home(archived, public_dir: Path) -> None:
    """MEM1."""
    stand_ins = archived(nodes := 24)
    values = np.random.default_rng(0).random(8 * MIB, "f4").view("u1").reshape(32, MIB)
    group = zarr.open_group(public_dir / "a.zarr", mode="w")
    options = {"chunks": values.shape, "dimension_names": ("y", "x")}
    group.create_array("t", shape=values.shape, dtype="u1", **options)[:] = values
    stand_ins.command("import", "--in-place", public_dir / "a.zarr", "d")
    arrays = [stand_ins.connect(node).open("d/t") for node in range(nodes)]

    def read(number: int) -> bool:
        index = number // nodes
        return np.array_equal(arrays[number % nodes][index], values[index])

    assert all(at_once(32 * nodes, read))
    assert 0 < max(stand_ins.counters("heap_peak_bytes")) < 128 * MIB
    assert stand_ins.total("heap_waits") == 0


def at_once(count: int, work: Callable[[int], object]) -> list[object]:
    together = threading.Barrier(count)
    with ThreadPoolExecutor(count) as threads:
        return list(threads.map(lambda it: (together.wait(60), work(it))[1], range(count)))


def test_strided_writes_that_end_together_take_turns(start_pool) -> None:
    """LIM7. Few of them fit the directory, so a clear refusal is a right answer."""
    stand_ins = start_pool(6)
    array = stand_ins.connect(5).create("a", (count := 96, 256, 512), "f4")

    def write(plane: int) -> bool:
        with contextlib.suppress(saltpan.NoSpace, saltpan.Refused):
            array[plane, :, ::2] = plane + 1
            return True
        return False

    for plane, is_committed in enumerate(at_once(count, write)):
        assert array[plane, 255, 510] == (plane + 1) * is_committed
    assert heap(stand_ins, "heap_peak_bytes", 5) < 80 * MIB
    assert stand_ins.total("heap_waits") == 0


@contextlib.contextmanager
def users(stand_ins: StandIns, count: int) -> Iterator[list[saltpan.Pool]]:
    """A connection of each. This process is outside the node's cap."""
    if os.geteuid() != 0:
        pytest.skip("only root can connect as other users")
    pools = []
    for uid in range(61_001, 61_001 + count):
        os.seteuid(uid)
        try:
            pools.append(stand_ins.connect(NODE))
        finally:
            os.seteuid(0)
    yield pools


def test_many_users_who_read_a_fragmented_array_share_one_total(start_pool) -> None:
    """LIM9."""
    stand_ins, values = start_pool(3), noise(0, MIB).view("f4")
    array = stand_ins.connect().create("a", len(values), "f4")
    array[:] = values
    array[::17] = values[::17]
    array.pool.create_snapshot("now", "a")
    with users(stand_ins, 40) as pools:
        arrays = [it.open_snapshot("now")["a"] for it in pools]
        assert all(at_once(160, lambda it: arrays[it % 40][:].tobytes() == values.tobytes()))
    assert heap(stand_ins, "heap_peak_bytes") < 112 * MIB
    assert stand_ins.total("heap_waits") == 0


@pytest.mark.open_bug("BRK2", raises=AssertionError, shows="often")
def test_idle_views_of_many_users_and_reads_of_points_fit_together(start_pool) -> None:
    stand_ins, shape = start_pool(5, "--flash", "300MiB"), (64, 256, 1024)
    stand_ins.may_run_out_of_memory = True
    values = noise(0, 64 * MIB).view("i4").reshape(shape)
    stand_ins.connect().create("a", shape, "i4")[:] = values
    status, peak_bytes = Path(f"/proc/{stand_ins.counters('pid')[NODE]}/status"), 0

    def sample(seed: int) -> bool:
        at = tuple(np.random.default_rng([seed, it]).integers(0, it, 5000) for it in shape)
        with contextlib.suppress(saltpan.Error):
            return np.array_equal(arrays[36 + seed % 4].vindex[at], values[at])
        return False

    with users(stand_ins, 40) as pools, Kept() as kept, ThreadPoolExecutor(32) as threads:
        arrays = [it.open("a") for it in pools]
        for array in arrays[:36]:
            view = kept.enter_context(array.read(sweeps=30))
            assert view.sum() == view.sum()
        reads = [threads.submit(sample, seed) for seed in range(32)]
        while not all(it.done() for it in reads):
            with contextlib.suppress(OSError):
                lines = map(str.split, status.read_text().splitlines())
                own = (int(it[1]) << 10 for it in lines if it[0] in ("RssAnon:", "RssShmem:"))
                peak_bytes = max(peak_bytes, sum(own))
            time.sleep(0.01)
        with contextlib.suppress(saltpan.Error):
            kept.close()
    assert peak_bytes < 240 * MIB
    assert all(it.result() for it in reads)


SUM_AND_KEEP_A_VIEW = """
import os, sys, saltpan
os.seteuid(int(sys.argv[2]))
with saltpan.connect(node=int(sys.argv[1])).open("a").read() as view:
    print(view.sum(), flush=True)
    input()
"""


@pytest.mark.open_bug("BRK5", raises=AssertionError, shows="often")
def test_idle_views_of_many_users_fit_the_smallest_node(start_pool) -> None:
    """The programs are outside the node's cap. One may have to wait, but the node must live."""
    if os.geteuid() != 0:
        pytest.skip("only root can connect as other users")
    stand_ins, shape = start_pool(5, "--flash", "300MiB", memory="64MiB"), (16, 256, 1024)
    stand_ins.may_run_out_of_memory = True
    values = noise(0, 16 * MIB).view("i4").reshape(shape)
    stand_ins.connect().create("a", shape, "i4", mode=0o644)[:] = values
    status = Path(f"/proc/{stand_ins.counters('pid')[NODE]}/status")
    with Kept() as kept:
        for uid in range(61_001, 61_023):
            command = [sys.executable, "-c", SUM_AND_KEEP_A_VIEW, str(NODE), str(uid)]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            program = kept.enter_context(subprocess.Popen(command, env=stand_ins.env, **pipes))
            kept.callback(program.kill)
            if not select.select([program.stdout], [], [], 10)[0] or not program.stdout.readline():
                break
        # A process that has been killed has no memory, even before it is reaped.
        assert status.exists()
        assert "RssAnon" in status.read_text()
    if uid == 61_001:
        pytest.fail("not even the first user has summed a view")


@pytest.mark.slow
def test_a_points_series_takes_no_more_for_spanning_more(start_pool) -> None:
    """DSK2. The frames' indexes are a 16,000th of what it spans."""
    stand_ins, planes = start_pool(3, "--flash", "400MiB", memory="64MiB"), 16_384 * SCALE
    stand_ins.connect().create("a", (planes, 1024, 1024), "f4")
    plane = np.full(1 << 20, 35, "f4")

    def write(first: int) -> None:
        array = stand_ins.connect(first // 1024 % 2).open("a")
        with array.write(np.s_[first : first + 1024]).copying() as transaction:
            for step in range(1024):
                transaction.write_from(plane, start=step << 20)

    with ThreadPoolExecutor(2) as threads:
        list(threads.map(write, range(0, planes, 1024)))
    peaks = []
    # Its first process has held shards for the writers.
    stand_ins.stop(NODE)
    stand_ins.up()
    stand_ins.wait_for_health()
    array = stand_ins.connect(NODE).open("a")
    for end in (planes // 4, planes):
        assert (array[:end:4, 5, 7] == 35).all()
        peaks.append(heap(stand_ins, "heap_peak_bytes"))
    assert peaks[1] - peaks[0] < 2 * MIB * SCALE, peaks


def test_a_voter_starts_in_no_more_than_it_ran_in(start_pool) -> None:
    stand_ins = start_pool(3)
    pool = stand_ins.connect()
    for number in range(12):
        pool.create(f"a{number}", 4, "f4", attrs={"history": "x" * 1_000_000})
    running_bytes = heap(stand_ins, "heap_peak_bytes")
    stand_ins.kill(NODE)
    stand_ins.up()
    stand_ins.wait_for_health()
    assert len(stand_ins.connect(NODE).list()) == 12
    assert heap(stand_ins, "heap_peak_bytes") < running_bytes + SWING_BYTES
