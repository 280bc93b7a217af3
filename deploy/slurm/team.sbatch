#!/bin/sh
# sbatch team.sbatch RANKS PROGRAM [ARGS...]
#
# For a program that uses steps. It goes on with the machines that are left when one dies or is
# drained, and carries on from its last step if the job is requeued.
#SBATCH --job-name=saltpan-team
#SBATCH --nodes=8
#SBATCH --exclusive
#SBATCH --time=02:00:00
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
set -u
ranks=$1
shift

srun --no-kill --kill-on-bad-exit=0 --wait=0 --ntasks-per-node=1 --whole \
    saltpan run --uses-steps --ranks "$ranks" -- "$@"
# srun fails if any machine has, so the pool is asked how the job ended.
saltpan job --check "$SLURM_JOB_ID" >&2 && exit
# This machine's node may be one that was lost, so the other machines ask too.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --ntasks-per-node=1 \
    sh -c "! saltpan job --check $SLURM_JOB_ID >/dev/null 2>&1 || echo 'The job has finished.'" |
    sort -u | grep . >&2
