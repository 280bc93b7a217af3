"""A restart that may lack commits stops each user until they accept that. No other restart does."""

import contextlib
import errno
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest

import saltpan
from faults.test_recovery import once_available
from standins import COMMAND, StandIns, wait_until
from transfer.mounts import mounted

_C_PROGRAM = """
#include <saltpan.h>
int is_stopped(void) {
    saltpan_pool *pool; saltpan_array *array;
    return !saltpan_connect(&pool) && saltpan_open(pool, "a", &array) == SALTPAN_IN_DOUBT;
}
"""
_READ = """
    try:
        print(pool.open("a")[0])
    except saltpan.InDoubt:
        print("stopped")
"""


def filled(start_pool, size: int) -> tuple[StandIns, saltpan.Array]:
    stand_ins = start_pool(size)
    stand_ins.wait_for_health()
    array = stand_ins.connect().create("a", 10, "u1", mode=0o644)
    array[:] = 7
    return stand_ins, array


def restart_one_of_three(stand_ins: StandIns) -> str:
    """Kills three voters other than node 0, and gives up two. Returns what `resume` says."""
    voters = [node for node, votes in enumerate(stand_ins.counters("voter")) if votes and node]
    back, *lost = voters[:3]
    stand_ins.kill(back, *lost)
    stand_ins.up("--node", back)
    return stand_ins.command("resume", "--lost", *lost).stdout


def test_every_call_that_shows_or_changes_data_waits_until_its_user_accepts(start_pool):
    stand_ins, array = filled(start_pool, 5)
    pool = stand_ins.connect()
    with contextlib.suppress(KeyError), (aborted := array.write()):
        raise KeyError
    assert "`saltpan doubts accept`" in restart_one_of_three(stand_ins)
    calls = [
        lambda: array[:],
        lambda: array.__setitem__(0, 1),
        lambda: array.update().__enter__(),
        lambda: array.append(1).__enter__(),
        lambda: array.shape,
        lambda: pool.open("a"),
        lambda: pool.open("never made"),
        lambda: pool.batch().__enter__(),
        lambda: pool.snapshot().__enter__(),
        lambda: pool.create("b", 1),
        lambda: pool.delete("a"),
        lambda: pool.outcome(aborted.id),
        pool.list,
        pool.list_snapshots,
    ]
    for call in calls:
        with pytest.raises(saltpan.InDoubt, match=r"made after 20\d\d-.*`saltpan doubts accept`"):
            once_available(call)
    assert "`saltpan doubts accept`" in " ".join(stand_ins.status()["problems"])
    assert "answers" in stand_ins.command("ping").stdout

    stand_ins.command("down")
    stand_ins.up()
    assert "`saltpan doubts accept`" in stand_ins.command("ls", check=False).stderr
    assert "may be missing" in stand_ins.command("doubts").stdout
    assert "accepted" in stand_ins.command("doubts", "accept").stdout
    pool = stand_ins.connect()
    assert (pool.list(), pool.open("a")[:].tolist()) == (["a"], [7] * 10)
    assert "nothing is in doubt" in stand_ins.command("doubts").stdout
    stand_ins.wait_for_health()


def test_c_and_the_mount_are_stopped_too(start_pool, tmp_path: Path):
    stand_ins, _ = filled(start_pool, 5)
    (tmp_path / "program.c").write_text(_C_PROGRAM)
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    build = ["cc", "-shared", "-fPIC", "program.c", *flags, "-o", "program.so"]
    subprocess.run(build, cwd=tmp_path, check=True)
    in_c = f"import ctypes; print(ctypes.CDLL('{tmp_path}/program.so').is_stopped())"

    def fails_with_eio() -> bool:
        try:
            (folder / "a.npy").read_bytes()
        except OSError as error:
            return error.errno == errno.EIO
        pytest.fail("the mount has answered")

    with mounted(stand_ins, tmp_path / "mount", node=0) as folder:
        assert np.load(folder / "a.npy").tolist() == [7] * 10
        restart_one_of_three(stand_ins)
        assert stand_ins.run(0, in_c) == "1"
        assert fails_with_eio()
        stand_ins.command("doubts", "accept")
        assert stand_ins.run(0, in_c) == "0"
        assert np.load(folder / "a.npy").tolist() == [7] * 10


