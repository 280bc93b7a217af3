"""The day's four faults on stand-ins, each made once protection is back from the last."""

import argparse
import shutil
import time

from saltpan_site_day import commands, conductor, link, log
from saltpan_site_day.plan import COMMAND, DayFailed
from saltpan_site_day.standins import RACK_NODES, StandIns

_DRAINED = 1
_RACK = list(range(RACK_NODES, 2 * RACK_NODES))
_SLOWED = 2 * RACK_NODES


def make_all(pool: StandIns, options: argparse.Namespace, why_no_link: str | None) -> None:
    """Return once the pool has recovered from the last."""
    _begin("drain", [_DRAINED])
    commands.run(COMMAND, "drain", _DRAINED, timeout=options.timeout)
    pool.switch_off([_DRAINED])
    conductor.settle([_DRAINED], options.timeout)

    # Stand-ins repair after 10 s. Real nodes wait for ten minutes, as this makes them.
    commands.run(COMMAND, "hold", *_RACK, "--for=10m")
    _begin("rack reboot", _RACK)
    pool.switch_off(_RACK)
    time.sleep(options.outage)
    pool.switch_on(_RACK)
    conductor.settle([_DRAINED], options.timeout)
    commands.run(COMMAND, "hold", "--cancel")

    if why_no_link:
        log.emit("fault-not-made", name="slow link", why=why_no_link)
    else:
        _begin("slow link", [_SLOWED])
        if not link.slow(pool.pid(_SLOWED), options.link, options.outage):
            raise DayFailed(f"no traffic of node {_SLOWED} went through its slow link")
        conductor.settle([_DRAINED], options.timeout)

    lost = _leader_and_another()
    _begin("two destroyed", lost)
    pool.switch_off(lost)
    for node in lost:
        shutil.rmtree(pool.dir / f"pool/node-{node}")
    conductor.settle([_DRAINED, *lost], options.timeout)


def _begin(name: str, nodes: list[int]) -> None:
    log.announce(name)
    log.emit("fault", name=name, nodes=nodes)


def _leader_and_another() -> list[int]:
    """The worst two to lose: the directory's leader, and a voter in another rack."""
    nodes = [node for node in commands.status()["nodes"] if node["state"] == "up"]
    first, *others = sorted(nodes, key=lambda node: (not node["leader"], not node["voter"]))
    second = next(node for node in others if node["domain"] != first["domain"])
    return [first["id"], second["id"]]
