"""The `saltpan` command: starting, stopping and looking at a pool."""

import fcntl
import json
import os
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import saltpan
from standins import COMMAND, MIB, NOBODY, StandIns, noise, running, wait_until

FIELDS = {"id", "state", "pid", "dir", "voter", "leader", "memory_peak_bytes", "flash_used_bytes"}
FIELDS |= {"flash_read_bytes", "flash_written_bytes", "data_sent_bytes", "control_messages_sent"}


def config(stand_ins, node):
    return tomllib.loads((stand_ins.dir / f"conf/node-{node}.toml").read_text())


def cgroup(stand_ins, node):
    if "cgroup" not in config(stand_ins, node):
        pytest.skip("this user may not make cgroups")
    return Path(config(stand_ins, node)["cgroup"])


@pytest.mark.parametrize("nodes", [1, 2, 4, 8])
def test_up_returns_with_every_voter_seated_and_commits_working(start_pool, nodes):
    stand_ins = start_pool(nodes)
    status = stand_ins.status()
    assert [node["state"] for node in status["nodes"]] == ["up"] * nodes
    assert all(node.keys() >= FIELDS for node in status["nodes"])
    assert sum(node["voter"] for node in status["nodes"]) == min(nodes, 5)
    assert sum(node["leader"] for node in status["nodes"]) == 1
    assert ("five voters" in stand_ins.command("status").stdout) == (nodes < 5)
    stand_ins.connect(nodes - 1).create("a", 3, "i4")[:] = [1, 2, 3]
    assert list(stand_ins.connect(0).open("a")[:]) == [1, 2, 3]


@pytest.mark.parametrize("attempt", range(8))
def test_every_node_commits_as_soon_as_up_returns(start_pool, attempt):
    # Which nodes join early, and so must still hear of the others, is a matter of chance.
    stand_ins = start_pool(4)
    for node in range(4):
        stand_ins.connect(node).create(f"a{node}", 1000, "i4")[:] = attempt


def test_up_keeps_to_the_ports_that_it_is_given(start_pool):
    stand_ins = start_pool(3)
    first, last = map(int, stand_ins.env["SALTPAN_PORTS"].split("-"))
    for node in range(3):
        assert first <= int(config(stand_ins, node)["address"].rpartition(":")[2]) <= last
    for bad in ("20000", "0-9", "9-1", "1-70000"):
        env = stand_ins.env | {"SALTPAN_PORTS": bad}
        done = subprocess.run([COMMAND, "up", "--nodes=4"], env=env, capture_output=True, text=True)
        assert done.returncode != 0
        assert f'SALTPAN_PORTS is "{bad}"' in done.stderr


def test_down_stops_even_frozen_nodes_and_data_stays(start_pool):
    stand_ins = start_pool(3)
    stand_ins.connect().create("a", 1000, "i4")[:] = 7
    stand_ins.signal(signal.SIGSTOP, 1)
    stand_ins.command("down")
    status = stand_ins.status()
    assert [node["state"] for node in status["nodes"]] == ["down"] * 3
    assert status["under_protected_bytes"] is None, "what is unknown must not look like zero"
    assert not any(Path(config(stand_ins, k).get("cgroup", "/none")).exists() for k in range(3))
    stand_ins.command("down")
    stand_ins.up()
    assert (stand_ins.connect(1).open("a")[:] == 7).all()


def test_a_pool_comes_back_when_every_port_has_been_taken(start_pool):
    stand_ins = start_pool(5)
    stand_ins.connect().create("a", 1000, "i4")[:] = 7
    ports = [int(node["address"].split(":")[1]) for node in stand_ins.status()["nodes"]]
    stand_ins.command("down")
    squatters = [socket.create_server(("127.0.0.1", port)) for port in ports]
    try:
        stand_ins.up()
    finally:
        for squatter in squatters:
            squatter.close()
    assert (stand_ins.connect(4).open("a")[:] == 7).all()


def test_nodes_can_be_started_one_at_a_time(start_pool):
    stand_ins = start_pool(3)
    stand_ins.command("down")
    for node in range(3):
        stand_ins.up("--node", node)
    stand_ins.connect(2).create("a", 1, "i4")[:] = 1


def test_many_pools_start_at_once():
    def start_and_commit(_):
        with running(3) as stand_ins:
            stand_ins.run(0, "pool.create('a', 1, 'i4')[:] = 1")

    with ThreadPoolExecutor(6) as threads:
        list(threads.map(start_and_commit, range(6)))


