"""One budget of 256 MiB for a node and its programs: eviction, prefetch, and pooled memory."""

import json
import os
import signal
from pathlib import Path

import pytest

from standins import MIB, wait_until

# Prints, for each sweep, its time and what it added to the connection's account.
SWEEPS = """
    import json
    array, sweeps = pool.open(sys.argv[1]), int(sys.argv[2])
    blocks = array.shape[0] >> 17
    with array.read(sweeps=sweeps) as x:
        for _ in range(sweeps):
            before, start = pool.account(), time.monotonic()
            assert x.sum() == blocks * (blocks + 1) // 2 << 17
            print(json.dumps(pool.account() - before | {"seconds": time.monotonic() - start}))
            if len(sys.argv) > 3:
                input()
"""


def create(stand_ins, name, size_mib, node=0):
    """An array whose every block averages its own number, so that a misplaced one shows.

    It is hidden in noise whose sum wraps to zero, so that no tier can compress it.
    """
    code = """
        blocks, rng = int(sys.argv[2]), np.random.default_rng(pool.node)
        with pool.create(sys.argv[1], blocks << 17, "i8").write() as x:
            for block in range(blocks):
                noise = rng.integers(-(1 << 63), 1 << 63, 1 << 17)
                noise[:1] -= noise.sum()
                x[block << 17 : block + 1 << 17] = noise + (block + 1)
    """
    stand_ins.run(node, code, name, size_mib)


def flash_bytes(account):
    return sum(account[f"hit_{it}_bytes"] for it in ("local_flash", "flash_cache", "peer_flash"))


def sweep_in_step(stand_ins, program, sweeps):
    """Each sweep's account, with the size of node 0's cache at its end."""
    accounts = []
    for _ in range(sweeps):
        account = json.loads(program.hear())
        accounts.append(account | {"cache_bytes": stand_ins.counters("cache_bytes")[0]})
        program.tell()
    program.finish()
    return accounts


