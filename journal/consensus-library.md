# The consensus library, and what is built around it

## `raft` 0.7 or `openraft`

Chosen: TiKV's `raft`. Only it was built and its source read; `openraft` was weighed from its
description, so this is a judgement and not a measurement.

- `raft` is a state machine with no tasks, clock or I/O. It runs in the seeded simulation as it is,
  except that it draws election timeouts from the thread's generator; we overwrite that draw before each
  tick. `a_seed_replays_exactly` checks it.
- We stand between it and the network, and its record of each follower is public. Returning voters need
  both: see [returning-voters.md](returning-voters.md).
- It builds on a machine with no `protoc`: its build script carries one, for x86-64, ARM64 and POWER.
- Against it: no release since 2023, it brings `protobuf` 2 and `slog`, and it panics on input that a
  correct peer would not send. Only holders of the pool's key reach it.
- `openraft` is maintained and would have supplied snapshot transfer and the driving loop, but it owns
  its tasks and timers, which the simulation and the census would both have to get underneath.

## The log

A frame on flash is whole pages, so a batch is one direct write and one sync. One is under way at a time,
and the next takes all that came meanwhile. The leader sends entries before it has synced them. A new
commit index is not synced, unless it covers a change of voters. There are two files, each an image of
the directory followed by batches, used in turn and never shrunk; so voters with full disks go on
committing, and restart (`hazard_10_voters_with_full_disks_go_on_committing`). An embedded store was not
tried: the log is never read except at start.

`cargo run --release -p saltpan-consensus --example commit_rate -- DIR 1000000` runs six nodes in one
process, over TCP, on one disk. 32 cores AMD EPYC, virtio SSD, ext4. **The machine was never quiet**, and
these are single runs; all runs are in `bench/results/consensus-commit-rate.txt`.

| | 45a4eb1, disk, load 37 | 5c7ca8c, tmpfs, load 100 |
|---|---|---|
| One synced 4 KiB write, median | 292 µs | 34 µs |
| One record, one client, median | 1,463 µs | 943 µs |
| 256 clients | 23,858/s, p99 39 ms | 15,991/s, p99 51 ms |
| Slowest record while the map grew to a million entries | 531 ms | 325 ms |
| Slowest record after the leader's death, at that size | | 990 ms |
| Five voters again | not in the 100 s that the run had | 8.4 s, lease expiry and 2 s of grace included |

**Writing the log's space once** (5c7ca8c) should spare each sync a commit of the file system's journal,
which the first write to allocated space needs. Three alternating runs with the disk saturated showed
nothing: a synced write took 0.4 to 46 ms, and a record 5 to 87 ms without it and 43 to 72 ms with.
It is kept on the reasoning alone, and should be measured on a quiet disk.

## Two reasons why a voter was not replaced

The first run at a million entries never got its fifth voter. The guess was that encoding the image,
which held the replica's thread for over half a second, cost the leader its lead each time. That was
changed (f1c5b43): the directory is lent to another thread, and only *applying* waits, while heartbeats,
replication, leases and questions go on. Decoding and freeing moved off the thread too.

Then a test written for something else, a drain with a slow replacement, failed on every seed. A learner
counted as caught up only if it had what was committed 50 ms before, so under load one whose sync took
longer was never promoted. That would explain the first run just as well, and the two were not told
apart. The allowance is now 2 s (f31d36e). Reading that code again showed that a voter whose flash hangs
answers heartbeats for ever; it is now replaced after 20 s without headway.

What remains: commits pause for as long as an image takes to encode, once for each image's worth of log.
Ending that needs a directory that can be copied in constant time.

## Failover

Election timeouts are 0.8 to 1.3 s. A follower that has heard nothing for 200 ms polls the leader; if the
connection is refused, the voters stand in turn, 100 ms apart, and pre-vote makes a false alarm harmless.
Calls never search for the leader. One that is 300 ms overdue wakes the node's scout, and moves the moment
a later term is heard of. Simulated, 8 nodes under load, 100 seeds, from the failure of the leader and one
more voter to the next commit:

| | Least | Median | Most |
|---|---|---|---|
| Killed | 355 ms | 412 ms | 576 ms |
| Frozen | 775 ms | 930 ms | 1,863 ms |

## Can the tests fail?

Nine bugs were planted, one at a time, under the 29 pool tests of the day.

| Planted | Tests that failed |
|---|---|
| No floor on votes | 3 |
| The census ignores commits that other nodes saw | 1 |
| Empty logs count in the census | 1 |
| Batches are not synced | 14 |
| The leader answers *Newest* without confirming its lead | 15 |
| A heartbeat meant for an earlier run is believed | 3 |
| The leader keeps a restarted replica's progress | 3 |
| A drain ends while the node has a seat | 1 |
| The commit of a change of voters is not synced | none: under load the next batch carries it. `an_idle_pool_reports_all_its_voters` was added, and catches it |
