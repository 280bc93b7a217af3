"""What `drain` and `status` tell an operator in the middle of restarts and upgrades."""

import re
import subprocess
import time
from pathlib import Path

import pytest

from standins import COMMAND, MIB, wait_until


@pytest.mark.waits
def test_a_second_drain_waits_for_a_reader_across_a_change_of_leader(
    start_pool, usual_restart_wait
):
    stand_ins = start_pool(7)
    stand_ins.wait_for_health()
    stand_ins.run(0, f"pool.create('a', {8 * MIB}, 'u1')[:] = 7")
    node = stand_ins.counters("voter").index(False)
    stand_ins.command("drain", node)
    reader = stand_ins.start(node, "with pool.open('a').read() as x: print('open'); input()")
    reader.hear()
    time.sleep(2)  # For a heartbeat, which nothing shows before the second drain.
    stand_ins.stop(node)
    time.sleep(2)  # For its lease to end.
    stand_ins.stop(leader := stand_ins.leader())
    stand_ins.up("--node", leader)
    for _ in range(10):  # The new leader has yet to probe the node.
        time.sleep(1)
        said = stand_ins.command("drain", "--no-wait", node).stdout
        assert "can be switched off" not in said


def test_status_names_another_protocol_as_a_cause(start_pool, public_dir):
    stand_ins = start_pool(3)
    other = public_dir / "saltpan"
    other.write_bytes(re.sub(rb"(saltpan node protocol )\d", rb"\1?", Path(COMMAND).read_bytes()))
    other.chmod(0o755)
    stand_ins.wait_for_health()
    stand_ins.stop(2)
    command = [other, "node", "--config", stand_ins.dir / "conf/node-2.toml"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as node:
        try:
            wait_until(lambda: "protocol version" in stand_ins.log_tails(200), "a refusal")
            said = stand_ins.command("status", check=False).stdout
        finally:
            node.kill()
    assert "protocol" in said, said
