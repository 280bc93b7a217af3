"""Checks a record against promises.toml."""

import collections
import json
import math

from ..nemesis import COUNTERS
from .calls import Judge


def report(record, about, known=(), shown=3):
    judge = Judge(record)
    kinds = collections.Counter((promise, kind) for promise, kind, _ in judge.found)
    for promise, kind in sorted(kinds):
        for text in [text for *each, text in judge.found if each == [promise, kind]][:shown]:
            print(f"VIOLATION of promise {promise}: {kind}: {text[:1800]}")
    known = {kind: kinds.pop((promise, kind)) for promise, kind in [*kinds] if kind in known}
    faults = collections.Counter(harm["kind"] for each in judge.episodes for harm in each["harms"])
    faults.update(f"s3-{each['outage']}" for each in judge.events["outage"])
    for name in ("map_entries", *COUNTERS):
        judge.figures[f"most {name.replace('_', ' ')}"] = max(
            (e["status"].get(name, 0) for e in judge.events["status"]), default=0
        )
    summary = about | {
        "violations": {
            f"{promise}: {kind}": count for (promise, kind), count in sorted(kinds.items())
        },
        "known": known,
        "checked": {
            str(promise): count for promise, count in sorted(judge.checked.items()) if count
        },
        "faults": dict(faults),
        "machine_starved_s": round(judge.starved(0, math.inf), 1),
        "figures": dict(sorted(judge.figures.items())),
    }
    print(json.dumps(summary))
    return 2 if (0, "trouble") in kinds or not judge.checked[5] else int(bool(kinds))
