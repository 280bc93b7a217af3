# MPI worlds

## The problem

The institute's models are MPI programs. `saltpan run` started its ranks apart, so it had to refuse them, and under a plain `srun` such a job dies with any machine and waits in the queue again.

## Options

| Option | Outcome |
|---|---|
| Speak PMI and PMIx ourselves | A process manager of our own, for two protocols, with none of the site's network setup. Not built. |
| Let MPI survive the loss (ULFM) | Every model would have to handle errors in every call. Not built. |
| Run `mpiexec` on rank 0's machine, and watch only that | If that machine dies, the other ranks spin for ever. It gives one status for all ranks, so a rank's own failure cannot be told from a loss. |
| Have tasks hand their PMI variables to ranks that the agents start | The ranks would lie outside the launcher's step, and lose its binding and devices. |
| **Run the launcher on rank 0's machine, and make each task a guest of its own agent** | Chosen. |

A task connects to its agent's socket, gets the rank's command and pipes, runs it as a child, and reports its exit. So the decisions, the output and the kills are those of any job.
The user's arguments never pass through `mpiexec`, which would take a colon for its own. It costs two small processes for each rank: the task and its watchdog.

- **Ranks are placed in blocks at every attempt.** Open MPI's `-host` takes no other order. So most ranks move at a restart, and read their state from another node, once.
- **A launcher kills the whole world when one rank fails**, within one look of the agent. Those deaths count as younger than any rank's own. After `MPI_Abort` only the launcher has the status, so it is waited for.
- **The world is checked after `MPI_Init`.** Under another library's launcher, each rank would be alone and its sums wrong.

## What failed

- Given hosts, MPICH's `mpiexec` uses ssh even under Slurm, and waits for ever when that fails. It is now told to use `srun`, and ranks that have not come in ten minutes fail the job.
- Slurm's PMIx makes one folder in `/tmp` for each step, so the test's machines each need their own `TmpFS`.
- Veros's own restart files have no inner halos, and fill them by an exchange. Copying that recipe changed the halos of six fields, `w` and five tendencies, so the example saves each rank's tile whole.

## What was run

`tests/mpi/test_worlds.py` and `tests/slurm/mpi_scenarios.py` drain one node and kill two, one of them rank 0's. The kills come while the other ranks spin in `MPI_Sendrecv`. The result equals NumPy's to the bit.
That holds for MPICH 4.0 and Open MPI 4.1, on stand-ins, and under Slurm 22.05 by both `srun` and `mpiexec`. All of Slurm's machines were one host. Open MPI 5, Intel's and Cray's launchers were not tried.

Veros 1.7.0 on two ranks gives the same bits straight and with `--restart-every 1`. That test is skipped unless Veros is installed.
