"""How much longer programs that fit in memory take with saltpan than without it.

    python bench/fits.py [REPEATS]

"Without" is the same Python with no `saltpan exec`, no connection and no cap. Each figure is the
least of its runs, which alternate.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import running

FRAME = """
import contextlib, multiprocessing, sys, time
import numpy as np
view = contextlib.nullcontext()
if sys.argv[1] == "with":
    import saltpan
    view = saltpan.connect().open("small").read()
{setup}
started = time.perf_counter()
{work}
print(time.perf_counter() - started)
"""

WORKERS = """
def first(n):
    return int(arrays[n][0])
"""

# The node's memory, what is not timed, and what is.
PROGRAMS = {
    "a dict beside four idle arrays": (
        "256MiB",
        "idle = [np.ones(16 << 20, 'u1') for _ in range(4)]",
        "for _ in range(5): assert len({key: None for key in range(1_000_000)})",
    ),
    "a dict beside four idle buffers": (
        "256MiB",
        "idle = [bytes([n]) * (16 << 20) for n in range(4)]",
        "for _ in range(5): assert len({key: None for key in range(1_000_000)})",
    ),
    "a 16 MiB work array in each step, under a view": (
        "256MiB",
        "a, b = np.ones((2, 4 << 20), 'f4')",
        "with view:\n    for _ in range(400): (a + b).sum()",
    ),
    "a 16 MiB buffer of malloc in each step": (
        "256MiB",
        "idle = [bytes([n]) * (16 << 20) for n in range(4)]",
        "for _ in range(800): bytearray(idle[0])",
    ),
    "a 1 MiB work array in each step": (
        "256MiB",
        "a, b = np.ones((2, 1 << 18), 'f4'); np.ones(4 << 20, 'u1')",
        "for _ in range(10_000): a + b",
    ),
    "a 64 MiB work array in each step": (
        "256MiB",
        "a = np.ones(16 << 20, 'f4')",
        "for _ in range(50): (a + 1).sum()",
    ),
    "small arrays": ("256MiB", "a = np.ones(10)", "for _ in range(2_000_000): a + a"),
    "small buffers of malloc": ("256MiB", "", "for _ in range(8_000_000): bytes(600)"),
    "Pool(8) over 1,500 arrays made under a view": (
        "4GiB",
        f"with view: arrays = [np.ones(1 << 20, 'u1') for _ in range(1500)]{WORKERS}",
        "for _ in range(5):\n    with multiprocessing.Pool(8) as p: p.map(first, range(1500))",
    ),
}


def seconds(command: list[str], env: dict[str, str]) -> float:
    try:
        done = subprocess.run(command, env=env, stdout=subprocess.PIPE, timeout=30, check=True)
    except subprocess.SubprocessError:  # Killed, or stopped for time.
        return float("inf")
    return float(done.stdout)


def measure(memory: str, repeats: int) -> None:
    with running(1, memory=memory) as stand_ins:
        env = stand_ins.env | {"OPENBLAS_NUM_THREADS": "2"}
        stand_ins.connect().create("small", 8, "u1")
        for name, (_, setup, work) in (it for it in PROGRAMS.items() if it[1][0] == memory):
            python = [sys.executable, "-c", FRAME.format(setup=setup, work=work)]
            commands = [*python, "without"], ["saltpan", "exec", "--node=0", "--", *python, "with"]
            runs: list[list[float]] = []
            while len(runs) < repeats and not (runs and runs[-1][1] > 10 * runs[-1][0]):
                runs.append([seconds(command, env) for command in commands])
            plain, attached = map(min, zip(*runs, strict=True))
            print(f"{name:48}{plain:6.2f} s{attached:7.2f} s{attached / plain:7.2f}", flush=True)


if __name__ == "__main__":
    print(f"{'':48}{'without':>8}{'with':>9}{'ratio':>7}")
    for size in dict.fromkeys(memory for memory, _, _ in PROGRAMS.values()):
        measure(size, int(sys.argv[1]) if sys.argv[1:] else 3)
