"""The record: a file of JSON lines for each process."""

import collections
import contextlib
import json
import os
import time
from pathlib import Path

now = time.monotonic  # One clock for all processes.


class Log:
    def __init__(self, dir, name):
        path = Path(dir, "records", f"{name}.jsonl")
        self.fd = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def __call__(self, **event):
        os.write(self.fd, json.dumps(event, separators=(",", ":")).encode() + b"\n")


class Record:
    def __init__(self, dir):
        self.ops, self.events = collections.defaultdict(dict), collections.defaultdict(list)
        for path in sorted(Path(dir, "records").glob("*.jsonl")):
            for line in path.read_text().splitlines():
                with contextlib.suppress(ValueError):  # A killed client may leave half a line.
                    event = json.loads(line)
                    kind = next(iter(event))
                    self.ops[event["op"]].update(event) if kind == "op" else self.events[
                        kind
                    ].append(event)
        self.ops = dict(self.ops)
