"""What a step costs the pool when a model has a rank on every core, with every cell checked.

    python bench/ranks.py [--grid 64x64] [--variables 10] [--steps ttst] [--side 16] [--nodes 16]

In --steps, t is a step on tiles and s one on slabs; in u the ranks update their tiles and read
halos, as a stencil does. T, S and U write them as the parts of a batch.
A rank's piece of a variable has 64 * side * side bytes. Meanwhile another user commits 4 KiB 20
times a second; that user has an id of its own only if root runs this. Its extents count
towards the mean, unless there are --idle-nodes. The last line is JSON.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import MIB, NOBODY, StandIns, running, wait_until

FAULTS = ("unknown", "failed", "unread", "wrong")
BYSTANDER = """
    import json, select
    array, page, took = pool.create("bystander", 4096, "u1"), np.ones(4096, "u1"), []
    print("ready")
    while not select.select([sys.stdin], [], [], 0.05)[0] or not took:
        started = time.monotonic()
        array[:] = page
        took.append(1000 * (time.monotonic() - started))
    print(json.dumps({f"p{at}": round(np.percentile(took, at), 1) for at in (50, 99, 100)}))
"""

Figures = dict[str, Any]


def cost_between(before: Figures, after: Figures, rank_nodes: int) -> Figures:
    """What a phase has cost, from the pool's status before and after it."""

    def gains(counter: str) -> list[int]:
        nodes = zip(before["nodes"], after["nodes"], strict=True)
        return [(new.get(counter) or 0) - (old.get(counter) or 0) for old, new in nodes]

    leader = next(at for at, node in enumerate(after["nodes"]) if node["leader"])
    return {
        "leader_cpu_s": round(gains("directory_cpu_us")[leader] / 1e6, 2),
        "nodes_cpu_s": round(sum(gains("cpu_us")) / 1e6, 2),
        "directory_kib": sum(user["directory_bytes"] for user in after["users"].values()) >> 10,
        "versions": after["version"] - before["version"],
        "extents": sum(gains("extents_placed")[:rank_nodes]),
        "mib": sum(gains("extents_plain_bytes")) // MIB,
    }


def run_phases(stand_ins: StandIns, command: list[object], nodes: int) -> list[Figures]:
    phases, before = [], stand_ins.status()
    words = [str(word) for word in command]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
        assert job.stdin
        assert job.stdout
        for line in job.stdout:
            after = stand_ins.status()
            phases.append(json.loads(line) | cost_between(before, after, nodes))
            print(*(f"{name}={value}" for name, value in phases[-1].items() if value), flush=True)
            before = after
            print(file=job.stdin, flush=True)
    assert job.returncode in (0, 1), "the job did not run to its end"
    return phases


def summarize(phases: list[Figures]) -> Figures:
    def each_step(figure: str) -> list[float]:
        pairs = zip(phases[0::4], phases[2::4], strict=True)
        return [round(begin[figure] + end[figure], 2) for begin, end in pairs]

    extents, mib = (sum(phase[name] for phase in phases) for name in ("extents", "mib"))
    return {
        "begin_and_end_s": each_step("s"),
        "leader_cpu_s": each_step("leader_cpu_s"),
        "read_back_s": [phase["s"] for phase in phases[3::4]],
        "read_back_leader_cpu_s": [phase["leader_cpu_s"] for phase in phases[3::4]],
        "mean_extent_mib": round(mib / max(extents, 1), 3),
    } | {name: phases[-1][name] for name in FAULTS}


def build_model(stand_ins: StandIns, scratch: str) -> str:
    """Gives the program once the pool is ready for it."""
    program, flags = f"{scratch}/ranks", stand_ins.command("flags").stdout.split()
    source = Path(__file__).with_suffix(".c")
    subprocess.run(["cc", "-O3", "-pthread", source, *flags, "-o", program], check=True)
    stand_ins.wait_for_health()
    return program


def set_voters_apart(stand_ins: StandIns, voters: range) -> None:
    """Has these nodes, which hold nothing yet, only keep the directory."""
    for node in voters:
        stand_ins.wait_for_health()
        stand_ins.stop(node)
        stand_ins.up("--node", node, "--memory", "8GiB", "--set", "directory_only=true")
    wanted = [node in voters for node in range(voters.stop)]
    wait_until(lambda: stand_ins.counters("voter") == wanted, "the votes to move")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--grid", default="64x64", help="ranks along y and along x")
    parser.add_argument("--variables", type=int, default=10)
    parser.add_argument("--steps", default="ttst")
    parser.add_argument("--side", type=int, default=16)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--idle-nodes", type=int, default=0, help="more, which run no ranks")
    parser.add_argument("--voters", action="store_true", help="five more only keep the directory")
    parser.add_argument("--threads", type=int, default=128, help="for each node")
    parser.add_argument("--memory", default="2GiB", help="for each node")
    parser.add_argument("--set", action="append", default=[], metavar="SETTING=VALUE")
    args = parser.parse_args()
    settings = [word for setting in args.set for word in ("--set", setting)]
    storing = args.nodes + args.idle_nodes
    voters = range(storing, storing + 5 * args.voters)
    with (
        tempfile.TemporaryDirectory() as scratch,
        running(voters.stop, *settings, memory=args.memory) as stand_ins,
    ):
        if voters:
            set_voters_apart(stand_ins, voters)
        program = build_model(stand_ins, scratch)
        bystander = stand_ins.start(storing - 1, BYSTANDER, uid=None if os.getuid() else NOBODY)
        bystander.hear()
        job = [args.nodes, args.threads, *args.grid.split("x"), args.variables, args.side]
        command = [program, stand_ins.dir, *job, args.steps]
        summary = summarize(run_phases(stand_ins, command, args.nodes))
        bystander.tell()
        print(json.dumps(summary | {"bystander_ms": json.loads(bystander.finish())}))
    return int(any(summary[name] for name in FAULTS))


if __name__ == "__main__":
    sys.exit(main())
