#!/bin/sh
# [SALTPAN_RESTARTABLE=1] sbatch team.sbatch RANKS PROGRAM [ARGS...]
#
# Runs a team. With that variable, the job goes on with the machines that are left when one dies or is
# drained. If none is left it is requeued, and carries on from its last step. Without it, the job is
# never run again.
#
# For an MPI program, add SALTPAN_MPI=1. If srun needs options for that, give them as in
# SALTPAN_MPIEXEC='srun --mpi=pmix'.
#SBATCH --job-name=saltpan-team
#SBATCH --nodes=8
#SBATCH --exclusive
#SBATCH --time=02:00:00
#SBATCH --no-kill
#SBATCH --no-requeue
#SBATCH --open-mode=append
set -u
most_restarts=5
ranks=$1
shift
job=$SLURM_JOB_ID
if [ "${SLURM_ARRAY_JOB_ID:-}" = "$job" ]; then
    # An array's last task has the array's id, which to scontrol means every task.
    job=${job}_$SLURM_ARRAY_TASK_ID
fi
if [ "${SALTPAN_RESTARTABLE:-}" = 1 ]; then
    scontrol update JobId="$job" Requeue=1
else
    most_restarts=0
fi

# Each machine has one launcher, however many tasks the job that submitted this one had.
unset SLURM_NTASKS SLURM_NPROCS
saltpan job --check "$SLURM_JOB_ID" >/dev/null 2>&1
before=$?
srun --no-kill --kill-on-bad-exit=0 --wait=0 --ntasks-per-node=1 --whole \
    saltpan run --ranks "$ranks" -- "$@"
status=$?
# A record that had finished already says nothing of this run.
[ $before != 0 ] || exit $status
# srun fails if any machine has, so the pool is asked how the job ended.
saltpan job --check "$SLURM_JOB_ID" >&2 && exit
# This machine's node may be one that was lost, so the other machines ask too.
ends=$(srun --no-kill --kill-on-bad-exit=0 --wait=0 --ntasks-per-node=1 \
    sh -c "saltpan job --check $SLURM_JOB_ID >/dev/null 2>&1; echo \$?" | sort -u)
if echo "$ends" | grep -qx 0; then
    echo 'The job has finished.' >&2
    exit
fi
# Status 75 says that the job ran out of nodes, or that the machine's node does not answer.
[ "$ends" = 75 ] || exit 1
# SLURM_RESTART_COUNT may be that of the job that submitted this one.
restarts=$(scontrol show job "$job" | sed -n 's/.* Restarts=\([0-9]*\) .*/\1/p')
if [ "$restarts" -lt $most_restarts ]; then
    echo "the saltpan nodes of this job are all down or drained; requeueing the job" >&2
    scontrol requeue "$job"
fi
exit 75
