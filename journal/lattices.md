# How do a barrier's locks and commits cost the leader little, and keep it busy?

**The problem.** [Joint entries](joint-entries.md) made a step two entries for each node, but three things still went by rank or by round trip. Each rank's lock was searched for, indexed and freed by itself.
Each tile and each requester was logged in full. And a joint commit's allowance was half of a caller's [window](leaders-window.md), so a job got two for each round trip, however idle the leader was.

## The window

| Option | Verdict |
|---|---|
| By measured time alone, up to 32 windows of steps | A user who has been cheap could then log 64 million steps of real work, which is seconds. |
| Smaller allowances alone | 2 million steps are still only ten joint commits. |
| **By measured time, with 16 million steps that all callers share** | Chosen. That is one largest entry, which any user could log already. |

A joint commit's first allowance now assumes a few mosaics for each array. Scattered tiles are logged a second time. A command counts four times its bytes against a caller's shares, where it counted eight, since it stays encoded.

**A wrong guess.** A window of one round trip should have kept the leader busy. But the round trip leaves out the time of applying, so it shrinks as the leader works, and the two meet at about half.
A window is now three round trips, up to 60 ms.

## The locks

| Option | Verdict |
|---|---|
| One lock for the node's box | A rank that has ended would wait for the slowest. |
| Make each request cheaper | The profile was flat: no function had 6%. |
| **One request that lists its members, and is split when one of them goes its own way** | Chosen. Its box is exactly theirs, so it blocks just what they would. |

The search for deadlock asks which member has the bytes, and `saltpan locks` lists the members. A property test runs the same events against a lattice and against single grants, and compares all that can be seen.
A lattice needs ranks that begin together. So a node remembers how many a cohort had, and a step's first begin waits for them as an end call does. One wait in vain ends that.

The leader also joined four nodes' mosaics a second after each step, and the next step cut them apart again. In an array that has been overwritten, entries of 32 tiles or more now wait five minutes.
The second step still pays: in the replay of 320,000 ranks its ends took the leader 3.5 to 4.3 s, and later ones 1.5 to 1.9.

## Each change by itself

`cargo run --release -p saltpan-bench --example replay` on one quiet machine of 32 cores, with syncs of 15 ms. Single runs, with temporary switches; the third step. Seconds of the clock, and in brackets of the leader's thread.

| 65,536 × 10 from 512 nodes, with a window of one round trip | Begin | End |
|---|--:|--:|
| All changes | 0.22 (0.13) | 0.57 (0.34) |
| Without the shared steps | 1.33 (0.22) | 1.73 (0.45) |
| With the old allowance | 0.23 (0.13) | 0.73 (0.33) |
| Without lattices | 0.66 (0.37) | 0.86 (0.46) |

| 320,000 × 10 from 2,500 nodes | Begin | End | Read-back | In all |
|---|--:|--:|--:|--:|
| A window of one round trip | 1.11 (0.78) | 2.94 (1.86) | 0.27 (0.03) | 4.3 |
| … the second step | 1.10 (0.74) | 6.91 (4.25) | 0.29 (0.04) | 8.3 |
| Of three | 0.86 (0.61) | 1.63 (1.46) | 0.28 (0.03) | 2.8 |
| … the second step | 0.80 (0.66) | 3.68 (3.52) | 0.28 (0.03) | 4.8 |

Nothing was refused. The aim was 1.5 s, and the prediction for the old code 55 to 70. The rows of three round trips had no cap of 60 ms, and their shared steps grew with the window. The code with both limits was not timed on a quiet machine.
With 16,384 real ranks, the wait for the other ranks took the leader's second step from 0.55 to 0.42 s. The log's encoding has no switch, and was not timed by itself: a row of 128 regular requesters takes under 160 bytes.

The replay's voters have mimalloc for all their blocks, and its nodes write no shard. Its first version was a part of `saltpan bench`, where the C library's allocator took a fifth of the leader's time.

## What stops the remaining aims

- **320,000 ranks in 1.5 s.** The leader takes 0.85 ms for each node, in no one place: decoding, each rank's claim and outcome, and ten series. The next step would be to apply each array on a thread of its own.
- **A barrier that rewrites 60 TB in 1 s.** `--example scale -- --barriers` takes 3.6 to 4.0 s, and nothing here changes it: each rank brings a series with 60 holders. Listing series while ranks still store was not built. The run of 2 PB was stopped before its first figure.
- **129 s of the leader in a stencil of 462 s on 495 machines** was not reproduced. An idle leader of 512 replayed nodes takes a few percent of a core. That run had 102 ended leases.

## KN24, RCD4 and LED4

| Bug | Cause | Fix | Test |
|---|---|---|---|
| KN24 | The last commits of a barrier were refused by a leader that was mostly idle. | The window, and the commands' weight. A barrier that really takes the leader 10 s is still refused, as *Bounded* allows. | `engine::every_commit_of_a_barrier_succeeds_at_an_overloaded_directory` |
| RCD4 | A truncation searched the locks for 4,096 steps, and then took its rows for locked. | It uses its entry's budget, and is logged again if that runs out. | `directory::rows_can_be_cut_off_beside_thousands_of_locks_on_others` |
| LED4 | Without memory, 64 splits are still allowed. They used up a first allowance, so the answer was `Busy`, and the batch crept on: 350 entries in 8 s. | It is logged again until it is told `Crowded`. An end call that runs out of time after that raises `NoSpace`. | `directory::a_batch_that_lacks_the_memory_to_cut_strips_is_told_so_at_once` |

We first took LED4 for a wrong error after `Crowded`. Counters showed that the node had never heard that answer. The fix has a cost: a batch that crept to its end in under 10 s now gets `NoSpace`, unless a collection makes room.
