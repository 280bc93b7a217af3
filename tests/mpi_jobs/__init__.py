"""Starts MPI jobs under each MPI library, as a user without privilege."""

import contextlib
import dataclasses
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from standins import COMMAND, NOBODY

HERE = Path(__file__).parent
PREFIX = Path(sys.prefix)

# These undo the safe defaults, so that ranks reach into each other's memory as a network card does.
SINGLE_COPY = {
    "MPIR_CVAR_CH4_CMA_ENABLE": "1",
    "OMPI_MCA_btl_vader_single_copy_mechanism": "cma",
}


@dataclasses.dataclass(frozen=True)
class Library:
    name: str
    mpiexec: str
    cc: str
    fc: str | None
    shared_object: str
    settings: dict[str, str] = dataclasses.field(default_factory=dict)

    def __str__(self):
        return self.name

    @property
    def is_installed(self):
        return shutil.which(self.cc) is not None

    def run(self, stand_ins, dir, *program, ranks=3, preload=True, settings=None, timeout=300):
        """Run a job in `dir`. Its ranks choose their nodes, and are outside their memory caps."""
        # It may read the interpreter and the tests wherever they are, and do nothing else.
        rights = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
        become = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups", *rights]
        command = [*become * (os.geteuid() == 0), self.mpiexec, "-n", ranks, "env"]
        command += [*[COMMAND, "exec", "--"] * preload, *program]
        env = stand_ins.env | self.settings | (settings or {})
        env |= {"HOME": str(dir), "MPI4PY_LIBMPI": self.shared_object, "OPENBLAS_NUM_THREADS": "1"}
        if self is DEBIAN_MPICH:  # Debian gives it another name than mpi4py looks for.
            [installed] = Path("/usr/lib").glob(f"*/{self.shared_object}")
            with contextlib.suppress(FileExistsError):
                Path(dir, "libmpi.so.12").symlink_to(installed)
            env["LD_LIBRARY_PATH"] = str(dir)
        output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        with subprocess.Popen(map(str, command), cwd=dir, env=env, **output) as job:
            try:
                printed = job.communicate(timeout=timeout)[0]
            except subprocess.TimeoutExpired:
                job.send_signal(signal.SIGTERM)  # It then ends its ranks.
                printed = job.communicate()[0] + "\nthe job hung"
        return subprocess.CompletedProcess(command, job.returncode, printed)


MPICH = Library(
    "mpich-5", f"{PREFIX}/bin/mpiexec", f"{PREFIX}/bin/mpicc", None, f"{PREFIX}/lib/libmpi.so.12"
)
STANDARD_ABI = dataclasses.replace(MPICH, name="standard-abi", cc=f"{PREFIX}/bin/mpicc_abi")
DEBIAN_MPICH = Library("mpich-4", "mpiexec.mpich", "mpicc.mpich", "mpifort.mpich", "libmpich.so.12")
OPEN_MPI = Library(
    "open-mpi-4",
    "mpiexec.openmpi",
    "mpicc.openmpi",
    "mpifort.openmpi",
    "libmpi.so.40",
    {
        "OMPI_MCA_rmaps_base_oversubscribe": "1",
        "OMPI_MCA_hwloc_base_binding_policy": "none",
        # Only `pt2pt` serves a window of one rank. Debian turns it off, and it takes no threads.
        "OMPI_MCA_osc": "^ucx",
        "MPI4PY_RC_THREAD_LEVEL": "serialized",
    },
)
