"""A second user, who runs the attacks of tests/hostile on one node after another."""

import contextlib
import json
import subprocess
import sys
import time

import numpy as np

import saltpan

_UID, _TURN_S = 61001, 10
_SECRET = b"<private bytes!>"  # The attacks look for these, in the arrays below.
# These only ask for more of the machine's memory or threads, of which a recorder has no cap.
_LEFT_OUT = {"temporaries", "waiting-threads", "many-programs"}


def create_arrays(pool):
    secret = np.frombuffer(_SECRET * 4096, "u1")
    pool.create("victim/node-0/rows", (64, 512), "u8", mode=0o644)
    pool.create("victim/pieces", (4000, 8192), "u1", mode=0o644)[::40] = 7
    pool.create("victim/bulk", (64, 1 << 20), "u1", mode=0o644)[:] = 9
    for name, mode in {"secret": 0o600, "dropbox": 0o622}.items():
        pool.create(f"victim/{name}", len(secret), "u1", mode=mode)[:] = secret


def _clean():
    with contextlib.suppress(saltpan.Error):
        pool = saltpan.connect()
        for name in pool.list_snapshots():
            if name.startswith("hostile/"):
                pool.delete_snapshot(name)
        for name in pool.list("hostile"):
            pool.delete(name)


def serve(post, log, draw, stop):
    from hostile import attacks

    names = sorted(set(attacks.ALL) - _LEFT_OUT)
    while not stop.wait(_TURN_S - time.time() % _TURN_S):
        if (turn := round(time.time() / _TURN_S)) % post.nodes != post.node:
            continue
        name, seed = draw.choice(names), draw.getrandbits(32)
        log.add("step", step=f"hostile {name}", seed=seed)
        arguments = json.dumps([name, None, None, f"hostile/{turn}", seed, 5, 64])
        command = ["nice", "timeout", "-sKILL", "9", sys.executable, "-m", "hostile.child"]
        done = subprocess.run(
            [*command, "attacks", "run", str(_UID), arguments],
            capture_output=True,
            text=True,
        )
        for line in done.stdout.splitlines():
            if "violation" in line:
                log.add("wrong", what=f"{name} with seed {seed}: {line}")
            elif "results" in line:
                log.add("attacked", name=name, **json.loads(line))
        _clean()
