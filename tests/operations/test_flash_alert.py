"""The alert for full flash counts only nodes that hold data."""

import contextlib
import http.client
import itertools
import re
import socket

import pytest

import saltpan
from standins import MIB, noise, wait_until
from support import machines


def metric(address: str, name: str) -> float:
    with contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.request("GET", "/metrics")
        page = connection.getresponse().read().decode()
    return sum(map(float, re.findall(rf"^saltpan_{name} (\S+)$", page, re.MULTILINE)))


@pytest.mark.parametrize("directory_only", ["true", "false"], ids=["directory-only", "control"])
def test_a_full_pool_raises_the_alert(directory_only):
    with machines(4, flash="128MiB") as cluster:
        pages = []
        for node in cluster.nodes:
            with socket.create_server(("127.0.0.1", 0)) as free:
                pages.append(f"127.0.0.1:{free.getsockname()[1]}")
            with open(cluster.dir / "conf" / f"node-{node}.toml", "a") as config:
                config.write(f'metrics = "{pages[-1]}"\n')
                config.write(f"directory_only = {directory_only}\n" * (node == 3))
        cluster.start(*cluster.nodes)
        wait_until(cluster.is_protected, "the pool to form")
        pool = saltpan.connect(cluster.dir, node=0)
        with contextlib.suppress(saltpan.NoSpace):
            for number in itertools.count():
                pool.create(f"a{number}", MIB, "u1")[:] = noise(number, MIB)
        used = sum(metric(page, "flash_used_bytes") for page in pages)
        assert used / sum(metric(page, "flash_capacity_bytes") for page in pages) > 0.85


def test_a_drained_node_counts_as_no_capacity(start_pool):
    """RBK12."""
    stand_ins = start_pool(6)
    stand_ins.kill(5)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        page = f"127.0.0.1:{listener.getsockname()[1]}"
    stand_ins.up("--node", 5, "--set", f"metrics={page}")
    wait_until(lambda: metric(page, "flash_capacity_bytes"), "its capacity")
    stand_ins.command("drain", 5)
    assert metric(page, "flash_capacity_bytes") == 0
