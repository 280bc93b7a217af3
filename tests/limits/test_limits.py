"""Whatever a user can make the pool hold is charged to that user, and the others carry on.

The greedy user is `nobody`, and its neighbour another unprivileged user. That the neighbour's
commits also stay quick is checked by the fuzzer of costly calls.
"""

import contextlib

import pytest

from standins import MIB, NOBODY, noise, wait_until

NEIGHBOUR = NOBODY - 1


@contextlib.contextmanager
def neighbour_commits(stand_ins, node=0):
    """Another user commits on `node` throughout, and then once more. No node may die."""
    code = """
        import threading
        told = threading.Thread(target=input)
        told.start()
        array, turn = pool.create("neighbour", (4, 1 << 18), "u1"), 0
        print("ready")
        while True:
            told.join(0.05)
            is_last = not told.is_alive()
            turn += 1
            with array.update(turn % 4) as y:
                y[:] = turn % 251
            assert (array[turn % 4] == turn % 251).all()
            if is_last:
                break
        again = saltpan.connect()
        again.create("neighbour-too", 1000, "u1", attrs={"units": "K"})[::2] = 1
        again.create_snapshot("neighbour", "neighbour-too")
    """
    pids = stand_ins.counters("pid")
    neighbour = stand_ins.start(node, code, uid=NEIGHBOUR)
    assert neighbour.hear() == "ready"
    yield
    neighbour.tell()
    neighbour.finish()
    assert stand_ins.counters("pid") == pids
    assert [node["state"] for node in stand_ins.status()["nodes"]] == ["up"] * len(pids)
    assert stand_ins.total("oom_kills") == 0


def assert_named(stand_ins, words):
    status = stand_ins.status()
    assert status["health"] != "healthy"
    assert any("nobody" in line and words in line for line in status["problems"]), status[
        "problems"
    ]


def assert_healthy_again(stand_ins):
    wait_until(lambda: stand_ins.status()["health"] == "healthy", "the user to be within limits")


HOLD_FLASH = {
    "temporaries": """
        with pool.create("small", 1 << 20, "u1").read() as x:
            kept = np.empty(1 << 30, "u1")
            for start in range(0, len(kept), 1 << 20):
                kept[start : start + (1 << 20)] = block
            print(kept.max())
        """,
    "uncommitted": """
        with pool.create("never", 1 << 30, "u1").write() as y:
            for start in range(0, len(y), 1 << 20):
                y[start : start + (1 << 20)] = block
        """,
}


@pytest.mark.parametrize("what", HOLD_FLASH)
@pytest.mark.parametrize(("quota", "most_mib"), [("1MiB", 80), ("none", 225)])
def test_flash_that_is_not_committed_is_charged_to_its_user(
    start_pool, second_user, what, quota, most_mib
):
    stand_ins = start_pool(3, "--flash", "256MiB")
    stand_ins.command("quota", NOBODY, quota)
    block = "block = np.frombuffer(np.random.default_rng(0).bytes(1 << 20), 'u1')\nif True:"
    with neighbour_commits(stand_ins):
        hog, most = stand_ins.start(0, block + HOLD_FLASH[what], uid=second_user), 0
        while hog.poll() is None:
            most = max(most, *stand_ins.counters("flash_used_bytes"))
        assert "temporaries and uncommitted writes" in hog.stderr.read()
        assert_named(stand_ins, "temporaries and uncommitted writes")
    assert most <= most_mib * MIB
    assert_healthy_again(stand_ins)


def test_repair_has_room_when_writers_have_none(start_pool):
    stand_ins = start_pool(4, "--flash", "128MiB")
    pool = stand_ins.connect()
    pool.create("saved", 8 * MIB, "u1")[:] = noise(0, 8 * MIB)
    stand_ins.kill(3, wipe=True)
    stand_ins.up()
    stand_ins.wait_for_health()
    # Scratch arrays have one copy, which repair leaves alone.
    code = """
        import itertools
        array = pool.create(sys.argv[1], (1000, 1 << 19), "u1", scratch=True)
        try:
            for row in itertools.count():
                array[row] = np.frombuffer(np.random.default_rng(row).bytes(1 << 19), "u1")
        except saltpan.NoSpace:
            pass
    """
    stand_ins.run(0, code, "filler")
    assert min(stand_ins.counters("flash_used_bytes")) > 100 * MIB
    stand_ins.kill(3, wipe=True)
    wait_until(lambda: stand_ins.status()["lost_bytes"], "the loss to be known")
    wait_until(lambda: stand_ins.status()["under_protected_bytes"] == 0, "repair")
    stand_ins.kill(1, wipe=True)
    stand_ins.up()
    assert (pool.open("saved")[:] == noise(0, 8 * MIB)).all()


