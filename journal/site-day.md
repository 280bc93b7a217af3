# A day at the institute

**The aims** are that no job fails, and that four faults cost under a fifth of the work of forty users. `saltpan bench site` measures both.

## How it is built

| Question | Chosen | Turned down |
|---|---|---|
| How is any version of a running field checked? | A linear, separable stencil modulo 2^32 on a sum of two outer products. Four vectors then give any cell after any sweep, exactly. | A second stencil beside the first, which would double the work. A checksum, which cannot check a notebook's patch. |
| Who starts the jobs? | A worker on each node, with the environment that `srun` gives. One machine and many then run the same code. | One `saltpan run` for all stand-ins. It puts every small job on the first nodes, and has no form for separate machines. |
| How do workers agree? | They do not. Each starts the job after the last that the pool records as finished, and a late launcher joins as a spare. | A central queue, which would have to outlive the faults too. |
| How is a stand-in's link slowed? | Its ports are shaped on the loopback of a private network namespace. The day fails if no byte went through the shaper. | Stopping the process in bursts, which needs no root but is another fault. |

## What it measured

Three days, with `--quiet 40`, on twenty stand-ins and eight cores of a 32-core machine that did other work too. The reports are in `bench/results/site-day.txt`.

| Code | Jobs finished, failed | Jobs an hour: quiet, faults | The faults' cost | Notebooks' 99th percentile, ms: alone, quiet, faults | Drain, s | Repair, s |
|---|--:|--:|--:|--:|--:|--:|
| `5d41c3a5` | 170, **1** | 1,998, 1,794 | 10.3% | 53, 1,034, 1,240 | 38 | 148 |
| The same, to see where the processor goes | 136, 0 | 1,870, 1,839 | 1.0% | 59, 1,292, 1,212 | 45 | 81 |
| `a1731d47` | 151, 0 | 1,868, 1,850 | 3.0% | 29, 1,031, 1,104 | 60 | 94 |

No answer was wrong.

**The cost is low partly because the cores are saturated.** Of the eight, nodes took 3.1, ranks 2.7, the workers 0.5, launchers 0.3 and notebooks 0.2; the host took 0.8, and 0.3 were idle.
A stalled job leaves its share to the others, and a lost stand-in takes no processor with it. The long drain and repair also dilute the short stalls.
A day of six users, whose jobs took under 2 s and whose four faults came within 21 s, lost 34%. So these runs do not show that the aim holds where each node has its own processors.

## The failed job

On stand-ins, a launcher makes the job's record through any node that answers, which is usually node 0. Two launchers on healthy nodes were doing so when node 0 was destroyed.
They waited a minute for it, as any program waits for its own node, and then failed. The job's other two launchers finished it, but a plain `saltpan run` has only one.

A launcher on stand-ins now waits for no node, and repeats the admission through another. That is safe, since a record that already names this launch is left as it is.
`test_a_job_starts_although_the_node_that_was_admitting_it_dies` gave the same error before the change. On a real machine a launcher uses only its own node, and is unchanged.

## A false failure

A small day once reported an import that never finished. A drain returns when the import drops its last view, and the machine is then switched off, which can fall between the import's last commit and its worker's log line.
That run's log was not kept. A pause put at that point gave the same report; a pause while the view was still held did not, since the drain waited for it.
The next worker now logs what the pool records as finished, and the day with the pause passes. A job that the pool does not record, or whose process failed on a node in service, still fails the day.

## Gaps that remain

- **Repair and drains are slow in a pool that is always busy.** Two nodes' share of about 2 GiB took 81 to 148 s, of which 10 are the grace. The likely cause is the [budget of one task for each source](repair-pacing.md),
  with every message waiting for a processor. A larger budget was not tried.
- **Notebooks are about 30 times slower than alone**, at the median and at the 99th percentile, where teams are 7 to 16 times slower. How much of that is waiting for a processor, and how much the pool's own queues, was not separated.
- **Starved nodes are taken for slow ones.** In the first day, nodes were named slow 14 times and the leader gave way 7 times, although only one link was slowed.
- **A single fault's cost is noise at this size**, from -8% to 25%, since a job's work is spread evenly over its 20 to 60 s. Logging each step would sharpen it.