def test_racing_ups_found_one_pool_and_each_waits_for_it(public_dir):
    command = [COMMAND, "--pool", public_dir / "pool"]
    up = [*command, "up", "--nodes", "5"]
    racers = [subprocess.Popen(up, stdout=subprocess.PIPE, text=True) for _ in range(3)]
    said = [racer.communicate(timeout=120)[0] for racer in racers]
    subprocess.run([*command, "down"], check=True)
    assert all("5 of 5 nodes up, 5 voters" in text for text in said), said


def test_a_killed_node_shows_at_once_and_can_be_restarted_at_once(start_pool):
    stand_ins = start_pool(6)
    before = stand_ins.status()["nodes"][5]
    stand_ins.kill(5)
    after = stand_ins.status()["nodes"][5]
    assert after.keys() >= FIELDS
    assert (after["state"], after["pid"], after["dir"]) == ("down", before["pid"], before["dir"])
    stand_ins.up()
    stand_ins.signal(signal.SIGKILL, 5)
    stand_ins.up("--node", 5)
    assert stand_ins.status()["nodes"][5]["state"] == "up"


def test_status_answers_and_advises_when_most_nodes_are_frozen(start_pool):
    stand_ins = start_pool(5)
    stand_ins.signal(signal.SIGSTOP, 0, 1, 2)
    started = time.monotonic()
    status = stand_ins.status()
    assert time.monotonic() - started < 5
    assert status["health"] == "unavailable"
    assert "rebuild-directory" in " ".join(status["problems"])
    assert [node["answering"] for node in status["nodes"]] == [False] * 3 + [True] * 2
    assert stand_ins.command("doctor", check=False).returncode != 0
    stand_ins.signal(signal.SIGCONT, 0, 1, 2)
    stand_ins.wait_for_health()


def test_once_status_says_down_the_pool_knows_what_is_lost(start_pool):
    stand_ins = start_pool(5)
    stand_ins.connect(4).create("a", 30 << 20, "u1", scratch=True)[:] = 1
    array = stand_ins.connect(0).open("a")
    stand_ins.kill(4)
    status = stand_ins.status()
    assert (status["nodes"][4]["state"], status["lost_bytes"]) == ("down", 30 << 20)
    with pytest.raises(saltpan.RangeLost), array.read():
        pass


def test_exec_becomes_the_program(stand_ins):
    script = "echo $$ $SALTPAN_NODE; exit 7"
    command = [COMMAND, "exec", "--node", "2", "--", "sh", "-c", script]
    with subprocess.Popen(command, env=stand_ins.env, stdout=subprocess.PIPE, text=True) as shell:
        assert shell.stdout.read().split() == [str(shell.pid), "2"]
    assert shell.returncode == 7


def test_hazard_9_a_greedy_program_is_killed_and_its_node_is_not(start_pool, monkeypatch):
    monkeypatch.setenv("SALTPAN_HEAP", "all")  # Otherwise it would spill, and live.
    stand_ins = start_pool(1, memory="128MiB")
    pid = stand_ins.status()["nodes"][0]["pid"]
    assert str(pid) in (cgroup(stand_ins, 0) / "cgroup.procs").read_text().split()
    assert stand_ins.start(0, "b'x' * (400 << 20)").wait() == -signal.SIGKILL
    wait_until(lambda: stand_ins.total("oom_kills") == 1, "the kill to be counted")
    node = stand_ins.status()["nodes"][0]
    assert (node["state"], node["pid"]) == ("up", pid)


def test_an_unprivileged_user_runs_a_pool_under_a_long_path(public_dir, second_user):
    command = shutil.copy(COMMAND, public_dir)

    def run(*args):
        line = [command, *args, "--pool", public_dir / ("long" * 40)]
        as_user = {"user": second_user, "group": second_user, "extra_groups": [], "cwd": "/"}
        return subprocess.check_output(line, text=True, timeout=120, **as_user)

    try:
        assert "does not enforce" in run("up", "--nodes", "3", "--memory", "256MiB")
        run("quota", "0", "1GiB")
        assert json.loads(run("status", "--json"))["health"] == "healthy"
        run("doctor")
    finally:
        run("down")


def test_another_user_reaches_the_sockets_but_not_the_key_or_the_flash(stand_ins, second_user):
    code = """
        pool.create("theirs", 1, "i4")[:] = 1
        print(*(os.access(f"{sys.argv[1]}/{name}", os.R_OK) for name in ["key", "node-0", "log"]))
        """
    assert stand_ins.run(0, code, stand_ins.dir, uid=second_user) == "False False False"


