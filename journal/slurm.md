# The Slurm files under a real Slurm

**The problem.** The drain hook had only met a stand-in for `scontrol`. Under a real Slurm it failed unless `SlurmUser` was root, since
triggers run as that user and only operators may drain. It overwrote the operator's reason. It waited for the whole drain, though
Slurm kills a trigger after five minutes. And a job whose node daemon died was not requeued, because to Slurm a program had merely failed.

**The choice.** Three of the four came from using a trigger, which runs once, on the controller. The hook is now the
`HealthCheckProgram`: Slurm runs that again and again, as root, on the machine itself. So it needs no rights and no node on the
controller, has no host names to match, and never waits: each run compares Slurm's state with the node's, takes one step, and writes the
progress into the machine's *comment*. That the comment has its words, or [a file its note](bug-K21-resume-with-a-new-comment.md), is also how it knows that a drain is its own to call off, so resuming
needs no second command. It drains the machine while its node is silent, which keeps a requeued job away from there.

| Other ways | Why not |
|---|---|
| Keep the trigger, and add a setting that makes `SlurmUser` an operator | It gives one more account all the data, and still needs a second trigger that re-arms itself to report progress. |
| Keep the trigger, with `sudo` and `setsid` | A process that outlives its trigger is lost when the controller restarts, and the machine then says "keep on" for ever. |
| `RequeueExit` in slurm.conf | It needs one exit status for a dead node. A program gets an exception, SIGBUS, or an MPI abort. |

`job.sbatch` instead runs `saltpan ping` on every machine before the program, and again if that fails. Asking only whether the nodes
answer would miss the usual case: systemd restarts one in two seconds. So the answer has the node's process id, and the two must be equal.

**The test** starts `slurmctld` as `nobody` and six `slurmd`, in a network and a process namespace, and takes under half a minute.
The cost of a health check is a delay of up to its interval, which is nothing beside a drain.
