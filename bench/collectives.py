"""A team's collective calls against Open MPI's, set to yield when idle, on the same cores."""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import running

SOURCE = Path(__file__).with_suffix(".c")
MPIEXEC = "mpiexec.openmpi --allow-run-as-root --oversubscribe --bind-to none"
MPIEXEC += " --mca mpi_yield_when_idle 1"


def main() -> None:
    """Run each in turn, and print a line for each run."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--memory", default="2GiB")
    parser.add_argument("--ranks", nargs="+", default=["1024"])
    parser.add_argument("--rounds", default="20")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--no-mpi", action="store_true")
    args = parser.parse_args()
    with running(args.nodes, memory=args.memory) as pool, tempfile.TemporaryDirectory() as dir:
        flags = pool.command("flags").stdout.split()
        subprocess.run(["cc", "-O2", SOURCE, *flags, "-o", f"{dir}/team"], check=True)
        if not args.no_mpi:
            subprocess.run(
                ["mpicc.openmpi", "-O2", "-DMPI", SOURCE, "-o", f"{dir}/mpi"], check=True
            )
        for ranks in args.ranks * args.repeats:
            team = pool.command("run", "--ranks", ranks, "--", f"{dir}/team", args.rounds)
            print(f"{ranks} ranks, team: {team.stdout.strip()}", flush=True)
            if not args.no_mpi:
                command = [*MPIEXEC.split(), "-n", ranks, f"{dir}/mpi", args.rounds]
                print(f"{ranks} ranks, MPI: {subprocess.check_output(command, text=True).strip()}")


if __name__ == "__main__":
    main()
