"""The entry point of the fuzzer's own programs, and how they report: one JSON object on each line.

Each runs as `python -m tests.hostile.child MODULE FUNCTION UID ARGUMENTS`.
"""

import concurrent.futures.thread  # noqa: F401
import ctypes
import importlib
import json
import os
import resource
import sys

import numpy.random  # noqa: F401

_PR_SET_DUMPABLE = 4


def say(kind: str, body: object) -> None:
    os.write(1, json.dumps({kind: body}).encode() + b"\n")


def violation(check: str, what: str) -> None:
    say("violation", {"check": check, "what": what})


def _become(uid: int) -> None:
    # The interpreter may live where only root can look, so this comes after all the imports.
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    os.setgroups([])
    os.setgid(uid)
    os.setuid(uid)
    ctypes.CDLL(None).prctl(_PR_SET_DUMPABLE, 1)  # As after an exec.


if __name__ == "__main__":
    module, function, uid, arguments = sys.argv[1:]
    work = getattr(importlib.import_module(f".{module}", __package__), function)
    _become(int(uid))
    work(*json.loads(arguments))
