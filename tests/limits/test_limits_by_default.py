"""Quotas and shares hold with the default settings, and while a node is paused."""

import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

import saltpan
import standins

SWEEPS = """
    values = np.random.default_rng(0).random(4 << 17)
    temp = pool.create("run/temp", len(values))
    temp[:] = values
    print("ready")
    input()
    try:
        for sweep in range(100):
            pool.create_snapshot(f"sweep-{sweep}", "run")
            temp[:] = values + sweep + 1
            time.sleep(float(sys.argv[1]))
    except saltpan.NoSpace:
        pass
    print(len(pool.list_snapshots()))
"""
FILL = """
    for length in (1 << 20, 1 << 14, 1 << 8):
        array = pool.create(f"alice/{length}", (0, length), "i8")
        try:
            while True:
                with array.append(1) as rows:
                    rows[0] = np.random.default_rng().integers(0, 2**63, length)
        except saltpan.NoSpace:
            pass
"""


@pytest.mark.parametrize("case", ["paused", "control"])
def test_a_snapshot_after_each_sweep_does_not_outrun_the_quota(
    start_pool, second_user: int, case: str
) -> None:
    stand_ins = start_pool(8)
    stand_ins.command("quota", second_user, "8MiB")
    job = stand_ins.start(0, SWEEPS, 0.1 if case == "paused" else 2, uid=second_user)
    job.hear()
    if case == "paused":
        stand_ins.signal(signal.SIGSTOP, 7)
    job.tell()
    time.sleep(3)
    stand_ins.signal(signal.SIGCONT, 7)
    assert 4 * (int(job.finish()) + 1) <= 3 * 8


@pytest.mark.waits
def test_rolling_snapshots_that_fit_the_quota_are_made(start_pool, second_user: int) -> None:
    stand_ins = start_pool(3)
    stand_ins.command("quota", second_user, "9MiB")
    code = """
        values = np.random.default_rng(0).random(4 << 17)
        temp = pool.create("run/temp", len(values))
        temp[:] = values
        pool.create_snapshot("sweep-0", "run")
        for sweep in range(1, 7):
            temp[:] = values + sweep
            pool.create_snapshot(f"sweep-{sweep}", "run")
            time.sleep(2 * (sweep % 2))  # The older snapshot has now been charged for.
            pool.delete_snapshot(f"sweep-{sweep - 1}")
    """
    stand_ins.run(0, code, uid=second_user)
    assert len(stand_ins.connect().list_snapshots()) == 1


@pytest.fixture
def small_disk(
    second_user: int, public_dir: Path, monkeypatch: pytest.MonkeyPatch
) -> Iterator[None]:
    """The test's pools lie on an ext4 file system of 1 GiB."""
    image, disk = public_dir / "image", public_dir / "d"
    subprocess.run(["mkfs.ext4", "-q", "-m0", image, "1G"], check=True)
    if subprocess.run(["mount", "--mkdir", "-o", "loop", image, disk]).returncode:
        pytest.skip("needs a loop device")
    monkeypatch.setattr(standins, "_ROOT", str(disk))
    yield
    subprocess.run(["umount", "--lazy", disk], check=True)


@pytest.mark.parametrize("options", [[], ["--flash", "128MiB"]], ids=["default", "control"])
def test_one_user_leaves_flash_for_the_next(small_disk: None, options: list[str]) -> None:
    with standins.running(6, *options) as stand_ins:
        stand_ins.run(0, FILL, uid=60001)
        stand_ins.run(1, 'pool.create("small", 3)[:] = 1', uid=60002)
        assert stand_ins.connect().open("small")[:].tolist() == [1] * 3


def test_stand_ins_offer_no_more_than_their_disk_has_free(small_disk: None, public_dir) -> None:
    def offered_mib() -> float:
        return stand_ins.total("flash_capacity_bytes") / standins.MIB

    subprocess.run(["fallocate", "--length", "500MiB", public_dir / "d/other"], check=True)
    with standins.running(2) as stand_ins:
        assert 300 < offered_mib() < 450
        stand_ins.command("up", "--nodes", 4)
        standins.wait_until(lambda: 300 < offered_mib() < 450, "the running nodes to offer less")
        offers = lambda: {*stand_ins.counters("flash_capacity_bytes")}  # noqa: E731
        standins.wait_until(lambda: len(offers()) == 1, "all to offer the same")
        stand_ins.command("down")
        stand_ins.up()
        assert 300 < offered_mib() < 450
        (public_dir / "d/other").unlink()
        stand_ins.command("down")
        stand_ins.up()
        assert 700 < offered_mib() < 900


@pytest.mark.open_bug("OPS24", shows="often")
def test_status_names_the_limit_of_a_user_who_fills_a_pool_that_has_grown(small_disk: None) -> None:
    with standins.running(1) as stand_ins:
        stand_ins.command("up", "--nodes", 6)
        standins.wait_until(lambda: stand_ins.total("flash_capacity_bytes") < 9e8, "smaller shares")
        stand_ins.run(0, FILL, uid=60001)
        assert stand_ins.status()["users"]["60001"]["at_limit"] == ["flash"]


def test_one_user_leaves_flash_for_the_next_in_a_pool_that_has_grown(small_disk: None) -> None:
    with standins.running(3) as stand_ins:
        stand_ins.command("up", "--nodes", 6)
        standins.wait_until(lambda: stand_ins.total("flash_capacity_bytes") < 9e8, "smaller shares")
        stand_ins.run(0, FILL, uid=60001)
        stand_ins.run(1, 'pool.create("small", 3)[:] = 1', uid=60002)
        assert stand_ins.connect().open("small")[:].tolist() == [1] * 3


def test_status_says_that_other_files_have_filled_the_drives(small_disk: None, public_dir) -> None:
    """OPR4."""

    def is_named() -> bool:
        return any("other files have filled" in it for it in stand_ins.status()["problems"])

    with standins.running(1) as stand_ins:
        stand_ins.wait_for_health()
        assert not is_named()
        length = shutil.disk_usage(public_dir / "d").free - 20_000_000
        subprocess.run(["fallocate", "--length", str(length), public_dir / "d/other"], check=True)
        with pytest.raises(saltpan.NoSpace):
            stand_ins.connect().create("a", 64 << 20, "u1")[:] = standins.noise(0, 64 << 20)
        standins.wait_until(is_named, "status to name the drives")
        assert stand_ins.total("flash_missing_bytes") > stand_ins.total("flash_capacity_bytes") / 10
        (public_dir / "d/other").unlink()
        standins.wait_until(lambda: not is_named(), "status to see the room")
