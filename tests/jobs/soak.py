"""Runs a job through random crashes, pauses, restarts and drains, and checks every step.

cd tests && python -m jobs.soak SEED SECONDS
"""

import random
import signal
import sys
import threading
import time

import numpy as np

import standins
from jobs.launching import python, report, restartable

NODES, RANKS, CELLS = 6, 4, 1 << 20
JOB = f"""
    field = pool.create("field", {CELLS}, "u8")
    log = pool.create("log", (0, 3), "u8")
    own = np.s_[{CELLS} * team.rank // team.size : {CELLS} * (team.rank + 1) // team.size]
    for step in team.once():
        with step.transaction(field.update(own)) as (y,):
            y += np.arange({CELLS}, dtype="u8")[own]
    team.state["total"] = 0
    for step in team.steps(10**6):
        with step.transaction(field.read(), field.write(own), log.append(1)) as (x, y, row):
            y[:] = x[own] * 6364136223846793005 + (x[::-1][own] >> 7)
            team.state["total"] += team.allreduce(int(y[0]) % 1000)
            row[:] = step.number, team.rank, team.state["total"]
        if Path(sys.argv[1]).exists():
            step.finish()
"""


def disturb(pool: standins.StandIns, rng: random.Random) -> None:
    """One fault, after which every node is in service again."""
    kind, seconds = rng.choice(["kill", "pause", "restart", "drain"]), rng.choice([0, 1, 3, 7])
    nodes = {rng.choice([pool.leader(), rng.randrange(NODES)]), rng.randrange(NODES)}
    print(kind, nodes, seconds, flush=True)
    if kind == "drain":
        pool.command("drain", min(nodes))
        pool.up("--node", min(nodes))
    elif kind == "pause":
        pool.signal(signal.SIGSTOP, *nodes)
        time.sleep(seconds)
        pool.signal(signal.SIGCONT, *nodes)
    else:
        (pool.kill if kind == "kill" else pool.stop)(*nodes)
        time.sleep(seconds)
        pool.up()
    pool.wait_for_health()


def main(seed: int, seconds: float) -> None:
    """Fails unless the job ends well, with every step made exactly once."""
    rng, deadline = random.Random(seed), time.monotonic() + seconds
    with standins.running(NODES) as pool:
        enough = pool.dir / "enough"
        with restartable(pool, RANKS, [*python(JOB), enough], "--name", "soak") as job:
            assert job.stderr
            errors: list[str] = []
            threading.Thread(target=errors.extend, args=[job.stderr], daemon=True).start()
            standins.wait_until(lambda: "log" in pool.connect(), "the job to start")
            standins.wait_until(lambda: pool.connect().open("log").shape[0], "the first step")
            while time.monotonic() < deadline and job.poll() is None:
                disturb(pool, rng)
                time.sleep(rng.uniform(0, 3))
            enough.touch()
            assert job.wait(120) == 0, "".join(errors[-40:])
        told, client = report(pool, "soak"), pool.connect()
        x, total, rows = np.arange(CELLS, dtype="u8"), 0, []
        for step in range(told["steps"] - 1):
            x = x * 6364136223846793005 + (x[::-1] >> 7)
            total += int((x[:: CELLS // RANKS] % 1000).sum())
            rows += [[step, rank, total] for rank in range(RANKS)]
        assert sorted(client.open("log")[:].tolist()) == rows
        assert np.array_equal(client.open("field")[:], x)
        print(*(f"{it['after_steps']}: {it['why']}" for it in told["latest_restarts"]), sep="\n")
        print(f"seed {seed}: {told['steps']} steps are right, after {told['restarts']} restarts")


if __name__ == "__main__":
    main(int(sys.argv[1]), float(sys.argv[2]))