def test_locks_on_what_every_user_can_open_hold_nothing_up(start_pool):
    stand_ins = start_pool(1)
    stand_ins.kill(0)
    pool_dir = os.open(stand_ins.dir, os.O_RDONLY)
    with (stand_ins.dir / "run/node-0.pid").open() as pid_file:
        fcntl.flock(pool_dir, fcntl.LOCK_EX)
        fcntl.lockf(pid_file, fcntl.LOCK_SH)
        assert stand_ins.counters("state") == ["down"]
        stand_ins.up()
    os.close(pool_dir)


def test_ls_rm_chmod_chown_and_snapshot(stand_ins, pool):
    for name in ["ocean/temp", "ocean/salt", "other"]:
        pool.create(name, (512, 512), "f4")
    stand_ins.command("chmod", "604", "other")
    stand_ins.command("chown", f"{NOBODY}:0", "other")
    assert stand_ins.command("ls", "other").stdout.splitlines()[1].split()[:-2] == (
        ["other", "(512,", "512)", "<f4", "1", "MiB", "nobody", "root", "604", "0", "B"]
    )
    stand_ins.command("snapshot", "create", "monday", "ocean")
    assert "monday" in stand_ins.command("snapshot", "ls").stdout
    stand_ins.command("snapshot", "rm", "monday")
    assert stand_ins.command("rm", "other", "mistyped", check=False).returncode == 1
    stand_ins.command("rm", "-r", "ocean")
    assert pool.list() == ["other"]


def test_real_nodes_start_from_files_and_are_founded_once(public_dir):
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(3)]
    addresses = [f"localhost:{listener.getsockname()[1]}" for listener in listeners]
    for node, listener in enumerate(listeners):
        listener.close()
        (public_dir / f"{node}.toml").write_text(
            f'id = {10 + node}\naddress = "{addresses[node]}"\nseeds = ["{addresses[0]}"]\n'
            f'dir = "flash-{node}"\nkey = "key"\nsocket = "{node}.sock"\nmemory = "256MiB"\n'
        )
    env = {"SALTPAN_SOCKET": str(public_dir / "2.sock")}

    def start(*args):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        return subprocess.Popen([COMMAND, *args], cwd=public_dir, env=env, text=True, **pipes)

    def finish(process):
        return *process.communicate(timeout=60), process.returncode

    assert finish(start("init", "--config", "0.toml"))[2] == 0
    assert "has been founded" in finish(start("init", "--config", "1.toml"))[1]
    nodes = [start("node", "--config", f"{node}.toml") for node in range(3)]
    try:
        wait_until(lambda: "run `saltpan resume`" in finish(start("status"))[0], "the advice")
        assert "has started" in finish(start("resume"))[0]
        wait_until(lambda: "healthy: 3 of 3" in finish(start("status"))[0], "the pool")
        assert finish(start("doctor", "--config", "1.toml"))[2] == 0
    finally:
        for node in nodes:
            node.terminate()
    for _, log, code in map(finish, nodes):
        assert code == 0
        assert "joined the pool" in [json.loads(line)["message"] for line in log.splitlines()]


@pytest.fixture
def tmux(stand_ins, public_dir):
    """Runs a command of tmux, on a server of the test's own."""
    if not shutil.which("tmux"):
        pytest.skip("needs tmux")

    def tmux(*args):
        command = ["tmux", "-S", public_dir / "tmux", *args]
        return subprocess.run(command, env=stand_ins.env, capture_output=True, text=True)

    yield tmux
    tmux("kill-server")


def test_top_shows_who_holds_and_who_waits(stand_ins, pool, tmux):
    with pool.create("contended", MIB, "u1").update(np.s_[:100]):
        waiter = stand_ins.start(1, "pool.open('contended')[50:60] = 1")
        tmux("new-session", "-d", "-x", "80", "-y", "24", f"{COMMAND} top")
        wait_until(lambda: "waits" in tmux("capture-pane", "-p").stdout, "the waiter to show")
        rows = [line.split() for line in tmux("capture-pane", "-p").stdout.splitlines()]
        rows = [row[2:4] + row[5:7] for row in rows]
        assert [f"0:{os.getpid()}", "holds", "contended", "0..100"] in rows
        assert [f"1:{waiter.pid}", "waits", "contended", "50..60"] in rows
        tmux("send-keys", "q")
        wait_until(lambda: tmux("has-session").returncode != 0, "top to quit")
    waiter.finish()


