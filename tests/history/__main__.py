"""Record what clients see while nodes fail, and check it against the promises."""

import argparse
import gc
import json
import os
import signal
import sys
from pathlib import Path

import saltpan

from . import audit, checks, clocks, large, network, recorder
from .checks.history import History, Violation
from .client import Client, create_arrays
from .cluster import Cluster
from .record import Episode, Harm, Log, read_all
from .run import run as run_here

_SHOWN = 8  # Violations of each promise.


def _post(args: argparse.Namespace, records: Path, node: int) -> recorder.Post:
    load = args.seed, args.workers, args.think, args.sync, args.sweeper, args.batches, args.slabs
    return recorder.Post(records, node, args.nodes, *load, args.walker, args.ranks, args.hostile)


def _report(records: list[Path], about: dict) -> int:
    history = History(read_all(*records))
    found = checks.violations(history)
    complaints, counts = large.check(history)
    found += [Violation(*complaint.split(": ", 1)) for complaint in complaints]
    summary = about | checks.summary(history, found) | ({"large": counts} if counts else {})
    for promise in summary["violations"]:
        for violation in [each for each in found if each.promise == promise][:_SHOWN]:
            print(f"VIOLATION of {promise}: {violation.what}")
    text = json.dumps(summary, indent=2)
    (records[0] / "summary.json").write_text(text + "\n")
    print(text)
    return 1 if found else 0


def run(args: argparse.Namespace) -> int:
    """Do it all on this machine, in a new directory."""
    if not args.isolated and (isolating := network.isolating_command()):
        os.execvp(isolating[0], [*isolating, *sys.orig_argv, "--isolated"])
    if not args.isolated:
        print("no network faults: they need network namespaces, iproute2 and nftables")
    dir = args.dir.resolve()
    net = network.Network(args.nodes) if args.isolated else None
    settings = large.SETTINGS if args.ranks else {}
    memory = args.memory.split(",")
    cluster = Cluster(dir, args.nodes, args.command, net, memory, args.layout, settings)
    posts = [_post(args, dir / "records", node) for node in cluster.nodes]
    records = run_here(cluster, posts, args.seconds, args.faults)
    return _report(
        [records],
        {"seed": args.seed, "nodes": args.nodes, "cache_read_bytes": cluster.cache_read_bytes},
    )


def create(args: argparse.Namespace) -> None:
    """Create the arrays, once, in this machine's pool."""
    create_arrays(saltpan.connect())
    large.create_arrays(saltpan.connect())


def record(args: argparse.Namespace) -> None:
    """Load this machine's node until SIGTERM. After a power cut, just start it again."""
    args.dir.mkdir(parents=True, exist_ok=True)
    clients = recorder.Recorder(_post(args, args.dir, args.node), args.socket)
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: clients.stop())
    clients.join()


def client(args: argparse.Namespace) -> None:
    """One client of a recorder, which starts it."""
    recorder.serve(_post(args, args.dir, args.node), args.role)


def note(args: argparse.Namespace) -> None:
    """Put on record faults that something else made. Times are seconds since 1970."""
    harms = [Harm(args.kind, node, args.start) for node in args.hit]
    name = f"{args.kind} {args.hit}"
    episode = Episode(
        name, harms, len(args.hit) > 2 and args.kind != "clock", args.undone, args.recovered
    )
    episode.record(Log(args.dir, None, "faults"))


def last_look(args: argparse.Namespace) -> int:
    """After the load: ask for the outcomes in doubt under DIR, and read every byte."""
    pool = saltpan.connect()
    auditor = Client(pool, Log(args.dir, pool.node, f"{pool.node}-audit"))
    audit.ask_questions(auditor, args.dir)
    unread = audit.read_everything(auditor)
    print(f"could not read: {list(map(str, unread))}")
    return 0


def keep_time(args: argparse.Namespace) -> None:
    """Be the one clock of a run on separate machines, on a machine that no fault reaches."""
    clocks.keep_time(args.dir, args.address)


def check(args: argparse.Namespace) -> int:
    """Check all the records under a directory."""
    return _report([args.dir], {})


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m tests.history", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add(work, name: str | None = None):
        command = commands.add_parser(
            name or work.__name__, help=work.__doc__, description=work.__doc__
        )
        command.set_defaults(work=work)
        if work is not create:
            command.add_argument("dir", type=Path, metavar="DIR")
        if work in (run, record, client):
            command.add_argument("--nodes", type=int, default=8, help="in the pool")
            command.add_argument("--seed", type=int, default=1)
            command.add_argument("--workers", type=int, default=2, help="clients on each node")
            command.add_argument("--think", type=float, default=0.05, help="their mean rest, in s")
            command.add_argument("--sweeper", action="store_true", help="one more, for the tiers")
            command.add_argument("--batches", action="store_true", help="one more, for batches")
            command.add_argument(
                "--slabs", action="store_true", help="one more, that rewrites a slab"
            )
            command.add_argument("--walker", action="store_true", help="one more, across the grain")
            command.add_argument(
                "--ranks", type=int, default=0, help="at one barrier, with large.py's other clients"
            )
            command.add_argument("--hostile", action="store_true", help="a neighbour; needs root")
            command.add_argument(
                "--sync", action="store_true", help="keep records through power cuts"
            )
        if work in (record, client):
            command.add_argument("--node", type=int, required=True)
        return command.add_argument

    option = add(run)
    option("--seconds", type=float, default=0, help="of faults; by default, one of each kind")
    option("--faults", type=lambda text: text.split(","), help="only these, such as kill,split")
    # Clients take most of the default, so that reads go to flash. With more, the caches are used.
    option("--memory", default="128MiB", help="of each node in turn, such as 160MiB,1GiB")
    option("--layout", default="auto", help="the nodes' setting of that name")
    option("--command", help="the saltpan binary that the nodes run")
    option("--isolated", action="store_true", help=argparse.SUPPRESS)
    add(create)
    add(record)(
        "--socket", type=Path, default=os.environ.get("SALTPAN_SOCKET", "/run/saltpan/node.sock")
    )
    add(client)("--role", required=True)
    option = add(note)
    option("kind", help="such as power-cut, destroy, split, deaf, lossy or clock")
    option("hit", type=int, nargs="+", metavar="NODE")
    for moment in ("--start", "--undone", "--recovered"):
        option(moment, type=float, required=True)
    add(last_look, "audit")
    add(check)
    add(keep_time, "timekeeper")("address", metavar="HOST:PORT", help="where to listen, by UDP")
    return parser


if __name__ == "__main__":
    arguments = _parser().parse_args()
    if arguments.work is not client:
        gc.set_threshold(1_000_000)  # A long record is millions of objects, none of them garbage.
    sys.exit(arguments.work(arguments))
