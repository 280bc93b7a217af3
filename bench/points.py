"""Where the time of one random point goes, on an idle pool.

python bench/points.py

Prints the median microseconds for a direct 4 KiB read and a TCP round trip, then for the same point
by a copy call in an open transaction (the node's part), and through a view (with the pager's part).
"""

import mmap
import os
import socket
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import MIB, noise, running

POINTS, ARRAY_BYTES = 3000, 1024 * MIB


def median_us(step: Callable[[int], object], seed: int, length: int = ARRAY_BYTES) -> int:
    times = []
    for place in np.random.default_rng(seed).integers(length, size=POINTS).tolist():
        started = time.perf_counter()
        step(place)
        times.append(time.perf_counter() - started)
    return round(1e6 * float(np.median(times)))


def baselines() -> str:
    with tempfile.NamedTemporaryFile(dir="/var/tmp") as file:
        file.write(noise(0, ARRAY_BYTES))
        os.fsync(file.fileno())
        direct, page = os.open(file.name, os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, 4096)
        read = median_us(lambda place: os.preadv(direct, [page], place & -4096), 0)
    with socket.create_server(("127.0.0.1", 0)) as server:
        if os.fork() == 0:
            peer = server.accept()[0]
            while peer.recv(64):
                peer.sendall(page)
            os._exit(0)
        with socket.create_connection(server.getsockname()) as link:
            trip = median_us(lambda _: (link.send(b"?"), link.recv(4096, socket.MSG_WAITALL)), 0)
    return f"direct read {read}, round trip {trip}"


def pool_reads(nodes: int) -> str:
    values, out = noise(1, ARRAY_BYTES), np.empty(1, "u1")
    with running(nodes) as stand_ins:
        stand_ins.connect(1).create("a", ARRAY_BYTES, "u1")[:] = values
        array = stand_ins.connect(0).open("a")

        def copy(place: int) -> None:
            transaction.read_into(out, start=place)
            assert out[0] == values[place]

        def load(place: int) -> None:
            assert x[place] == values[place]

        with array.read().copying() as transaction:
            median_us(copy, 0)  # Fetches the map and the checksums.
            missed, hit = median_us(copy, 1), median_us(copy, 1, 100)
        with array.read() as x:
            return f"{nodes} nodes: copy {missed}, cached copy {hit}, view {median_us(load, 2)}"


if __name__ == "__main__":
    print(baselines(), pool_reads(3), pool_reads(8), sep="; ")