def test_top_shows_how_much_more_a_program_fetches_than_it_declared(stand_ins, pool, tmux):
    pool.create("a", 300 * MIB, "u1")[:] = 1
    idle = [stand_ins.connect(0) for _ in range(12)]  # More than the screen has rows for.
    assert all(other.open("a")[0] == 1 for other in idle)
    code = """
        with pool.open("a").read() as x:
            print(x.min() + x.max() + x.min()); input()
    """
    program = stand_ins.start(1, code)
    assert program.hear() == "3"
    [listed] = [p for p in stand_ins.status()["nodes"][1]["programs"] if p["pid"] == program.pid]
    assert listed["declared_bytes"] == 300 * MIB
    assert listed["stalled_us"] > 0
    tmux("new-session", "-d", "-x", "80", "-y", "24", f"{COMMAND} top")
    wait_until(lambda: str(program.pid) in tmux("capture-pane", "-p").stdout, "its row")
    rows = [line.split() for line in tmux("capture-pane", "-p").stdout.splitlines()]
    [row] = [row for row in rows if row[2:3] == [f"1:{program.pid}"]]
    assert 2.9 < float(row[6]) < 3.3
    assert row[7].startswith("python")


def test_a_copy_of_a_pool_does_not_start_while_the_original_runs(start_pool):
    original = start_pool(5)
    original.connect().create("a", (MIB,), "u1")[:] = noise(1, MIB)
    original.command("down")
    copy = StandIns(shutil.copytree(original.dir, original.dir.with_name("copy")))
    original.up()
    original.connect().open("a")[:] = noise(2, MIB)
    try:
        for args in [(), ("--node", 4), ("--nodes", 6)]:
            done = copy.command("up", *args, check=False)
            assert done.returncode == 1
            assert str(original.dir) in done.stderr
        np.testing.assert_array_equal(original.connect(4).open("a")[:], noise(2, MIB))
        original.command("down")
        copy.up()
        np.testing.assert_array_equal(copy.connect(4).open("a")[:], noise(1, MIB))
    finally:
        copy.command("down")


def test_of_copies_of_a_pool_that_start_at_one_instant_one_runs(start_pool):
    original = start_pool(5)
    original.command("down")
    copy = StandIns(shutil.copytree(original.dir, original.dir.with_name("copy")))
    try:
        with ThreadPoolExecutor() as threads:
            ups = list(threads.map(lambda pool: pool.command("up", check=False), [original, copy]))
        assert sorted(up.returncode for up in ups) == [0, 1]
        assert "a copy of this pool is running" in ups[0].stderr + ups[1].stderr
    finally:
        copy.command("down")


def test_files_that_root_left_behind_are_not_called_lost(second_user, public_dir, monkeypatch):
    monkeypatch.setenv("SUDO_UID", str(second_user))  # Root touches no stranger's pool.
    home = Path(public_dir, "home")
    home.mkdir()
    os.chown(home, second_user, second_user)
    stand_ins = StandIns(home / "pool")
    command = [shutil.copy(COMMAND, public_dir), "--pool", stand_ins.dir]

    def as_user(*args):
        options = {"user": second_user, "cwd": "/", "capture_output": True, "text": True}
        return subprocess.run([*command, *args], **options)

    try:
        assert as_user("up", "--nodes", "3").returncode == 0
        stand_ins.command("down")
        stand_ins.up()
        stand_ins.connect().create("a", (8 * MIB,), "u1")[:] = noise(1, 8 * MIB)
        stand_ins.command("down")
        done = as_user("up")
        assert done.returncode == 1
        assert "chown" in done.stderr
        subprocess.run(["chown", "-R", str(second_user), home], check=True)
        assert as_user("up").returncode == 0
        np.testing.assert_array_equal(stand_ins.connect().open("a")[:], noise(1, 8 * MIB))
    finally:
        stand_ins.command("down", check=False)


def test_up_does_not_call_nodes_running_that_were_stopped_meanwhile(start_pool):
    stand_ins = start_pool(5)
    stand_ins.command("down")
    stand_ins.command("up", "--node", 0)
    with ThreadPoolExecutor() as threads:
        # Both wait for a quorum, and only one of them is the node's parent.
        ups = [threads.submit(stand_ins.command, "up", "--node", 1, check=False) for _ in range(2)]
        time.sleep(3)
        stand_ins.command("down")
    assert [up.result().returncode for up in ups] == [1, 1]


def test_up_refuses_a_folder_that_a_stranger_has_made(public_dir, second_user):
    (folder := public_dir / "pool").mkdir()
    os.chown(folder, second_user, -1)
    command = [COMMAND, "--pool", folder, "up", "--nodes", "1"]
    assert "belongs to user" in subprocess.run(command, capture_output=True, text=True).stderr
    assert not any(folder.iterdir())