@pytest.mark.parametrize("times_memory", [0.6, 1.2, 2, 4])
def test_prefetch_does_not_collapse_over_thirty_sweeps(start_pool, times_memory):
    stand_ins = start_pool(1)  # With no peers to borrow from, the cache is all that there is.
    size = round(256 * times_memory) * MIB
    create(stand_ins, "a", size // MIB)
    before = stand_ins.total("flash_read_bytes")
    sweeps = sweep_in_step(stand_ins, stand_ins.start(0, SWEEPS, "a", 30, "wait"), 30)

    assert min(sweep["cache_bytes"] for sweep in sweeps[1:]) >= min(size, 150 * MIB)
    least = size + sum(max(size - sweep["cache_bytes"], 0) for sweep in sweeps[:-1])
    assert stand_ins.total("flash_read_bytes") - before <= 1.1 * least
    # Bytes stand in for time, which a loaded machine decides. bench/baselines has the times.
    assert flash_bytes(sweeps[29]) <= flash_bytes(sweeps[1]) + size / 20
    assert stand_ins.total("prefetch_wasted_blocks") <= stand_ins.total("prefetched_blocks") / 100
    # Nothing can foresee the first block, which may be all that is missing of an array that fits.
    fetched = sum(map(flash_bytes, sweeps))
    assert fetched <= MIB or stand_ins.total("prefetched_blocks") * MIB >= 0.8 * fetched
    assert stand_ins.total("oom_kills") == 0


@pytest.mark.parametrize(
    "loop",
    [
        "with a.read(sweeps=10) as x: sums = [x.sum() for _ in range(10)]",
        "with a.read() as x: sums = [x.sum() for _ in range(10)]",
        "for _ in range(10):\n    with a.read() as x: x.sum()",
    ],
    ids=["declared", "undeclared", "a transaction each"],
)
def test_320_mib_swept_ten_times_reads_at_most_seven_tenths_of_it(start_pool, loop):
    stand_ins = start_pool(1)
    create(stand_ins, "a", 320)
    stand_ins.command("down")
    stand_ins.up()
    stand_ins.run(0, f"a = pool.open('a')\n{loop}")
    assert 320 * MIB <= stand_ins.total("flash_read_bytes") <= 0.70 * 10 * 320 * MIB


def test_a_job_on_two_of_eight_nodes_reads_no_flash_after_its_first_sweep(start_pool):
    stand_ins = start_pool(8)
    for node in 0, 1:
        create(stand_ins, f"part-{node}", 400, node)
    ranks = [stand_ins.start(node, SWEEPS, f"part-{node}", 6, "wait") for node in (0, 1)]
    flash_reads = []
    for _ in range(5):
        accounts = [json.loads(rank.hear()) for rank in ranks]
        flash_reads.append(stand_ins.total("flash_read_bytes"))
        assert len(flash_reads) == 1 or sum(map(flash_bytes, accounts)) == 0
        if len(flash_reads) == 5:
            stand_ins.kill(6)
            stand_ins.signal(signal.SIGSTOP, 7)
        for rank in ranks:
            rank.tell()
    assert flash_reads[-1] == flash_reads[0]
    # Lenders that die or freeze cost a read from flash, and the sums stay right.
    for rank in ranks:
        assert flash_bytes(json.loads(rank.hear())) > 0
    stand_ins.signal(signal.SIGCONT, 7)


@pytest.mark.parametrize(
    "greed",
    [
        "kept = [bytearray(10_000) for _ in range(10_000)]",
        "import xarray, sklearn.cluster",
        "kept = np.ones(150_000_000, 'u1')",
    ],
)
def test_hazard_9_a_full_cache_gets_no_program_killed(start_pool, greed):
    stand_ins = start_pool(1)
    create(stand_ins, "a", 256)
    program = stand_ins.start(0, f"print()\ninput()\n{greed}")
    program.hear()
    with stand_ins.connect().open("a").read() as x:
        wait_until(lambda: x.sum() and stand_ins.total("cache_bytes") > 160 * MIB, "a full cache")
    program.tell()
    program.finish()
    assert stand_ins.total("oom_kills") == 0


def test_hazard_9_a_resident_view_gives_way_when_its_program_allocates(start_pool):
    stand_ins = start_pool(1)
    create(stand_ins, "a", 140)
    code = """
        with pool.open("a").read(sweeps=30) as x:
            sums = {x.sum() for _ in range(5)}
            kept = [bytearray(10_000) for _ in range(15_000)]
            assert sums == {x.sum()}
    """
    stand_ins.run(0, code)
    assert stand_ins.total("oom_kills") == 0


def test_hazard_11_six_programs_share_a_node_and_a_frozen_one_stops_none(start_pool):
    stand_ins = start_pool(1)
    create(stand_ins, "a", 300)
    programs = [stand_ins.start(0, SWEEPS, "a", 3) for _ in range(6)]
    programs[0].hear()
    programs[0].send_signal(signal.SIGSTOP)
    for program in programs[1:]:
        program.finish()
    programs[0].send_signal(signal.SIGCONT)
    programs[0].finish()
    assert stand_ins.total("oom_kills") == 0


@pytest.mark.parametrize("views", ["none", "dropped", "open"])
def test_an_idle_program_lets_go_of_its_dead_nodes_cache(start_pool, unprivileged, views):
    stand_ins = start_pool(1)
    code = """
        large, small = pool.create("large", 140 << 20, "u1"), pool.create("small", 2 << 20, "u1")
        for start in range(0, 140 << 20, 1 << 19):
            large[start : start + (1 << 19)] = np.random.randint(256, size=1 << 19, dtype="u1")
        small[:] = 7
        with large.read(sweeps=2) as x:
            x.sum()
    """
    stand_ins.run(0, code, uid=unprivileged)
    code = """
        if sys.argv[1] != "none":
            kept = pool.transaction(pool.open("large").read(sweeps=2), pool.open("small").read())
            x, y = kept.__enter__()
            x.sum(), y.sum()
        if sys.argv[1] == "dropped":
            kept.__exit__(None, None, None)
            del x, kept
        print("idle"); input()
        assert sys.argv[1] == "none" or y.min() == y.max() == 7
        assert pool.open("small")[5] == 7
    """
    idle = stand_ins.start(0, code, views, uid=unprivileged)
    assert idle.hear() == "idle"

    def has_cache():
        files = Path(f"/proc/{idle.pid}/task").glob("*/fd/*")
        maps = Path(f"/proc/{idle.pid}/maps").read_text()
        return "saltpan-cache" in maps + "".join(map(os.path.realpath, files))

    assert has_cache()
    stand_ins.kill(0)
    wait_until(lambda: not has_cache(), "the program to let go of the cache", 20)
    stand_ins.up()
    stand_ins.run(0, "pieces = [bytes([1]) * 100_000 for _ in range(1200)]", uid=unprivileged)
    idle.tell()
    idle.finish()
    assert stand_ins.total("oom_kills") == 0
