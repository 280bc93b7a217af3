"""Puts into the record what the nodes' logs say about leases, by which deaths are judged."""

import re
import time
from datetime import datetime
from pathlib import Path

from .log import Log, now

EXPIRED = re.compile(r"lease has ended; joining again incarnation=(\d+)")
RELEASED = re.compile(r"(Release\w*) \{ node: NodeId\((\d+)\), lapsed_at: Version\((\d+)\)")


def note_leases(dir: Path, log: Log) -> None:
    """When a node learnt that its lease was over, and when a leader gave up its bytes."""
    offset_s = time.time() - now()
    moment = lambda line: datetime.fromisoformat(line.split()[0]).timestamp() - offset_s
    for path in dir.glob("log/node-[0-9]*.log"):
        node = int(path.stem.removeprefix("node-"))
        for line in path.read_text(errors="replace").splitlines():
            if found := EXPIRED.search(line):
                log(expired=node, incarnation=int(found[1]), t=moment(line))
            elif found := RELEASED.search(line):
                log(released=int(found[2]), lapsed_at=int(found[3]), how=found[1], t=moment(line))
