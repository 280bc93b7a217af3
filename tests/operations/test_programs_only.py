"""Nodes that run programs, and keep no shards and no vote."""

import signal
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest

import saltpan
from archives.sources import field, write_steps
from jobs.launching import launched
from operations.test_flash_alert import metric
from saltpan.transfer import import_files, stage
from standins import COMMAND, MIB, noise, running, wait_until

LOGIN = 5
DATA = noise(1, 24 * MIB)


@pytest.fixture(scope="module")
def site():
    """Five nodes that keep data, one that only runs programs, and an archive."""
    with (
        tempfile.TemporaryDirectory(prefix="saltpan-test-", dir="/var/tmp") as folder,
        running(6, "--programs-only", 1, "--archive", f"files=file://{folder}") as stand_ins,
    ):
        yield stand_ins, Path(folder)


def assert_keeps_nothing(stand_ins, node=LOGIN):
    status = stand_ins.status()
    own = status["nodes"][node]
    assert (own["programs_only"], own["voter"], own["flash_capacity_bytes"]) == (True, False, 0)
    assert status["held_bytes"][str(node)] == 0


def test_programs_write_scratch_arrays_and_spill_on_it(site, all_spilled):
    stand_ins, _ = site
    code = """
        data = np.frombuffer(np.random.default_rng(1).bytes(24 << 20), "u1")
        for name, scratch in (("saved", False), ("scratch", True)):
            with pool.create(name, data.shape, "u1", scratch=scratch).write() as view:
                view[:] = data
        large = np.random.default_rng(2).integers(0, 2**62, 40 << 20)  # Beyond the node's memory.
        again = np.random.default_rng(2)
        for part in np.split(large, 640):
            assert (part == again.integers(0, 2**62, 1 << 16)).all()
    """
    stand_ins.run(LOGIN, code)
    for name in ("saved", "scratch"):
        np.testing.assert_array_equal(stand_ins.connect(0).open(name)[:], DATA)
    assert stand_ins.counters("flash_written_bytes")[LOGIN] > 64 * MIB
    assert_keeps_nothing(stand_ins)


def test_ranks_on_it_take_unsaved_steps(site):
    stand_ins, _ = site
    mixing = Path(__file__).parents[1] / "jobs/mixing.py"
    with launched(stand_ins, 6, [sys.executable, mixing, 1, 24, 5]) as job:
        job.finish()
    assert stand_ins.counters("unsaved_parts")[LOGIN] > 0
    assert_keeps_nothing(stand_ins)


def test_it_reads_and_stages_files_in_place_on_the_others(site):
    (stand_ins, folder), values = site, field(shape=(8, 512, 512))
    paths = write_steps(folder, values, 4, complevel=1, chunksizes=(1, 512, 512))
    import_files(pool := stand_ins.connect(LOGIN), paths, "d", along="time", in_place=True)
    stage(pool, "d")
    np.testing.assert_array_equal(pool.open("d/temp")[:], values)
    stage(pool, "d", keep=True)
    for path in paths:
        path.unlink()
    np.testing.assert_array_equal(stand_ins.connect(0).open("d/temp")[:], values)
    assert_keeps_nothing(stand_ins)


def test_status_shows_it(site):
    stand_ins, _ = site
    (row,) = (it for it in stand_ins.command("status").stdout.splitlines() if "programs-only" in it)
    assert row.split()[:2] == [str(LOGIN), "up"]
    assert stand_ins.counters("programs_only") == [0] * LOGIN + [1]


def test_its_coming_and_going_raises_no_alarm_and_costs_no_loss(start_pool):
    stand_ins = start_pool(7, "--programs-only", 2)
    stand_ins.connect(LOGIN).create("a", DATA.shape, "u1")[:] = DATA
    stand_ins.wait_for_health()

    def is_down_and_named():
        status = stand_ins.status()
        assert status["under_protected_bytes"] in (0, None)
        assert not [it for it in status["problems"] if "5" in it or "6" in it]
        is_named = any("2 programs-only nodes (5, 6) down" in it for it in status["notes"])
        return is_named and status["health"] == "healthy"

    stand_ins.kill(5, wipe=True)
    stand_ins.signal(signal.SIGSTOP, 6)
    wait_until(is_down_and_named, "both to be down")
    stand_ins.kill(0, 1)
    array = stand_ins.connect(2).open("a")

    def has_written():
        try:
            array[0] = DATA[0]
        except (saltpan.Unavailable, saltpan.Refused, saltpan.OutcomeUnknown):
            return False
        return True

    wait_until(has_written, "a commit without two voters")
    stand_ins.signal(signal.SIGCONT, 6)
    stand_ins.up()
    np.testing.assert_array_equal(stand_ins.connect(LOGIN).open("a")[:], DATA)
    assert_keeps_nothing(stand_ins)


def test_a_small_pool_gains_nothing_by_it_and_the_metrics_leave_it_out(start_pool):
    stand_ins = start_pool(1)
    stand_ins.up("--nodes", 3, "--programs-only", 2)
    status = stand_ins.status()
    assert (status["health"], stand_ins.total("voter")) == ("healthy", 1)
    assert any("a pool of 1 node keeps one copy" in it for it in status["notes"])
    stand_ins.command("drain", 2)
    stand_ins.command("down")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        page = f"127.0.0.1:{listener.getsockname()[1]}"
    with open(stand_ins.dir / "conf/node-0.toml", "a") as config:
        config.write(f'metrics = "{page}"\n')
    stand_ins.up()
    wait_until(lambda: metric(page, 'pool_programs_only_nodes{state="up"}') == 2, "the metrics")
    assert metric(page, "pool_nodes{.*}") == 1


def test_a_node_with_shards_and_a_vote_keeps_them_until_it_is_drained(start_pool):
    stand_ins = start_pool(6)
    stand_ins.connect().create("a", DATA.shape, "u1")[:] = DATA
    node = stand_ins.leader()
    stand_ins.stop(node)
    said = stand_ins.command("up", "--node", node, "--set", "programs_only=true").stdout
    assert f"until you run `saltpan drain {node}`" in said
    stand_ins.up()
    stand_ins.wait_for_health()
    assert not stand_ins.counters("programs_only")[node]
    stand_ins.command("drain", node)
    stand_ins.stop(node)
    stand_ins.up()
    stand_ins.wait_for_health()
    assert_keeps_nothing(stand_ins, node)
    others = [it for it in range(6) if it != node]
    stand_ins.kill(node, *others[:2], wipe=True)
    stand_ins.up()
    np.testing.assert_array_equal(stand_ins.connect(node).open("a")[:], DATA)


def test_a_pool_cannot_begin_with_only_such_nodes(tmp_path):
    def refusal(*words):
        done = subprocess.run([COMMAND, *map(str, words)], capture_output=True, text=True)
        assert (done.returncode, done.stderr.count("\n")) == (1, 1)
        return done.stderr

    up = ["up", "--pool", tmp_path / "pool", "--nodes", 2]
    assert "must keep the data" in refusal(*up, "--programs-only", 2)
    assert "must keep the data" in refusal(*up, "--set", "programs_only=true")
    both = ["--set", "programs_only=true", "--set", "directory_only=true"]
    assert "exclude each other" in refusal(*up, *both)
    (config := tmp_path / "node.toml").write_text("""
        id = 0
        address = "127.0.0.1:1"
        seeds = ["127.0.0.1:1"]
        dir = "flash"
        key = "key"
        memory = "256MiB"
        programs_only = true
    """)
    assert "first voter" in refusal("init", "--config", config)
    assert [*tmp_path.iterdir()] == [config]
