"""Room that exists can be used, and each thing is charged what it costs."""

import contextlib
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import saltpan
from standins import MIB, noise

pytestmark = pytest.mark.waits


@pytest.mark.open_bug("LIM2")
def test_scattered_values_take_little_more_flash_than_their_owners_quota(start_pool, second_user):
    stand_ins = start_pool(3, "--flash", "32MiB")
    stand_ins.command("quota", second_user, "64KiB")
    scatter = """
        array = pool.create("observations", 1 << 36, "f8")
        try:
            for number in range(1000):
                array[number << 24] = 1.5
        except saltpan.NoSpace:
            pass
    """
    stand_ins.run(0, scatter, uid=second_user)
    assert stand_ins.total("flash_used_bytes") < 4 * MIB


@pytest.mark.open_bug("LIM3", shows="often")
def test_a_snapshot_costs_what_has_been_overwritten(start_pool):
    stand_ins, dice = start_pool(5), random.Random(0)
    array = (pool := stand_ins.connect()).create("field", 2 * MIB, "i8")
    array[:] = noise(0, array.nbytes).view("i8")
    pool.create_snapshot("before", "field")
    for number in range(300):
        array[dice.randrange(len(array))] = number
    time.sleep(15)  # Compaction has its turn.
    assert sum(it["old_version_bytes"] for it in stand_ins.status()["users"].values()) < 4 * MIB


@pytest.mark.open_bug("LIM4", shows="often")
def test_an_idle_pool_with_many_snapshots_comes_to_rest(start_pool):
    stand_ins = start_pool(3)
    pool = stand_ins.connect()
    arrays = [pool.create(f"run/v{number}", (0, 16), "f4") for number in range(150)]
    for day in range(90):
        with pool.transaction(*(it.append(1) for it in arrays)).copying() as transaction:
            for number in range(len(arrays)):
                transaction.write_from([day + 1] * 16, range=number)
        pool.create_snapshot(f"day{day}", "run")
    time.sleep(20)
    before = stand_ins.status()["version"]
    time.sleep(5)
    assert stand_ins.status()["version"] - before < 10


@pytest.mark.open_bug("LIM1", raises=saltpan.NoSpace, shows="rarely")
def test_arrays_that_snapshots_keep_do_not_delay_the_freeing_of_garbage(start_pool):
    """It makes 80,000 arrays."""
    pool = start_pool(5, "--flash", "256MiB", memory="2GiB").connect()
    with ThreadPoolExecutor(32) as threads:
        list(threads.map(lambda it: pool.create(f"old/{it % 80}/v{it}", 4), range(80_000)))
    for day in range(3):
        pool.create_snapshot(f"day{day}", "old")
    pool.delete("old", recursive=True)
    time.sleep(15)
    field, values = pool.create("field", 64 * MIB, "u1"), noise(0, 64 * MIB)
    for sweep in range(60):
        field[:] = values ^ sweep
    assert np.array_equal(field[:], values ^ 59)


@pytest.fixture
def on_own_drives(start_pool, second_user):
    """Five nodes with a file system of 400 MiB each, and the default `flash`."""
    stand_ins = start_pool(5, memory="128MiB")
    stand_ins.command("down")
    with contextlib.ExitStack() as mounts:
        for folder in [*stand_ins.dir.glob("node-?")]:
            kept, image = (stand_ins.dir.with_name(f"{folder.name}.{it}") for it in ("kept", "img"))
            layout = "-q", "-b4096", "-m0", "-N512", "-Jsize=4"
            subprocess.run(["/sbin/mkfs.ext4", *layout, image, "400M"], check=True)
            folder.rename(kept)
            if subprocess.run(["mount", "--mkdir", "-o", "loop", image, folder]).returncode:
                pytest.skip("needs loop devices")
            mounts.callback(subprocess.run, ["umount", "--lazy", folder], check=True)
            (folder / "lost+found").rmdir()
            shutil.copytree(kept, folder, dirs_exist_ok=True)
        stand_ins.up()
        mounts.callback(stand_ins.command, "down")
        yield stand_ins


@pytest.mark.open_bug("DSK1", raises=saltpan.NoSpace, shows="often")
def test_a_write_fits_where_an_array_of_its_size_was_deleted(on_own_drives):
    pool, row = on_own_drives.connect(), noise(0, MIB)
    rows = int(on_own_drives.counters("flash_capacity_bytes")[0] * 3 * 0.35) // MIB  # 3+2 stripes.
    kept, old, new = (pool.create(name, (rows, MIB), "u1") for name in ("kept", "old", "new"))
    for step in range(rows):
        kept[step] = old[step] = row
    pool.delete("old")
    counters = [on_own_drives.connect(node).create(f"count{node}", 1, "i8") for node in range(5)]
    for second in range(10):
        for counter in counters:
            counter[0] = second + 1
        time.sleep(1)
    with new.write().copying() as transaction:
        for step in range(rows):
            transaction.write_from(row, start=step * MIB)
    assert np.array_equal(new[-1], row)
