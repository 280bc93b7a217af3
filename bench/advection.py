"""What advection with np.roll, a month of 33 MB at a time, writes to flash on a node of 256 MiB.

python bench/advection.py [MONTHS]
"""

import os
import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import NOBODY, StandIns, running

MONTH = (32, 360, 720)

PROGRAM = """
started = time.perf_counter()
with pool.transaction(pool.open("temp").read(), pool.open("out").write()) as (temp, out):
    for month, t in enumerate(temp):
{work}
print(time.perf_counter() - started)
"""

# By how many months' worth of temporaries are alive at once.
FORMS = {
    "one expression (3)": """
        out[month] = (0.1 * (np.roll(t, 1, 2) - np.roll(t, -1, 2))
                      + 0.2 * (np.roll(t, 1, 1) - np.roll(t, -1, 1)))""",
    "named gradients (4)": """
        dtdx = (np.roll(t, -1, 2) - np.roll(t, 1, 2)) / 2
        dtdy = (np.roll(t, -1, 1) - np.roll(t, 1, 1)) / 2
        out[month] = -(0.2 * dtdx + 0.4 * dtdy)""",
}


def main(stand_ins: StandIns, months: int) -> None:
    pool, rng = stand_ins.connect(1), np.random.default_rng(0)
    temp = pool.create("temp", (months, *MONTH), "f4", mode=0o644)
    out = pool.create("out", temp.shape, "f4", mode=0o666)
    for month in range(months):
        temp[month] = t = rng.normal(10, 1, MONTH).astype("f4")
    expected = 0.1 * (np.roll(t, 1, 2) - np.roll(t, -1, 2))
    expected += 0.2 * (np.roll(t, 1, 1) - np.roll(t, -1, 1))
    user = NOBODY if os.geteuid() == 0 else None
    for name, work in FORMS.items():
        before = stand_ins.total("flash_written_bytes")
        seconds = float(stand_ins.run(0, PROGRAM.format(work=work), uid=user))
        times = (stand_ins.total("flash_written_bytes") - before) / (months * t.nbytes)
        assert np.allclose(out[-1], expected, atol=1e-5)
        print(f"{name:22}{seconds:6.1f} s, and {times:.2f} times its input to flash", flush=True)


if __name__ == "__main__":
    with running(8) as stand_ins:
        main(stand_ins, int(sys.argv[1]) if sys.argv[1:] else 24)
