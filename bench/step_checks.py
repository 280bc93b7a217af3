"""The processor time that the check of a job's variables adds to an empty step.

saltpan run --restartable --ranks 1 -- python bench/step_checks.py
"""

import time

import numpy as np

import saltpan

STEPS = 40


def step_ms(held: object) -> float:
    """What one step takes of this thread, in a function that still needs `held` afterwards."""
    started = time.thread_time()
    for _ in saltpan.team().steps(STEPS):
        assert held is not None
    return (time.thread_time() - started) / STEPS * 1e3


def main() -> None:
    print(f"a few numbers: {step_ms([1, 2.0]):.2f} ms")
    print(f"an array of 8 MiB: {step_ms(np.ones(1 << 20)):.2f} ms")
    print(f"an array of 1000 MiB: {step_ms(large := np.ones(1000 << 17)):.2f} ms")
    large.flags.writeable = False
    print(f"the same, read-only: {step_ms(large):.2f} ms")
    print(f"a list of 100,000 tuples: {step_ms([(n, n) for n in range(100_000)]):.2f} ms")
    saltpan.team().declare_restartable()
    print(f"no check: {step_ms([1, 2.0]):.2f} ms")


if __name__ == "__main__":
    main()
