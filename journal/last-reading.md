# Reading and trying everything once more, before the release

**The problem.** By then the code had passed two hours of the history checker, 20,000 simulated seeds and an
[audit](audit.md). The plan was to read it for style alone, and the guess was that a sample would do: five of the places
that look alike had all been boilerplate. It was read whole all the same, each crate by someone who had not written it.

**The guess was wrong.** The look-alikes were indeed harmless, but the reading found the bugs below. None loses a
commit or gives a wrong byte, which is what the checkers look for. They lie where no checker goes: in a bound that was
never reached, a second user, a second language, or an interruption.

| Where | What went wrong | Fixed in |
|---|---|---|
| Export | `--overwrite` of a Zarr store, interrupted between its two renames, deleted the old store too. | `5baeb76` |
| Python | `chmod` through a handle whose name had been reused opened up the *other* array. | `e0ac958` |
| C, Fortran | New arrays got mode 644 whatever the umask. | `5d511d4` |
| Directory | Attributes and snapshots were not counted against its room, so any user could fill every voter, again at each restart. | `91ad04a` |
| Consensus | A voter whose flash hung kept taking entries: 41 MB in 40 s, where it now stops at 16 MiB. | `fc16aa3` |
| Engine | A writer that read its own bytes just as their holders came back was told that they were gone. | `5948b27` |
| Engine | With more than 6 data shards, an extent that had to be cut narrower could be too large for any node. | `9eb4db2` |
| Gateway | Connections that never greeted were unbounded. Programs in another pid namespace got a false `Deadlock`. | `897b504` |
| Gateway | `wait_for_change(timeout=0)` never saw a change. | `7593945` |
| Client | Without userfaultfd, many threads that stored to a read-only view spun instead of dying. | `0810625` |
| Client | A pin that was interrupted in one outage used up the patience of a fault in the next, which died of SIGBUS. | `d6cf566` |
| Command | It exited with 0 on any broken pipe, not only that of its output. | `e48574c` |
| Simulation | Beyond the ninth node, the commits that show progress were empty. So the 1,024-node runs had proved less than they said. | `e886d11` |

Raft's window of messages in flight looked like the bound on a voter's log, and is not: the library frees one place at
each heartbeat. Stopping the replica was the other way out, but its flash may only be slow, and a pool of five has no
spare. Dropping appends is a lost message to Raft, so it needs no new argument for safety.

Counting the catalog changes which commands the directory accepts, and an old log is replayed under the new rule. That
was harmless only because no pool had been released. From 0.1 on, such a change must take effect by an entry in the log.

## Then strangers used it

If reading found that much, using it might find more. Four people wrote their own programs against the interface, each on
ground of their own, and compared every answer with NumPy's or xarray's. Some thousands of random transactions, also under
faults, gave no wrong byte. But **the edges gave wrong values, and one way to lose commits**:

| Where | What went wrong | Fixed in |
|---|---|---|
| `up` | A copy of a stand-in pool, started beside the original, joined it, and the original lost committed bytes. | `fe22d25` |
| Node | It did not notice that its directory was deleted, and went on counting as a copy. | `1865be2` |
| Node | After one run as root it skipped the files that it could not open, and `status` called intact data lost. | `3531694` |
| `drain`, `up` | One waited for ever if too few nodes were left. The other reported success after a concurrent `down`. | `57eb9d6`, `8d6f9e4` |
| Python | Ctrl-C in a block's last statement skipped the end call, and kept the locks ([audit](audit.md#ctrl-c-skipped-the-end-call)). | `993385e` |
| Python | Threads hoarded freed temporaries until the program was killed ([numpy-temporaries](numpy-temporaries.md)). | `08264af`, `ca105fe` |
| Records | String fields were exported as one letter repeated, big-endian ones swapped; some dtypes became raw bytes. | `dc32dc9`, `fc1a28f` |
| xarray | Regions stored wrong times, packed values twice, and stored missing strings as `nan`. Booleans with a fill value all read as true. | `bf11c01`, `d330eca`, `3874ae4` |
| Fortran | A stride that began below 1 took the wrong elements, and begin was not safe under OpenMP. | `56ddaef` |

The guard against a copied pool is shallow: `up` looks for such a node among this machine's processes. Two copies that start
at one instant get past it, and so does a cloned disk that is started with `saltpan node`. The cure would be for a pool to
turn away a second live node with the same id, which changes the protocol and was not tried.

The lesson is that the checkers guard only the core. Each new pair of eyes on the conversions and the command
line still found something, so **more is probably there**. The next checker to build is a differential one, of random
datasets through import, export and `write_dataset`, against xarray on files.

The core had one more too, which the history checker's *record* showed and its checks did not: a node could stop serving
large reads for good ([history-checker](history-checker.md), `ab60714`).

Two steps of one random run took 17 s at a load average of 80. Which call was slow was not recorded, and a replay did not
show it, so an end call of over 10 s on so busy a machine is not ruled out.

## What was changed for the reader

Files with two roles were split, and circles of imports between files fell from 14 to 4. A refactoring of pure logic was
held to the simulation: the same seeds must give the same counts and times before and after.

## What was left, and why

| Thing | Why |
|---|---|
| The size parser | Here `4G` is binary and `4GB` decimal, as in Slurm and systemd. `parse-size` reads them alike. |
| The metrics page | It is 15 lines, and `prometheus-client` writes only OpenMetrics. |
| The benchmarks' histogram | Logs carry it as readable JSON. Doing that for `hdrhistogram` takes as many lines as it has. |
| The userfaultfd calls | 80 lines that are tested on both mechanisms. Not a thing to swap last. |
| The circles in the engine and in consensus | Each runs through the state that a node's tasks share. |
| Those in flash and in Python | Constants of one format, and type annotations. |
| A user's many connections can add up to more than the budget | It needs a budget that connections share. The [security model](../docs/security.md) says so. |
| Listings are not paged, so one of over 16 MiB fails | It says to give a longer prefix. Paging changes the protocol. |

## A lead on the stall at a failover

Under a storm it grew from 0.8 s at 128 nodes to 3.5 s at 512. From reading only: each node with a waiting call polls all
five voters every 50 ms (`client/scout.rs` in consensus), which is 10,000 polls a second for each voter, on the lane that
carries the election. Backing off with the pool's size is the first thing to measure.
