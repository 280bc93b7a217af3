"""What advection with np.roll, a month of 33 MB at a time, writes to flash on a node of 256 MiB.

python bench/advection.py [MONTHS]
"""

import json
import os
import subprocess
import sys
import tempfile

import numpy as np

import saltpan

MONTH = (32, 360, 720)

PROGRAM = """
import time, numpy as np, saltpan
pool, started = saltpan.connect(), time.perf_counter()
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


def flash_written_bytes() -> int:
    status = json.loads(subprocess.run(["saltpan", "status", "--json"], capture_output=True).stdout)
    return sum(node["flash_written_bytes"] for node in status["nodes"])


def main(months: int) -> None:
    pool, rng = saltpan.connect(os.environ["SALTPAN_POOL"], node=1), np.random.default_rng(0)
    temp = pool.create("temp", (months, *MONTH), "f4", mode=0o644)
    out = pool.create("out", temp.shape, "f4", mode=0o666)
    for month in range(months):
        temp[month] = t = rng.normal(10, 1, MONTH).astype("f4")
    expected = 0.1 * (np.roll(t, 1, 2) - np.roll(t, -1, 2))
    expected += 0.2 * (np.roll(t, 1, 1) - np.roll(t, -1, 1))
    user = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
    user += ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
    for name, work in FORMS.items():
        before = flash_written_bytes()
        python = [*user * (os.geteuid() == 0), sys.executable, "-c", PROGRAM.format(work=work)]
        seconds = float(subprocess.check_output(["saltpan", "exec", "--node=0", "--", *python]))
        times = (flash_written_bytes() - before) / (months * t.nbytes)
        assert np.allclose(out[-1], expected, atol=1e-5)
        print(f"{name:22}{seconds:6.1f} s, and {times:.2f} times its input to flash", flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/var/tmp") as dir:
        os.chmod(dir, 0o755)
        os.environ["SALTPAN_POOL"] = f"{dir}/pool"
        up = ["saltpan", "up", "--nodes=8", "--memory=256MiB"]
        subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
        try:
            main(int(sys.argv[1]) if sys.argv[1:] else 24)
        finally:
            subprocess.run(["saltpan", "down"], stdout=subprocess.DEVNULL)
