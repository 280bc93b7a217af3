"""Rotating the pool's key while it runs, with a key file for each node as real machines have."""

import shutil
import subprocess

from standins import COMMAND, wait_until

NODES = 5
WRITER = """
    import select
    a, rounds = pool.create(f"by-{pool.node}", 3 << 20, "u1"), 0
    print("writing")
    while not select.select([sys.stdin], [], [], 0)[0]:
        rounds += 1
        a[:] = values = np.random.default_rng(rounds).integers(0, 256, a.shape, "u1")
        assert np.array_equal(a[:], values)
    print(rounds)
"""


def test_the_key_is_rotated_under_load_and_the_old_one_then_opens_nothing(start_pool):
    stand_ins = start_pool(NODES)
    stand_ins.command("down")
    configs = [stand_ins.dir / f"conf/node-{node}.toml" for node in range(NODES)]
    keys = [stand_ins.dir / "key", *(stand_ins.dir / f"key-{node}" for node in range(1, NODES))]
    for config, key in zip(configs[1:], keys[1:], strict=True):
        shutil.copy(keys[0], key)
        config.write_text(config.read_text().replace('"../key"', f'"../{key.name}"'))
    stand_ins.up()
    pids, old = stand_ins.counters("pid"), keys[0].read_text()
    writers = [stand_ins.start(node, WRITER) for node in range(NODES - 1)]
    assert all(writer.hear() == "writing" for writer in writers)

    def copy_to(node, has_previous):
        shutil.copy(keys[0], keys[node])
        taken = lambda: stand_ins.counters("key_has_previous")[node] == has_previous  # noqa: E731
        wait_until(taken, f"node {node} to take the key")

    stand_ins.command("key", "rotate")
    assert "under way" in stand_ins.command("key", "rotate", check=False).stderr
    for node in range(1, NODES - 1):
        copy_to(node, 1)
    assert "1 node (4) did not show" in stand_ins.command("key", "retire", check=False).stderr
    assert "old key still opens 4 nodes" in stand_ins.command("status").stdout
    keys[4].write_text(keys[0].read_text()[:100])
    wait_until(lambda: stand_ins.counters("key_file_unusable")[4], "half a file to be noticed")
    copy_to(4, 1)
    stand_ins.command("key", "retire")
    for node in range(1, NODES):
        copy_to(node, 0)
    assert all(int(writer.finish()) > 0 for writer in writers)
    assert stand_ins.counters("pid") == pids
    assert stand_ins.total("leases_lost") == 0
    assert old.split()[0] not in keys[0].read_text()

    # A running node that goes back to the old secret loses the connections that it has.
    keys[4].write_text(old)
    wait_until(lambda: stand_ins.counters("state")[4] == "down", "node 4 to be shut out")
    doctor = subprocess.run([COMMAND, "doctor", "--config", configs[4]], capture_output=True)
    assert b"did not prove the pool's key" in doctor.stdout
    shutil.copy(keys[0], keys[4])
    stand_ins.command("down")
    stand_ins.up()
    assert stand_ins.connect(4).open("by-0")[:].any()
