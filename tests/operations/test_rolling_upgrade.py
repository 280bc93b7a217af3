"""Upgrades to the planted next release: see crates/saltpan-proto/src/planted.rs."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

import saltpan
from jobs.launching import python, report, restartable
from standins import COMMAND, StandIns, default_environment, wait_until

# Built with `--features saltpan-proto/planted`; `make test` does so.
_PLANTED = os.environ.get("SALTPAN_PLANTED_COMMAND")
_NEXT = f"{saltpan.__version__}+next"
needs_planted = pytest.mark.skipif(not _PLANTED, reason="needs the build of `make build-planted`")


def next_release(stand_ins: StandIns, *words: object, name: str = _NEXT, **env: str) -> str:
    env = stand_ins.env | {"SALTPAN_PLANTED_RELEASE": name} | env
    done = subprocess.run([_PLANTED, *map(str, words)], env=env, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def upgrade(stand_ins: StandIns, *nodes: int, **options: str) -> None:
    for node in nodes:
        stand_ins.stop(node)
        next_release(stand_ins, "up", "--node", node, **options)
        stand_ins.up()


def test_a_pool_of_one_release_has_nothing_to_finalize(stand_ins):
    status = stand_ins.status()
    assert {node["release"] for node in status["nodes"]} == {saltpan.__version__}
    assert not [note for note in status["notes"] if "format" in note or "release" in note]
    said = stand_ins.command("upgrade", "finalize").stdout
    assert f"format {status['format']}" in said
    assert stand_ins.status()["format"] == status["format"]


@needs_planted
def test_finalizing_waits_for_all_and_then_shuts_the_old_release_out(start_pool):
    stand_ins = start_pool(4)
    stand_ins.connect().create("a", (8,), "u1")[:] = 7

    def refusal(*options: object) -> str:
        done = stand_ins.command("upgrade", "finalize", *options, check=False)
        assert done.returncode == 1
        return done.stderr

    upgrade(stand_ins, 0, 1, 2)
    assert "node 3" in refusal()
    assert any("releases differ" in note for note in stand_ins.status()["notes"])
    stand_ins.kill(3)
    releases = [node["release"] for node in stand_ins.status()["nodes"]]
    assert releases == [_NEXT] * 3 + [saltpan.__version__]
    assert "start the new release on node 3" in refusal()
    assert "not drained" in refusal("--without", 3)
    stand_ins.command("drain", 3)
    assert "--without 3" in refusal()
    old = stand_ins.status()["format"]
    assert any("can still go back" in note for note in stand_ins.status()["notes"])

    stand_ins.command("upgrade", "finalize", "--without", 3)
    assert stand_ins.status()["format"] == old + 1
    wait_until(lambda: stand_ins.total("planted_commands"), "the new command")

    config = stand_ins.dir / "conf" / "node-{}.toml"
    stand_ins.stop(2)
    for words in (["node"], ["rebuild-directory", "--yes"], ["upgrade"]):
        done = stand_ins.command(*words, "--config", str(config).format(2), check=False)
        assert done.returncode == 1
        assert "has been finalized" in done.stderr
    done = stand_ins.command("node", "--config", str(config).format(3), check=False)
    assert done.returncode == 1
    assert "has been finalized" in done.stderr
    for node in (2, 3):
        next_release(stand_ins, "up", "--node", node)
    stand_ins.up()
    stand_ins.wait_for_health()
    assert stand_ins.connect(3).open("a")[:].tolist() == [7] * 8


@needs_planted
def test_a_pool_that_the_next_release_founds_has_its_format(public_dir):
    stand_ins = StandIns(public_dir / "pool")
    try:
        next_release(stand_ins, "up", "--nodes", 1, "--memory", "256MiB")
        assert stand_ins.status()["format"] == 12
        stand_ins.command("down")
        assert "has been finalized" in stand_ins.command("up", check=False).stderr
    finally:
        stand_ins.command("down", check=False)


@needs_planted
def test_a_command_without_its_gate_would_stop_the_old_voters(start_pool):
    """So the other tests would notice one."""
    stand_ins = start_pool(5)
    stand_ins.stop(4)
    env = stand_ins.env | {"SALTPAN_PLANTED_RELEASE": _NEXT, "SALTPAN_PLANTED": "NoGate"}
    command = [_PLANTED, "node", "--config", stand_ins.dir / "conf" / "node-4.toml"]
    with subprocess.Popen(command, env=env, stderr=subprocess.DEVNULL) as node:
        try:
            wait_until(lambda: "malformed message" in stand_ins.log_tails(200), "an old voter")
        finally:
            node.kill()


@needs_planted
@pytest.mark.usefixtures("usual_restart_wait")
def test_a_program_of_another_release_than_its_node_is_told_so(start_pool):
    stand_ins = start_pool(3)
    pool = stand_ins.connect(2)
    array = pool.create("a", (8,), "u1")
    stand_ins.stop(2)
    next_release(stand_ins, "up", "--node", 2, name="99.0.0")
    said = f"this program has saltpan {saltpan.__version__}, and its node runs 99.0.0"
    with pytest.raises(saltpan.Unavailable, match=said):
        array[:] = 1
    with pytest.raises(saltpan.Unavailable, match=said):  # RLS1: it was False.
        assert "a" in pool
    with pytest.raises(saltpan.Unavailable, match=said):
        stand_ins.connect(2)
    env = stand_ins.env | {"SALTPAN_SOCKET": str(stand_ins.dir / "run" / "node-2.sock")}
    del env["SALTPAN_POOL"]
    assert said in subprocess.run([COMMAND, "ls"], env=env, capture_output=True, text=True).stderr
    assert stand_ins.status()["nodes"][2]["release"] == "99.0.0"


@needs_planted
def test_a_job_goes_on_beside_a_node_that_has_been_upgraded(start_pool, tmp_path):
    """RLS1. Its launcher took that node's refusal for the deletion of the job's record."""
    code = """
        counts = pool.create("counts", team.size, "i8")
        for step in team.steps(10**6):
            with step.transaction(counts.update(np.s_[team.rank : team.rank + 1])) as (y,):
                y += 1
            if (team.rank, step.number) == (0, 1):
                print("runs")
            if Path(sys.argv[1]).exists():
                step.finish()
    """
    stand_ins = start_pool(4)
    with restartable(stand_ins, 4, [*python(code), tmp_path / "end"], "--name", "rolled") as job:
        job.hear()
        stand_ins.command("drain", 3)
        stand_ins.stop(3)
        next_release(stand_ins, "up", "--node", 3, name="99.0.0")
        counts = stand_ins.connect().open("counts")
        goal = counts[0] + 100
        wait_until(lambda: counts[0] > goal or job.poll() is not None, "more steps")
        (tmp_path / "end").touch()
        job.finish()
    assert counts[:].tolist() == [report(stand_ins, "rolled")["steps"]] * 4
    # `team.sbatch` asks on every machine, and requeues only if none gives another failure.
    env = {"SALTPAN_SOCKET": str(stand_ins.dir / "run" / "node-3.sock")}
    assert subprocess.run([COMMAND, "job", "--check", "rolled"], env=env).returncode == 75


@needs_planted
def test_a_record_of_an_upgrade_up_back_up_and_finalized_keeps_the_promises():
    command = [sys.executable, "-m", "tests.record", "--nodes", "5", "--seconds", "0"]
    command += ["--first", "rolling", "--next-command", _PLANTED, "--faults", "none"]
    command += ["--roles", "cutter=1,reader=1,appender=1,sweeper=1,prober,chronicler"]
    command += ["--ballast", "8", "--dir", os.environ.get("SALTPAN_TEST_DIR", "/var/tmp")]
    options = {"cwd": Path(__file__).parents[2], "env": default_environment(), "text": True}
    done = subprocess.run(command, stdout=subprocess.PIPE, **options)
    print(done.stdout)
    summary = json.loads(done.stdout.splitlines()[-1])
    assert summary["violations"] == {}
    assert summary["checked"]["115"]
    assert summary["checked"]["116"]
    assert done.returncode == 0
