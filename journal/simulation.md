# The simulation

`saltpan-sim` runs the production consensus, directory, engine and shard store of 1 to 9 nodes in one
thread, on the fakes of `saltpan_runtime::fake`. A seed is about 50 simulated seconds, and took 0.55 CPU
seconds on an AMD EPYC. What it found is in [simulation-bugs.md](simulation-bugs.md).

    cargo run --release -p saltpan-sim -- 0 10000            # seeds 0 to 9,999, on all cores
    cargo run --release -p saltpan-sim -- 145 --log info     # one seed, with every node's log

## Why our own fakes, and not turmoil

The choice was made by reasoning; turmoil was not tried. It simulates sockets and files, so the framing,
the handshake and direct I/O would have had to run inside it. Our seams are one level up, at the
`Network` and `Disk` traits, where a fake can be as unkind as the *contract* allows: a request delivered
long after its caller gave up, a failed sync whose bytes stay readable until the power goes. The price
is that `saltpan-net`, `DirectDisk`, the gateway and the client are not simulated.

## Why our own scheduler

Tokio's paused clock gives the time, but not the order. Its `watch` channel parks each waiter on one of
eight lists picked by an unseeded generator, so two runs wake tasks differently, and the seed for that
is behind `tokio_unstable`. Banning `watch` would have been a rule for every author to remember.
Instead every host's tasks run inside one tokio task, which keeps the ready ones sorted by id and picks
the next by the seed. Wake order then cannot matter, seeds try orders that first-in-first-out never
would, and pausing or killing a host is a flag. A test runs eight seeds twice and compares a hash of
every call, answer and fault with its time.

## What is checked

The checker is pure, and works out a range's bytes with its own arithmetic. It replays the commits on
plain arrays, in the order of their versions, and compares every byte of every read. Versions are the
pool's own claim of an order, which makes the check linear instead of a search; the claim is itself held
against real time, and against the locks. For a commit whose program never heard the answer, the claim
is fetched from the directory. A false claim can fail a run, but cannot pass one.

Right bytes are not enough, since a pool that always fails would pass. So an error needs an *excuse*:
the caller's own node was struck, or more nodes were out of reach than is promised. A node with no excuse
must also commit at least every 10 s. That rule found most of the bugs. At the end the shards on the disks
are verified against the directory's list, every array is deleted, and nothing may be left.

Faults come in episodes: two at once, aimed at the leader, a voter, a committing node or its holders; or
a power cut to all, with up to two disks coming back wrong. The next starts when status says that the
pool is protected again, so a status that lies loses data, and is caught.

## The checker can fail

Five bugs can be planted (`saltpan_proto::planted`; only the simulation's tests compile them in). Each must
be reported as the promise that it breaks. The first seeds that reported them, when they were planted:

| Bug | Seed | Reported as |
|---|---|---|
| Acknowledging before the sync | 11 | Saved: `RangeLost` with no excuse |
| No fencing | 51 | Serialized: another commit wrote to a range while it was held |
| A stale begin | 10 | Visible: version 74 misses the earlier commit 75 |
| Zeros for lost bytes | 7 | Visible: read `00 00 00 ..` for `6c 03 f3 ..` |
| Early collection | 1 | Progress: a reader on a sound node lost its version |

## Limits

- A seed replays one *commit* of the code. After a change it keeps its pool and load, and mostly its first
  faults, but not its interleaving. So a once-failed seed is a weak regression test, and the many seeds are
  the strong one.
- Computing and bandwidth are free, and timers count whole milliseconds. Stalls here are those of the
  protocol, not of a loaded machine.
- Not simulated: a new node joining a running pool (a wiped one comes near), rebuilding the directory,
  quotas, a store at its capacity (a full file system is), temporaries, and bits that flip in a running
  voter's log, which nothing scrubs.
