"""What a node keeps in memory for the programs that it serves."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from standins import MIB

READERS = 24


@pytest.mark.parametrize("length", [MIB, MIB // 8], ids=["blocks", "small reads"])
def test_many_readers_of_a_block_in_tiny_pieces_do_not_kill_their_node(start_pool, length):
    """ST34: each read had a list of all the pieces, which no budget counted."""
    stand_ins = start_pool(3, memory="64MiB")
    step, expected = length // 65_536, np.zeros(MIB, "u1")
    array = stand_ins.connect().create("a", MIB, "u1")
    for start in range(0, length, length // 4):
        index = slice(start, start + length // 4, step)
        array[index] = expected[index] = 7
    arrays = [stand_ins.connect().open("a") for _ in range(READERS)]
    together = threading.Barrier(READERS)

    def is_right(array):
        together.wait()
        return np.array_equal(array[:length], expected[:length])

    with ThreadPoolExecutor(READERS) as threads:
        assert all(threads.map(is_right, arrays))