FILL_DIRECTORY = {
    "attributes": 'pool.create(f"hog/{turn}", 1, "u1", attrs={"text": "x" * 1_000_000})',
    "snapshots": 'pool.create_snapshot(f"hog-{turn}", "large")',
    "scattered writes": "combs[turn, ::2] = 1",
}


@pytest.mark.parametrize("what", FILL_DIRECTORY)
def test_a_user_who_fills_the_directory_stops_nobody_else(start_pool, second_user, what):
    stand_ins = start_pool(3)
    code = f"""
        pool.create("large", 1, "u1", attrs={{"text": "x" * 1_000_000}})
        combs = pool.create("combs", (1000, 10_000), "u1")
        try:
            for turn in range(1000):
                {FILL_DIRECTORY[what]}
        except saltpan.NoSpace as error:
            print(error)
    """
    with neighbour_commits(stand_ins):
        assert "directory" in stand_ins.run(1, code, uid=second_user)
        assert_named(stand_ins, "directory's memory")
        stand_ins.run(1, 'pool.create("more", 10_000, "u1")[::2] = 1', uid=NEIGHBOUR)
    for name in stand_ins.connect().list_snapshots():
        stand_ins.command("snapshot", "rm", name)
    stand_ins.command("rm", *stand_ins.connect().list())
    assert_healthy_again(stand_ins)


def test_listings_of_more_than_a_frame_work(start_pool):
    stand_ins = start_pool(3, memory="1GiB")
    pool, names = stand_ins.connect(), [f"set/{number:02}" for number in range(17)]
    for name in names:
        pool.create(name, 1, "u1", attrs={"text": name * 170_000})
        pool.create_snapshot(name, name)
    assert pool.list() == pool.list_snapshots() == names
    assert len(stand_ins.command("ls").stdout.splitlines()) == 18
    assert len(stand_ins.command("snapshot", "ls").stdout.splitlines()) == 18
    for snapshot in (pool.snapshot("set"), pool.create_snapshot("all", "set")):
        assert [snapshot[name].attrs["text"] for name in names] == [n * 170_000 for n in names]
    assert stand_ins.status()["health"] == "healthy"


HOLD_MEMORY = {
    "connections": "kept.append(saltpan.connect())",
    "tiny views": "with small.read() as x: kept.append(x)",
    "open transactions": "(txn := small.append(1).copying()).__enter__(); kept.append(txn)",
}


@pytest.mark.parametrize("what", HOLD_MEMORY)
def test_a_user_who_fills_a_nodes_memory_locks_nobody_out(start_pool, second_user, what):
    stand_ins = start_pool(3)
    code = f"""
        files = resource.RLIMIT_NOFILE
        resource.setrlimit(files, [resource.getrlimit(files)[1]] * 2)
        small, kept = pool.create("small", 10, "u1"), []
        try:
            while True:
                {HOLD_MEMORY[what]}
        except saltpan.Unavailable as error:
            print(len(kept), error)
        input()
    """
    with neighbour_commits(stand_ins):
        hog = stand_ins.start(0, code, uid=second_user)
        count, _, error = hog.hear().partition(" ")
        assert int(count) >= 200
        assert "share of a node's memory" in error
        assert_named(stand_ins, "on node 0")
        stand_ins.connect(0).create("operator", 10, "u1")[:] = 1
    hog.tell()
    hog.finish()
    assert_healthy_again(stand_ins)


def test_a_job_of_many_programs_shares_one_node(start_pool):
    """Each has a connection and views of its own."""
    stand_ins, programs = start_pool(3), 72
    data = noise(0, programs * MIB).reshape(programs, -1)
    pool = stand_ins.connect()
    pool.create("in", data.shape, "u1")[:] = data
    pool.create("out", data.shape, "u1")
    code = """
        import threading
        barrier = threading.Barrier(int(sys.argv[1]), timeout=120)
        def rank(number):
            own = saltpan.connect()
            barrier.wait()
            with own.open("in").read(number) as x, own.open("out").write(number) as y:
                y[:] = x
            barrier.wait()
        with concurrent.futures.ThreadPoolExecutor(barrier.parties) as ranks:
            list(ranks.map(rank, range(barrier.parties)))
    """
    stand_ins.run(0, "import concurrent.futures\nif True:" + code, programs)
    assert (pool.open("out")[:] == data).all()
    assert stand_ins.total("oom_kills") == 0


def test_a_range_with_steps_over_a_few_tiles_of_a_vast_array_begins_at_once(pool):
    array = pool.create("vast", (8192, 1 << 44), "u1")
    for start in range(0, 256, 32):
        array[:, start : start + 8] = 1
    with array.write(slice(None, None, 2), timeout=60).copying():
        pass
    assert array[8190, :9].tolist() == [1] * 8 + [0]
