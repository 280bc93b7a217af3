"""A server that hangs or is slow harms only the calls that need it."""

import contextlib
import subprocess
import threading
import time

import numpy as np
import pytest

from s3.server import BUCKET
from standins import COMMAND, running, wait_until
from support import ends_within

pytestmark = pytest.mark.waits
STEP = (1024, 1024)


@pytest.fixture
def own_pool(s3, keys, public_dir):
    """Five nodes, with the archives `cold`, on S3, and `folder`."""
    options = ["--archive", f"cold=s3://{BUCKET}/slow", "--archive", f"folder=file://{public_dir}"]
    options += ["--set", f"archives.cold.endpoint={s3.endpoint}"]
    with running(5, *options, "--set", f"archives.cold.credentials={keys}") as stand_ins:
        yield stand_ins


def archive_steps(stand_ins, name, steps, to):
    array = stand_ins.connect().create(name, (steps, *STEP), "f4")
    for step in range(0, steps, 16):
        array[step : step + 16] = step + 1
    stand_ins.command("archive", name, "--to", to)


@contextlib.contextmanager
def hanging(s3):
    s3.requests.clear()
    over = threading.Event()
    s3.answer = lambda request: over.wait() and request.forward()
    try:
        yield
    finally:
        over.set()


@pytest.mark.open_bug("TIR7", raises=pytest.fail.Exception, shows="often")
def test_a_hung_server_does_not_stall_the_users_reads_of_flash(own_pool, s3):
    archive_steps(own_pool, "on_s3", 256, "cold")
    own_pool.connect(4).create("on_flash", 1 << 20, "f4")[:] = 7
    threads = """
        from concurrent.futures import ThreadPoolExecutor
        list(ThreadPoolExecutor(16).map(pool.open("on_s3").__getitem__, range(0, 256, 16)))
    """
    with hanging(s3):
        own_pool.start(0, threads)
        wait_until(lambda: s3.requests, "a request")
        time.sleep(3)
        assert ends_within(own_pool.start(0, 'print(pool.open("on_flash")[3])'), 12) == "7.0"


@pytest.mark.open_bug("TIR1", raises=pytest.fail.Exception, shows="often")
def test_a_hung_server_does_not_stall_reads_of_another_archive(own_pool, s3):
    archive_steps(own_pool, "on_s3", 256, "cold")
    archive_steps(own_pool, "in_folder", 8, "folder")
    with hanging(s3), subprocess.Popen([COMMAND, "stage", "on_s3"], env=own_pool.env) as stage:
        try:
            wait_until(lambda: s3.requests, "a request")
            time.sleep(3)
            reader = own_pool.start(1, 'print(pool.open("in_folder")[:].max())')
            assert ends_within(reader, 15) == "1.0"
        finally:
            stage.kill()


@pytest.mark.open_bug("TIR3", shows="rarely")
def test_stage_succeeds_on_a_slow_server_that_answers(own_pool, s3):
    """It takes minutes."""
    archive_steps(own_pool, "on_s3", 1024, "cold")
    s3.answer = lambda request: time.sleep(4) or request.forward()
    own_pool.command("stage", "on_s3")


@pytest.mark.open_bug("TIR10")
def test_stage_fetches_a_chunk_with_unwritten_tiles_about_once(stand_ins, s3):
    array = stand_ins.connect().create("sst", (256, 256), "f4")
    values = np.random.default_rng(0).random(array.shape, "f4")
    for number, (y, x) in enumerate(np.ndindex(8, 8)):
        if number % 10:
            tile = np.s_[y * 32 : y * 32 + 32, x * 32 : x * 32 + 32]
            array[tile] = values[tile]
    stand_ins.command("archive", "sst", "--to", "cold")
    s3.requests.clear()
    stand_ins.command("stage", "sst")
    assert sum(it.answered_bytes for it in s3.requests) < 4 * array.nbytes
