"""The directory's replicas: old disks, the log's files, rebuilding, and slow voters."""

import ctypes
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import saltpan
from history.cluster import Cluster
from standins import COMMAND, MIB, StandIns, noise, wait_until

PAGE = 4096


def _keepers(stand_ins: StandIns) -> list[int]:
    """The nodes that have a copy of the directory on their flash."""
    found = stand_ins.dir.glob("node-*/directory/directory-log-*")
    return sorted({int(path.parts[-3].removeprefix("node-")) for path in found})


def _launch(stand_ins: StandIns, *nodes: int) -> None:
    """Start nodes, and give them a second, whether or not the pool lets them join."""
    commands = [
        subprocess.Popen(
            [COMMAND, "up", "--node", str(node)],
            env=stand_ins.env,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for node in nodes
    ]
    wait_until(lambda: all(_answers(stand_ins, node) for node in nodes), "the nodes to start")
    time.sleep(1)
    for command in commands:
        command.kill()
        command.wait()


def _answers(stand_ins: StandIns, node: int) -> bool:
    try:
        stand_ins.connect(node)
    except saltpan.Error:
        return False
    return True


def _assert_holds(stand_ins: StandIns, node: int, arrays: dict[str, np.ndarray]) -> None:
    """Give the pool 20 s to answer at all. Whatever it then says must be right."""
    deadline = time.monotonic() + 20
    while True:
        try:
            pool = stand_ins.connect(node)
            names = pool.list()
            break
        except saltpan.Unavailable:
            if time.monotonic() > deadline:
                raise
    assert set(arrays) <= set(names), f"the directory is now kept by {_keepers(stand_ins)}"
    for name, data in arrays.items():
        assert np.array_equal(pool.open(name)[:], data), name


@pytest.mark.parametrize("first", ["founder", "others"])
def test_saved_data_survives_the_founders_disk_going_back_to_before_the_pool_grew(
    start_pool, first
):
    """Today the founder leads its empty directory alone, and tells the real voters that they are
    none. They delete their logs, and every array is gone for good. "others" is the control."""
    stand_ins = start_pool(1)
    stand_ins.command("down")
    image = stand_ins.dir.parent / "image"
    shutil.copytree(stand_ins.dir / "node-0", image)
    stand_ins.up("--nodes", 8)
    stand_ins.wait_for_health()
    data = noise(1, 8 * MIB)
    stand_ins.connect(3).create("ocean", data.shape, "u1")[:] = data

    stand_ins.kill(*range(8))  # A power cut is no loss,
    shutil.rmtree(stand_ins.dir / "node-0")
    shutil.copytree(image, stand_ins.dir / "node-0")  # and this is one.
    for nodes in [[0], range(1, 8)][:: 1 if first == "founder" else -1]:
        _launch(stand_ins, *nodes)
    time.sleep(3)
    _assert_holds(stand_ins, 3, {"ocean": data})


_LOG_A_FILL_VALUE = """
def log(fill, padding):  # The name is taken, so nothing is made. But the request is logged.
    try:
        pool.create("mine", 1, "V4096", fill_value=np.void(fill), attrs={"a": "x" * padding})
    except saltpan.AlreadyExists:
        pass
pool.create("mine", 1)
while line := input():
    fill, padding, times, pause = line.split()
    for _ in range(int(times)):
        log(bytes.fromhex(fill).ljust(4096, b"\\1"), int(padding))
        time.sleep(float(pause))
    print("done")
"""


def _frame_header(pool: int, generation: int, offset: int) -> bytes:
    """That of an empty batch, as `consensus/store/frame.rs` writes it. None of it is secret."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    fields = b"SPDR" + struct.pack("<HHQQQQQ", 3, 3, pool, generation, offset, 0, xxh3(b"", 0))
    return fields + struct.pack("<Q", xxh3(fields, len(fields)))


@pytest.mark.parametrize("fill", ["like a frame", "harmless"])
def test_no_fill_value_of_a_users_keeps_the_pool_from_restarting(start_pool, second_user, fill):
    """If recovery took a user's bytes in the stale part of a log file for a frame, the voters
    would call their logs damaged. "harmless" is the control."""
    stand_ins = start_pool(5)
    stand_ins.wait_for_health()
    data = noise(2, MIB)
    stand_ins.connect().create("ocean", data.shape, "u1", mode=0o600)[:] = data
    user = stand_ins.start(1, _LOG_A_FILL_VALUE, uid=second_user)

    def log(value: bytes, padding: int, times: int, pause: float = 0) -> None:
        user.tell(f"{value.hex()} {padding} {times} {pause}")
        assert user.hear() == "done"

    def files() -> list[bytes]:
        return [path.read_bytes() for path in stand_ins.dir.glob("node-*/directory/*-log-*")]

    def place_of(value: bytes) -> tuple[int, int]:
        """Logs a large record. Says where most voters have its fill value, and how many do."""
        log(value, 1_000_000, 1, 0.1)
        places = [file.find(value) for file in files() if value in file] or [0]
        return Counter(places).most_common(1)[0]

    # The fifth large record after a snapshot lies in the same place in every pool, give or take
    # two pages. A user would try a few; the test looks at the files, so that once is enough.
    pool_id = int(stand_ins.connect().id, 16) ^ (fill == "harmless")
    log(b"\1", 0, 150)
    before, last = 0, 0
    for attempt in range(60):
        place = 2 * last - before
        lead = -place % PAGE
        value = (b"try %d;" % attempt).ljust(lead, b"\1")[:lead]
        value += _frame_header(pool_id, 2**64 - 1, max(0, place + lead))
        before, (last, voters) = last, place_of(value[:PAGE])
        if last == place and voters >= 3 and 1150 < place // PAGE < 1260:
            break
    # Anybody's small changes now go round both files, and overwrite only that record's beginning.
    log(b"\1", 0, 1200)
    user.tell()
    user.finish()

    stand_ins.command("down")
    _launch(stand_ins, *range(5))
    _assert_holds(stand_ins, 0, {"ocean": data})


@pytest.mark.parametrize("unused_on", ["higher id", "lower id"])
def test_a_rebuilt_directory_that_was_never_used_does_not_replace_a_later_one(
    start_pool, unused_on
):
    """Today, of two rebuilds, that on the node with the higher id wins whenever it returns. The
    voters delete their logs, and all that was saved since is gone. "lower id" is the control."""
    stand_ins = start_pool(8)
    stand_ins.wait_for_health()
    voters = [node["id"] for node in stand_ins.status()["nodes"] if node["voter"]]
    first, second = sorted(voters[:2], reverse=unused_on == "higher id")
    lost = voters[2:]
    stand_ins.kill(*lost, wipe=True)
    stand_ins.command("down")

    def rebuild(node: int) -> None:
        config = stand_ins.dir / "conf" / f"node-{node}.toml"
        stand_ins.command("rebuild-directory", "--config", config, "--yes")

    # The first choice's machine then fails to start, so the operator takes the other survivor.
    rebuild(first)
    rebuild(second)
    others = [node for node in range(8) if node != first]
    _launch(stand_ins, *others)
    stand_ins.command("rebuild-directory", "--accept", first)
    stand_ins.command("doubts", "accept")
    wait_until(lambda: sum(stand_ins.counters("voter")) == 5, "five voters")
    data = noise(3, 8 * MIB)
    stand_ins.connect(second).create("since", data.shape, "u1")[:] = data

    _launch(stand_ins, first)  # It has been mended.
    time.sleep(8)
    _assert_holds(stand_ins, second, {"since": data})


def test_the_log_of_a_pool_that_is_often_restarted_stays_bounded(start_pool):
    """Each start carries the whole log over. If that did not count towards a snapshot, it would
    grow by 3 MB a round, until voters were killed as they started."""
    stand_ins = start_pool(3)
    stand_ins.connect().create("a", 1)
    for _ in range(10):
        array = stand_ins.connect().open("a")
        for digit in range(15):
            array.attrs["history"] = str(digit % 10) * 100_000
        stand_ins.command("down")
        stand_ins.up()
    sizes = [path.stat().st_size for path in stand_ins.dir.glob("node-*/directory/*-log-*")]
    assert max(sizes) < 16 * MIB, "for a directory of 100 KB"


@pytest.mark.parametrize("seeds", [2, 5])
def test_a_pool_restarts_with_new_addresses_if_one_seed_runs(start_pool, seeds):
    """`up` renumbers the pool, also when its nodes are started one by one."""
    stand_ins = start_pool(5)
    stand_ins.wait_for_health()
    data = noise(4, MIB)
    stand_ins.connect().create("ocean", data.shape, "u1")[:] = data
    nodes = stand_ins.status()["nodes"]
    addresses = [node["address"].replace("127.0.0.1", "127.0.0.2") for node in nodes]
    stand_ins.command("down")
    for node, address in enumerate(addresses):
        config = stand_ins.dir / "conf" / f"node-{node}.toml"
        text = re.sub(r"(?m)^address = .*$", f'address = "{address}"', config.read_text())
        config.write_text(re.sub(r"(?ms)^seeds = \[.*?\]", f"seeds = {addresses[:seeds]}", text))
    _launch(stand_ins, *range(5))
    _assert_holds(stand_ins, 0, {"ocean": data})


@pytest.mark.parametrize("disk_delay_ms", [1000, 0])
def test_a_voter_that_crawls_does_not_take_the_leader_over_its_memory(disk_delay_ms):
    """Each of a lagging voter's answers to a heartbeat made the leader queue the same 256 KiB of
    the log again, and the queue was bounded in frames alone. A sound disk is the control."""
    with tempfile.TemporaryDirectory(prefix="saltpan-test-", dir="/var/tmp") as dir:
        cluster, readers = Cluster(Path(dir), 5, None, None, ["256MiB"]), []
        try:
            cluster.start(*cluster.nodes)
            wait_until(cluster.is_protected, "the pool to start")
            (leader,) = [node for node in cluster.status(0)["nodes"] if node["leader"]]
            slow = (leader["id"] + 1) % 5
            array = saltpan.connect(cluster.dir, node=leader["id"]).create("a", 1)
            saltpan.connect(cluster.dir, node=leader["id"]).create("b", 1)
            read = f"b = saltpan.connect({dir!r}, node={leader['id']}).open('b')\nwhile True: b[0]"
            for _ in range(2):  # Each begin is a round of heartbeats.
                readers.append(subprocess.Popen([sys.executable, "-c", f"import saltpan\n{read}"]))

            cluster.signal(signal.SIGSTOP, slow)
            time.sleep(3)
            for digit in range(100):
                array.attrs["history"] = str(digit % 10) * 20_000
            cluster.turn(slow, "delay_ms", disk_delay_ms)
            for _ in range(8):
                cluster.signal(signal.SIGCONT, slow)
                time.sleep(0.3)
                cluster.signal(signal.SIGSTOP, slow)
                time.sleep(1.2)
                status = Path(f"/proc/{leader['pid']}/status").read_text()
                peak_mib = int(status.partition("VmHWM:")[2].split()[0]) >> 10
                assert peak_mib < 256
        finally:
            for reader in readers:
                reader.kill()
                reader.wait()
            cluster.stop()


@pytest.mark.parametrize("role", ["leader", "follower"])
def test_a_slow_disk_under_the_leader_holds_up_no_job(role):
    """A leader applies nothing before its own sync, and each rename goes through the log alone.
    The user's commits must not wait for them all. A follower is the control."""
    with tempfile.TemporaryDirectory(prefix="saltpan-test-", dir="/var/tmp") as dir:
        cluster = Cluster(Path(dir), 5, None, None, ["256MiB"])
        try:
            cluster.start(*cluster.nodes)
            wait_until(cluster.is_protected, "the pool to start")
            nodes = cluster.status(0)["nodes"]
            slow = next(node["id"] for node in nodes if node["leader"] == (role == "leader"))
            pool = saltpan.connect(cluster.dir, node=(slow + 1) % 5)
            array = pool.create("a", 1)
            for rank in range(64):
                pool.create(f"draft/{rank}", 1)
            cluster.turn(slow, "delay_ms", 150)
            for _ in range(30):  # Time to notice the disk.
                array[0] = 1
                time.sleep(0.1)

            with ThreadPoolExecutor(64) as ranks:
                for rank in range(64):
                    ranks.submit(pool.rename, {f"draft/{rank}": f"result/{rank}"})
                time.sleep(0.5)
                started = time.monotonic()
                array[0] = 2
                assert time.monotonic() - started < 5
        finally:
            cluster.stop()
