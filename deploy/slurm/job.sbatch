#!/bin/sh
# sbatch job.sbatch PROGRAM [ARGS...]
#
# Each rank attaches to the saltpan node of its own machine: there is nothing to stage in or out.
# If a machine dies, Slurm runs the job again, and a program that reads its last commits resumes.
#SBATCH --job-name=saltpan-job
#SBATCH --nodes=8
#SBATCH --ntasks-per-node=2
#SBATCH --time=02:00:00
#SBATCH --requeue
#SBATCH --open-mode=append
set -eu

# A query that needs a quorum, so that a broken machine fails now and not in the first sweep.
srun --ntasks-per-node=1 --ntasks="$SLURM_JOB_NUM_NODES" saltpan quota >/dev/null
# `saltpan exec` preloads the library by which views work in files and MPI, and large arrays spill.
exec srun --kill-on-bad-exit saltpan exec -- "$@"
