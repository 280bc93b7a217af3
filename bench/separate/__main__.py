"""Founds a pool on these machines, runs a command on each of its nodes, and removes the pool.

    python -m bench.separate --hosts A,B,... --me K --dir DIR --logs LOGS [OPTIONS] run -- COMMAND

In COMMAND, {worker} is a node's number among those that run programs, and {workers} their count.
`run` puts each worker's output in LOGS. `steps` is for bench/ranks.c: whenever every worker has
printed a line, each gets the first one's. `up` leaves the pool running, and `start` starts a
machine's nodes again. The pool's key crosses the network unsealed, so keep no data in it.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

from .machine import VOTERS, Machine
from .meeting import Meeting


def start_workers(machine: Machine, command: list[str], *, piped: bool) -> list[subprocess.Popen]:
    started = []
    for worker, node in machine.workers.items():
        words = [word.format(worker=worker, workers=machine.worker_count) for word in command]
        with (machine.logs / f"worker-{worker}.log").open("w") as log:
            output = subprocess.PIPE if piped else log
            streams = {"stdin": subprocess.PIPE, "stdout": output, "stderr": log}
            environment = machine.environment(node)
            started.append(subprocess.Popen(words, env=environment, text=True, **streams))
    return started


def keep_in_step(workers: list[subprocess.Popen], meeting: Meeting, record: Path) -> None:
    with record.open("w") as log:
        while all(lines := [worker.stdout.readline() for worker in workers]):
            first = meeting.meet(lines[0].rstrip("\n"))
            for worker in workers:
                print(first, file=worker.stdin, flush=True)
            log.writelines(line for line in lines if line.startswith("{"))


def run(machine: Machine, meeting: Meeting, args: argparse.Namespace) -> int:
    before = machine.status() if args.me == 0 else None
    workers = start_workers(machine, args.command, piped=args.action == "steps")
    try:
        if args.action == "steps" and workers:
            first = VOTERS * args.voters_apart
            ranks = Meeting(
                args.hosts[first], args.port - 2, args.me - first, len(args.hosts) - first
            )
            keep_in_step(workers, ranks, args.logs / "steps.jsonl")
        failures = sum(worker.wait() != 0 for worker in workers)
    finally:
        for worker in workers:
            worker.kill()
    meeting.meet()
    if before:
        (args.logs / "status.json").write_text(json.dumps([before, machine.status()]))
    meeting.meet()
    return failures


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--hosts", required=True, type=lambda text: text.split(","))
    parser.add_argument("--me", required=True, type=int, help="this machine's place among them")
    parser.add_argument("--dir", required=True, type=Path, help="a new folder, for the flash")
    parser.add_argument("--logs", required=True, type=Path)
    parser.add_argument("--port", type=int, default=7000, help="node 0's; the two below are used")
    parser.add_argument("--each", type=int, default=1, help="nodes on a machine after the fifth")
    parser.add_argument("--voters-apart", action="store_true", help="five keep only the directory")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as TOML")
    parser.add_argument("action", choices=["run", "steps", "up", "start"])
    parser.add_argument("command", nargs="*")
    args = parser.parse_args()
    args.logs.mkdir(parents=True, exist_ok=True)
    place = args.hosts, args.me, args.dir, args.logs, args.port
    machine = Machine(*place, args.each, args.voters_apart, args.set)
    if args.action == "start":
        machine.start()
        return 0
    meeting = Meeting(args.hosts[0], args.port - 1, args.me, len(args.hosts))
    if args.action == "up":
        machine.found(meeting)
        return 0
    try:
        machine.found(meeting)
        return int(run(machine, meeting, args) > 0)
    finally:
        machine.remove()


if __name__ == "__main__":
    sys.exit(main())
