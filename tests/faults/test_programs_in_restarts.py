"""Programs that are in an unusual state while their node restarts."""

import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from standins import StandIns

READER = """
    with pool.open("field").read() as view:
        print("open")
        sys.stdin.readline()
        print((view == 1).all())
"""
SPILLER = """
    import os, zlib
    random, kept, number = np.random.default_rng(0), {}, 0
    print("started")
    while not os.path.exists(sys.argv[1]):
        random.random(out=(x := np.empty(int(random.choice([4, 12, 16, 80])) << 17)))
        kept[(number := number + 1) % 16] = x, zlib.crc32(x)
        x, crc = kept[random.choice([*kept])]
        assert zlib.crc32(x) == crc
"""


@pytest.mark.open_bug("RCR2", shows="often")
def test_a_suspended_program_keeps_its_view(start_pool: Callable[..., StandIns]) -> None:
    stand_ins = start_pool(6)
    (field := stand_ins.connect().create("field", 1 << 21, "i8"))[:] = 1
    reader = stand_ins.start(4, READER)
    assert reader.hear() == "open"
    reader.send_signal(signal.SIGSTOP)
    stand_ins.kill(4)
    stand_ins.up()
    for _ in range(20):
        field[:] = 2
        time.sleep(2)
    reader.send_signal(signal.SIGCONT)
    reader.tell()
    assert reader.finish() == "True"


@pytest.mark.open_bug("CNN3", shows="rarely")
def test_spilled_memory_outlasts_clean_restarts_on_full_flash(
    start_pool: Callable[..., StandIns], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SALTPAN_HEAP", "0")
    stand_ins = start_pool(3, "--flash", "96MiB")
    program = stand_ins.start(1, SPILLER, tmp_path / "enough")
    assert program.hear() == "started"
    for restart in range(100):
        time.sleep(0.5 + restart % 4 * 0.15)
        stand_ins.stop(1)
        stand_ins.up()
        assert program.poll() is None
    (tmp_path / "enough").touch()
    program.finish()
