"""What committing noise costs the nodes, and how near the disk's synced rate they come.

    python bench/write_path.py [--nodes 8] [--memory 256MiB] [--writers 8] [--threads 1] [--mib 256]

Each writer is a program on a node of its own, whose threads fill a view of `--mib` several times.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from baselines import disk

from standins import MIB, running

WRITER = """
    from concurrent.futures import ThreadPoolExecutor
    name, mib, threads = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    copies = sys.argv[4] == "True"
    array = pool.create(name, (threads, mib // threads, 1 << 17), "u8")
    noise = np.random.default_rng().integers(0, 1 << 64, 1 << 17, "u8")

    def fill(rows, first):
        for number, row in enumerate(rows, first):
            np.add(noise, np.uint64(number), out=row)

    def copy(thread):
        for start in range(0, mib // threads, len(piece)):
            array[thread, start : start + len(piece)] = piece

    rows = min(64, mib // threads) if copies else 1
    piece = noise + np.arange(rows, dtype="u8")[:, None]
    print("ready")
    while line := input():
        first = int(line) * mib
        with ThreadPoolExecutor(threads) as workers:
            if copies:
                np.add(noise, np.arange(first, first + rows, dtype="u8")[:, None], out=piece)
                list(workers.map(copy, range(threads)))
            else:
                with array.write() as x:
                    list(workers.map(fill, x, range(first, first + mib, mib // threads)))
                del x
        print("committed")
    for number in range(mib):
        added = np.uint64(first + (number % len(piece) if copies else number))
        assert (array[divmod(number, mib // threads)] == noise + added).all()
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"nodes": 8, "writers": 8, "threads": 1, "mib": 256, "rounds": 4}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--memory", default="256MiB")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--copies", action="store_true", help="write by assignment, with no view")
    parser.add_argument("--disk", action="store_true", help="measure the bare disk first")
    args = parser.parse_args()
    if args.disk:
        with tempfile.TemporaryDirectory(dir="/var/tmp") as dir:
            print(f"the disk's synced rate: {disk.fresh_write_rate(Path(dir)) / 1e9:.2f} GB/s")
    settings = [word for setting in args.set for word in ("--set", setting)]
    with running(args.nodes, *settings, memory=args.memory) as stand_ins:
        writers = [
            stand_ins.start(node, WRITER, f"a{node}", args.mib, args.threads, args.copies)
            for node in range(args.writers)
        ]
        for writer in writers:
            writer.hear()
        for turn in range(args.rounds):
            names = ["cpu_us", "flash_written_bytes", "data_sent_bytes"]
            before, started = [stand_ins.total(name) for name in names], time.monotonic()
            for writer in writers:
                writer.tell(str(turn))
            for writer in writers:
                writer.hear()
            seconds = time.monotonic() - started
            time.sleep(0.25)  # Nodes publish their processor time five times a second.
            cpu_us, written, sent = (
                stand_ins.total(name) - old for name, old in zip(names, before, strict=True)
            )
            gib = args.writers * args.mib * MIB / 2**30
            print(
                f"{seconds:5.2f} s, flash {written / seconds / 1e9:.2f} GB/s, "
                f"sent {sent / seconds / 1e9:.2f} GB/s, {cpu_us / 1e6 / gib:.2f} processor s/GiB"
            )
        for writer in writers:
            writer.tell()
            writer.finish()


if __name__ == "__main__":
    main()
