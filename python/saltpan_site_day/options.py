"""The command line."""

import argparse
import math
import re
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from saltpan.cli import _Parser

_UNITS = {"": 1, "B": 1} | {
    prefix + suffix: base**power
    for power, prefix in enumerate("KMGT", 1)
    for suffix, base in (("B", 1000), ("iB", 1024))
}


def _size(text: str) -> int:
    found = re.fullmatch(r"(\d+(?:\.\d+)?) ?([A-Za-z]*)", text)
    if not found or found[2] not in _UNITS:
        raise argparse.ArgumentTypeError(f"{text!r} is not a size such as 256MiB or 500GB")
    return int(float(found[1]) * _UNITS[found[2]])


def _at_least(least: str, parse: Callable[[str], float] = int) -> Callable[[str], float]:
    def number(text: str) -> float:
        if not parse(least) <= parse(text) < math.inf:
            raise argparse.ArgumentTypeError(f"it must be at least {least}")
        return parse(text)

    return number


_Option = tuple[str, str, Callable[[str], Any], str, str]

_WORK: list[_Option] = [
    ("--users", "N", _at_least("5"), "40", "how many work at once"),
    ("--field", "SIZE", _at_least("1MiB", _size), "64MiB", "each stencil's, and each import's"),
    ("--sweeps", "N", _at_least("1"), "10", "how many passes a job makes over its field"),
    ("--ranks", "N", _at_least("1"), "4", "of each job"),
    ("--job-nodes", "N", _at_least("2"), "4", "how many nodes a job is given"),
    ("--archive", "SIZE", _size, "2GiB", "stored before the day, and checked after it"),
    ("--alone", "N", _at_least("1"), "3", "how many jobs of each kind are timed alone"),
    ("--quiet", "SECONDS", _at_least("1", float), "60", "the period without faults"),
    ("--python", "PATH", str, sys.executable, "the users' interpreter, of this one's version"),
]
_STAND_INS: list[_Option] = [
    ("--nodes", "N", _at_least("8"), "20", "how many stand-ins, in racks of two"),
    ("--memory", "SIZE", _size, "512MiB", "of each, with its programs"),
    ("--outage", "SECONDS", _at_least("1", float), "20", "of the rack, and of the slow link"),
    ("--link", "MBIT_PER_S", _at_least("1"), "100", "the slow link's rate"),
    ("--dir", "DIR", Path, "/var/tmp", "where the temporary pool is made"),
]
_TIMEOUT: list[_Option] = [
    ("--timeout", "SECONDS", _at_least("1", float), "1800", "the longest wait for any one thing"),
]


def _add(parser: argparse.ArgumentParser, options: list[_Option]) -> None:
    for flag, form, parse, default, text in options:
        described = f"{text} [default: %(default)s]"
        parser.add_argument(flag, metavar=form, type=parse, default=default, help=described)


def parse(words: list[str]) -> argparse.Namespace:
    """`part` is None for a whole day on stand-ins."""
    day = _Parser(
        prog="saltpan bench site",
        description="A day at the institute, on a temporary pool: many users at once, through a "
        "drain, a rack's reboot, a slow link and the loss of two nodes. Every answer is checked.",
    )
    _add(day, _WORK + _STAND_INS + _TIMEOUT)
    day.add_argument(
        "--set", metavar="KEY=VALUE", action="append", default=[], help="a setting of the nodes"
    )
    day.add_argument("--logs", metavar="DIR", type=Path, help="keep the day's and the nodes' logs")
    parts = day.add_subparsers(
        dest="part", metavar="[PART]", title="on a running pool, with faults made from outside"
    )

    def part(name: str, text: str, options: list[_Option]) -> argparse.ArgumentParser:
        parser = parts.add_parser(name, help=text, description=text)
        _add(parser, options)
        return parser

    part("worker", "run on every node all day, and again after its reboot", [])
    part("begin", "start the day, and return after its quiet period", _WORK + _TIMEOUT)
    part("mark", "log that a fault is about to be made", []).add_argument("name")
    part(
        "settle", "return once protection is back, and all nodes but those --gone are up", _TIMEOUT
    ).add_argument(
        "--gone", metavar="K", type=int, nargs="+", default=[], help="all nodes that stay out"
    )
    part("end", "let the jobs finish, check the archive, and delete the day's arrays", _TIMEOUT)
    summarize = part("summarize", "check and report the day, from what the other parts printed", [])
    summarize.add_argument("files", metavar="LOG", type=Path, nargs="+")
    for parser in (day, summarize):
        parser.add_argument("--json", action="store_true", help="print the report as JSON")
    options = day.parse_args(words)
    if options.part and words[0] != options.part:
        day.error(f"give the options after `{options.part}`")
    if options.ranks > math.isqrt(options.field // 4) - 2:
        day.error("the field has fewer rows than a job has ranks")
    return options