def test_nobody_accepts_for_another_user_but_an_operator_who_says_so(
    start_pool, second_user, public_dir
):
    stand_ins, _ = filled(start_pool, 5)

    def accept(*options: str) -> subprocess.CompletedProcess[str]:
        command = [public_dir / "saltpan", "--pool", stand_ins.dir, "doubts", "accept", *options]
        return subprocess.run(command, user=second_user, cwd="/", capture_output=True, text=True)

    def read_by_both() -> list[str]:
        return [stand_ins.run(0, _READ, uid=uid) for uid in (None, second_user)]

    shutil.copy(COMMAND, public_dir)
    restart_one_of_three(stand_ins)
    assert "only an operator" in accept("--everyone").stderr
    assert accept().returncode == 0
    assert read_by_both() == ["stopped", "7"]

    stand_ins.up()
    wait_until(lambda: sum(stand_ins.counters("voter")) == 5, "five voters")
    restart_one_of_three(stand_ins)
    assert "2 times" in stand_ins.command("doubts", "accept").stdout
    assert read_by_both() == ["7", "stopped"]
    stand_ins.command("doubts", "accept", "--everyone")
    assert read_by_both() == ["7", "7"]


def test_a_batch_that_was_open_does_not_commit_after_the_user_has_accepted(start_pool):
    """Its last parts could be among the missing commits."""
    stand_ins, array = filled(start_pool, 5)
    pool = stand_ins.connect()
    batch = pool.batch().__enter__()
    with pool.transaction(array.write(), batch=batch) as (view,):
        view[:] = 1
    restart_one_of_three(stand_ins)
    stand_ins.command("doubts", "accept")
    with pytest.raises((saltpan.Refused, saltpan.Unavailable)):
        batch.__exit__(None, None, None)
    assert pool.open("a")[:].tolist() == [7] * 10


def test_a_non_voter_that_kept_running_spares_nobody(start_pool):
    """FMT5. Nodes that it never heard of may have recorded a commit."""
    stand_ins, _ = filled(start_pool, 6)
    assert "`saltpan doubts accept`" in restart_one_of_three(stand_ins)
    assert stand_ins.run(0, _READ) == "stopped"


def test_a_missing_commits_version_and_id_are_not_given_out_again(start_pool, usual_restart_wait):
    """FMT1 and FMT2. The same images are resumed twice."""
    stand_ins, array = filled(start_pool, 5)
    pool = stand_ins.connect()

    def commit(value: int) -> saltpan.Transaction:
        with (transaction := pool.transaction(array.write())) as (view,):
            view[:] = value
        return transaction

    def copy(source: str, target: str) -> None:
        subprocess.run(["cp", "-a", source, target], cwd=stand_ins.dir, check=True)

    stand_ins.command("down")
    for node in range(3):
        copy(f"node-{node}", f"image-{node}")
    stand_ins.up()
    for running in (5, 3):
        missing = [commit(2) for _ in range(50)]
        snapshot = pool.snapshot()["a"]
        assert snapshot[0] == 2
        stand_ins.kill(*range(running))
        for node in range(3):
            shutil.rmtree(stand_ins.dir / f"node-{node}")
            copy(f"image-{node}", f"node-{node}")
        for node in range(3):
            stand_ins.up("--node", node)
        stand_ins.command("resume", "--lost", 3, 4)
        stand_ins.command("doubts", "accept")

        assert once_available(lambda: array[0]) == 7
        assert min(commit(77).version for _ in range(60)) > missing[-1].version
        with pytest.raises(saltpan.Unavailable):
            snapshot[0]
        for transaction in missing:
            with contextlib.suppress(saltpan.NotFound):
                assert pool.outcome(transaction.id) == "refused"


def test_five_nodes_that_restart_with_two_empty_disks_stop_their_users_and_lose_nothing(start_pool):
    """RKD2: the three other disks cannot prove that none of them is old."""
    stand_ins, _ = filled(start_pool, 5)
    stand_ins.command("down")
    for node in (3, 4):
        shutil.rmtree(stand_ins.dir / f"node-{node}")
    stand_ins.up()
    assert stand_ins.run(0, _READ) == "stopped"
    stand_ins.command("doubts", "accept")
    assert stand_ins.run(0, _READ) == "7"


@pytest.mark.parametrize(("size", "wiped"), [(1, []), (3, []), (5, [4]), (8, [3, 4])])
def test_nobody_is_stopped_by_a_restart_that_needs_no_operator(
    start_pool, size: int, wiped: list[int]
):
    stand_ins, _ = filled(start_pool, size)
    stand_ins.command("down")
    for node in wiped:
        shutil.rmtree(stand_ins.dir / f"node-{node}")
    stand_ins.up()
    assert stand_ins.run(0, _READ) == "7"
