"""A whole run on this machine: a pool, recorders on every node, faults, and the audit."""

import itertools
import shutil
import time
from pathlib import Path

import saltpan

from . import large
from .client import create_arrays
from .cluster import Cluster, TroubleError
from .episodes import Nemesis
from .record import Log
from .recorder import Post, Recorder


def _under_load(cluster: Cluster, nemesis: Nemesis, posts: list[Post], seconds: float) -> None:
    recorders = [Recorder(post, cluster.socket(post.node)) for post in posts]
    try:
        started = time.monotonic()
        time.sleep(3)
        for played in itertools.count():
            if played >= nemesis.round and time.monotonic() - started >= seconds:
                break
            episode = nemesis.play()
            elapsed_s, recovery_s = time.monotonic() - started, episode.recovered - episode.undone
            print(
                f"{elapsed_s:6.0f} s  {episode.name}; healthy {recovery_s:.1f} s later", flush=True
            )
            time.sleep(1)
    finally:
        for recorder in recorders:
            recorder.stop()
        for recorder in recorders:
            recorder.join()


def run(cluster: Cluster, posts: list[Post], seconds: float, kinds: list[str] | None) -> Path:
    """Leaves the record, which it returns, and the nodes' logs."""
    records = posts[0].records
    log = Log(records, None, "faults")
    nemesis = Nemesis(cluster, log, posts[0].seed, kinds)
    try:
        cluster.start(*cluster.nodes)
        nemesis.await_protection()
        create_arrays(saltpan.connect(cluster.dir, node=0))
        if posts[0].ranks or posts[0].hostile:
            large.create_arrays(saltpan.connect(cluster.dir, node=0))
        _under_load(cluster, nemesis, posts, seconds)
        nemesis.finish()
    except (TroubleError, saltpan.Error) as trouble:
        log.add(
            "trouble", what=f"{trouble}", status=[cluster.status(node) for node in cluster.nodes]
        )
    finally:
        cluster.stop()
        for flash in cluster.dir.glob("node-*"):
            shutil.rmtree(flash)
    return records
