"""Runs inside a node's cap. For each line read, sums a range once more and prints how it went.

Usage: sweeper.py ARRAY START STOP SWEEPS, where the array "plain" is this program's own memory.
"""

import contextlib
import sys
import time

import numpy as np

import saltpan

name, (start, stop, sweeps) = sys.argv[1], map(int, sys.argv[2:])
if name == "plain":
    source = contextlib.nullcontext(np.arange(start, stop, dtype="i8"))
else:
    source = saltpan.connect().open(name).read(np.s_[start:stop], sweeps=sweeps)
with source as x:
    for _ in sys.stdin:
        began = time.perf_counter()
        total = x.sum()
        print(total, time.perf_counter() - began, flush=True)
