"""Thirty sweeps from Python at several sizes: bytes from each tier, and the time of each sweep.

    python bench/sweeps.py [NODES]

One program runs, on node 0. With more than one node, the others lend it their memory.
"""

import sys
from pathlib import Path
from statistics import median

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import MIB, running
from test_memory import SWEEPS, create, flash_bytes, sweep_in_step


def main(nodes: int) -> None:
    for size_mib in 154, 307, 512, 1024:
        with running(nodes) as stand_ins:
            create(stand_ins, "a", size_mib)
            sweeps = sweep_in_step(stand_ins, stand_ins.start(0, SWEEPS, "a", 30, "wait"), 30)
            later, swept = sweeps[1:], 29 * size_mib * MIB
            least = sum(max(size_mib * MIB - sweep["cache_bytes"], 0) for sweep in sweeps[:-1])
            seconds = [sweep["seconds"] for sweep in sweeps]
            print(
                f"{nodes} nodes, {size_mib:4} MiB: "
                f"cache {median(sweep['cache_bytes'] for sweep in sweeps) / MIB:.0f} MiB; "
                f"for each byte of sweeps 2-30, flash {sum(map(flash_bytes, later)) / swept:.3f} "
                f"(least for that cache {least / swept:.3f}), "
                f"peers' memory {sum(s['hit_peer_memory_bytes'] for s in later) / swept:.3f}; "
                f"prefetch wasted {stand_ins.total('prefetch_wasted_blocks')} "
                f"of {stand_ins.total('prefetched_blocks')}; "
                f"sweep 2 {seconds[1]:.3f} s, sweep 30 {seconds[29]:.3f} s, "
                f"median {median(seconds):.3f} s; "
                f"peak {max(stand_ins.counters('memory_peak_bytes')) / MIB:.0f} MiB"
            )


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 1)
