#!/bin/sh
# sbatch job.sbatch PROGRAM [ARGS...]
#
# Each rank attaches to the saltpan node of its own machine: there is nothing to stage in or out.
# If a machine or its node dies, the job fails. It is requeued instead if you submit it with
#   SALTPAN_RESTARTABLE=1, for a team, which carries on from its last step; or
#   SALTPAN_REPEATABLE=1, for a program with no team that may start over, or resumes by itself.
#SBATCH --job-name=saltpan-job
#SBATCH --nodes=8
#SBATCH --ntasks-per-node=2
#SBATCH --time=02:00:00
#SBATCH --no-requeue
#SBATCH --open-mode=append
set -u
most_restarts=5
job=$SLURM_JOB_ID
if [ "${SLURM_ARRAY_JOB_ID:-}" = "$job" ]; then
    # An array's last task has the array's id, which to scontrol means every task.
    job=${job}_$SLURM_ARRAY_TASK_ID
fi
if [ "${SALTPAN_RESTARTABLE:-}" = 1 ] || [ "${SALTPAN_REPEATABLE:-}" = 1 ]; then
    scontrol update JobId="$job" Requeue=1
else
    most_restarts=0
fi

# Fails unless every machine's node answers, and prints something else if one has been restarted.
nodes() {
    answers=$(srun --ntasks-per-node=1 --ntasks="$SLURM_JOB_NUM_NODES" saltpan ping) &&
        echo "$answers" | sort
}

# Likewise once they all take writes. After a machine is resumed, that takes until its next health check.
nodes_in_service() {
    for _ in $(seq 60); do
        now=$(nodes) || return
        case $now in
        *'takes no writes'*) sleep 2 ;;
        *) echo "$now" && return ;;
        esac
    done
    return 1
}

status=1
if before=$(nodes_in_service); then
    # `saltpan exec` preloads the library by which views work in files and MPI, and large arrays spill.
    srun --kill-on-bad-exit saltpan exec -- "$@"
    status=$?
    saltpan job "$SLURM_JOB_ID" >&2
    if [ $status = 0 ] || [ "$(nodes)" = "$before" ]; then
        exit $status
    fi
fi
# Slurm requeues a job whose machine dies, but to it a dead node is only a program that failed.
# SLURM_RESTART_COUNT may be that of the job that submitted this one.
restarts=$(scontrol show job "$job" | sed -n 's/.* Restarts=\([0-9]*\) .*/\1/p')
if [ "$restarts" -lt $most_restarts ]; then
    echo "a saltpan node of this job is down or drained, or was restarted; requeueing the job" >&2
    scontrol requeue "$job"
fi
exit $status
