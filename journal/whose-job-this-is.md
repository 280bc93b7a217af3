# Whose variables, and whose record

EXT9, EXT11 and EXT3 each ended in COMPLETED with wrong rows or none. `sbatch` and `srun` pass on all variables, and Slurm's ids repeat.
Only the launcher's own variables had a guard, `SALTPAN_ALLOCATION`.

## A rank's variables

| Option | Why not |
|---|---|
| Clear them in the shipped scripts | A site's own script, and `--wrap`, stay wrong. |
| Clear them in a rank's children | The submitting rank need not be a program of the pool's. |
| Ask `scontrol show step` | One call for every task, and it says nothing of MPI's variables. |
| Walk up to the outermost ancestor with the same job id | It would serve PBS too. But a rank that `ssh` starts is its own outermost ancestor, and would become a team of one in silence. |
| **Compare with the task that Slurm started** | Chosen. |

Slurm sets `SLURM_TASK_PID` anew in every task and batch script, and `/proc/PID/environ` has what that process was given. An MPI launcher runs
below the task, so variables that the task had already are not that launcher's. Open MPI's include a random key. MPICH's can be equal by
chance, and `srun --mpi=pmi2` gives them to the task itself, so an open `PMI_FD` counts too.

No variable tells a script from a step: `ENVIRONMENT=BATCH` is in both. The title of the task's `slurmstepd` does, and under `hidepid` its cgroup.

Where the task cannot be seen, as in a container with its own process ids or under PBS, the variables are believed as before.

## A record

A requeue changes `SubmitTime`, and raises `Restarts`. So a record is the job's own if cluster, time and count are equal, or if the count has risen.
Comparing the record's date with the submit time would need no new field, but would let two machines' clocks decide.

The earlier job's record is renamed and not deleted, since `--name` may still carry it on, and it has that job's log.
A record of 0.4 has no submission. It is another job's if it has finished and this job was never requeued.

One case cannot be told: a job that is requeued before its first launcher ran, whose id, command, folder and size are those of an unfinished
job with fewer requeues. Slurm shows nothing that outlasts a requeue and differs between the two.
