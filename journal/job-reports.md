# Jobs, not process ids

**The problem.** In a trial, an operator saw `pid 48113` holding a lock, and had to log in to that machine to learn whose job it was.
A scientist whose job had been slow had nothing to look at: `pool.account()` covers one process, and only while it lives.

**The choice.** A program tells its node `SLURM_JOB_ID` and its command when it connects. Once a second the node adds each
connection's counters to a record for that user and job, so nothing is added to the path of a read. A record has totals, arrays and a
timeline whose step doubles as the job goes on, which bounds it at about 16 KiB. `saltpan job` asks every node and merges.

| Other ways | Why not |
|---|---|
| The node reads `/proc/PID/environ` | It runs without privileges, and a program may be in another pid namespace. |
| Labels in the directory's lock records | Every write would log its command's name. The node that has the lock's process is asked by `status` anyway. |
| Records in the directory, or in arrays | They would survive a restart, but 512 nodes would commit every second for a diagnostic. |
| Prometheus labels by job | The page is open to anyone, and Prometheus is slow with thousands of short series. |
| A file from each rank, as Darshan writes | A rank that is killed writes none, and those are the jobs that people ask about. |

The price is that a restarted node forgets its part. When records must go, the user who has most loses its oldest, so nobody can push out
another's. Only the program and its script are shown, since arguments hold tokens.

The advice is a few rules on shares of time, tried on the cases in its tests. A wait under 15% gets none, and the report then says that
the pool was not the limit, which is the most useful thing that it can say. The plots are stacked bars in inline SVG: a plotting library
would be larger than the report, in a binary that is also the daemon, and one that loads scripts would not work on a cluster without the web.

**Wear** is counted where a holder admits a shard, which is where its payer is known, so a user is charged for parity and copies too.
It is one small file in the node's directory. The drive's own counter would be truer, but needs root, and knows no users.
