"""A clean restart of a node that has yet to rejoin keeps its programs' versions."""

import signal
import subprocess
import time

import pytest

import saltpan
from standins import COMMAND, wait_until

NODE, OTHERS = 4, range(4)


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL], ids=["restarted", "control"])
def test_a_reader_survives_a_crash_and_then_a_restart(start_pool, monkeypatch, how):
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins = start_pool(5)
    array, reader, kept = stand_ins.connect(0).create("a", 8, "i8"), stand_ins.connect(NODE), []
    for value in range(1, 300):
        kept.append(reader.snapshot("a"))
        array[:] = value
    stand_ins.kill(NODE)

    def answers() -> bool:
        try:
            return bool(stand_ins.connect(NODE))
        except saltpan.Unavailable:
            return False

    stand_ins.signal(signal.SIGSTOP, *OTHERS)  # As if its network were not up yet.
    config = next(stand_ins.dir.rglob(f"node-{NODE}.toml"))
    with subprocess.Popen([COMMAND, "node", "--config", config]) as second:
        try:
            wait_until(answers, "the node to start")
        finally:
            second.send_signal(how)
    stand_ins.signal(signal.SIGCONT, *OTHERS)
    stand_ins.up()
    stand_ins.wait_for_health()
    time.sleep(3)  # Reading a version would pin it.
    assert [each["a"][0] for each in kept] == [*range(len(kept))]
