"""How does a large write fare when two other nodes are killed while it is open?

Writes random bytes from one of eight stand-ins, kills two others once a given share is written,
and prints how the end call ended and how long it took.

    python bench/top_up.py [MIB [SHARE...]]
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import MIB, running, wait_until

# The worst moment: the directory has heard of the deaths, and the top-up has hardly begun.
NEWS_S = 1.5

WRITER = """
piece = np.frombuffer(np.random.bytes(1 << 20), "u1")
began = time.monotonic()
try:
    with pool.open("a").write() as y:
        for row in range(len(y)):
            y[row] = piece
            if row + 1 == int(sys.argv[1]):
                print("now")
                input()
        called = time.monotonic()
    result = "committed"
except saltpan.Error as error:
    result = type(error).__name__
print(f"{result}; writing {called - began:.1f} s, end call {time.monotonic() - called:.1f} s")
"""


def main(mib: int, shares: list[float]) -> None:
    for share in shares:
        with running(8) as stand_ins:
            stand_ins.connect().create("a", (mib, MIB), "u1")
            leader = stand_ins.leader()
            program = stand_ins.start(7, WRITER, int(mib * share))
            program.hear()
            stand_ins.kill(leader, (leader + 1) % 5)
            wait_until(lambda pool=stand_ins: pool.counters("state").count("down") == 2, "expiry")
            time.sleep(NEWS_S)
            program.tell()
            result = program.finish()
            again = stand_ins.total("topped_up_bytes") // MIB
            print(f"{mib} MiB, killed at {share:.0%}: {result}; {again} MiB sent again", flush=True)


if __name__ == "__main__":
    shares = [*map(float, sys.argv[2:])] or [0.5, 0.8, 0.9, 1]
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 1024, shares)
