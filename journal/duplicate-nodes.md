# Two processes with one node id

## The problem

A cloned disk or virtual machine has its original's node id and the pool's key. In 0.1 a `Join` always ended the node's last
life, and a node whose life had ended joined again. So two clones evicted each other for ever. Shards went to whichever
had joined last, `status` could say `healthy` in between, and two more losses then lost ranges.
`tests/faults/test_duplicate_nodes.py` showed it: against 0.1, the clone of a running node was still running after 30 s.

A cloned *voter* is worse. Raft counts votes and acknowledgements by id. If both processes answer, one can vote for one
candidate and the other for another in the same term, and there are two leaders.

The difficulty is that a clone looks exactly like things that must keep working, and quickly: a restart, a disk put back
from a backup, a machine replaced while the old one hangs, a node that has a new address.

## The options

These were argued through, and only the last was built.

| Option | Why not |
|---|---|
| A counter or a random id on the disk, checked at `Join`. | A clone that is made while the node is stopped has the current one, and a restored backup has an old one. It would refuse the second and miss the first. |
| Refuse a `Join` while the node's lease runs. | Every restart would wait up to 4 s, and after a power cut there is no leader to hold a lease. |
| The newest `Join` wins, and a process that has been replaced stops. | It ends the endless eviction, but a stray clone then takes down a sound node and its programs, and puts an old disk in its place. It does nothing for Raft. |
| A fresh Raft id for each process. | Rejected before, for the cost in membership changes: see [returning-voters](returning-voters.md). |
| **Ask the address on record first, and fence by address.** | Chosen. |

## The rules

Each process draws a random *instance* number. The directory keeps the instance and the address of each node's last `Join`.
The pure part is `consensus/identity.rs`, and the calls are in `consensus/rivals.rs`.

1. **Before it joins, a process asks the address on record**, directly and through the voters. If another process of its
   id answers, the newcomer stops, having changed nothing. A restart finds itself there, which costs one round trip. A closed
   port fails at once. A frozen machine costs the network's 2 s, or nothing once its lease has ended. Asking through the voters
   also catches a clone that kept the original's `address` and listens elsewhere.
2. **`Join` is a compare-and-swap** on the last life, as it always was. Of clones that start at one instant, one wins, and the
   others then find it by rule 1.
3. **A process that has joined, and sees a later life that is not its own, stops.** This is the machine that hung, was replaced,
   and woke. It exits with status 17, which the systemd unit does not restart.
4. **Raft's messages count only from the address on record.** Two processes cannot both receive at one address, so a voter's
   identity is its id and its address. A voter that has moved is admitted only after its `Join` has been applied, so the entry that
   admits it is committed without the old process. From there the argument for [returning voters](returning-voters.md) holds unchanged.
5. **With no leader**, a voter that has moved cannot join. It may take part in a census once it has found its old address deserted,
   and only if the voters that it cannot hear could not make a quorum with its original: of five, three of the other four must answer.
6. **Before any replica starts, it asks every address at which the others have heard its id.** That is how clones find each
   other in a cold start, before either is on record. The one of lower rank stops, and the other then starts its census again.
7. The leader takes a report of missing or found shards only from the instance on record.

A process's *rank* is the life that it has, or that its `Join` would end, and then its instance number. It never falls, and
it is frozen when the process decides to stop. So two processes cannot both give way: each would have had to see the
other above itself.

## Wrong guesses

- Rule 1 seemed enough for Raft too. It is not, because a replica starts by census when there is no leader, and nothing is logged then.
- Asking just before the `Join` seemed enough. A clone of the *leader* that kept its address sent its own calls to itself, so it never got that
  far, and the regression test found it idle after 30 s. A process now also asks every second until it has joined.
- "The newcomer always stops" fails when both are newcomers: both stop, and a pool of five that has had a power cut then waits for ever.
- The guard in `saltpan up` against a copy of a *whole* pool was meant to go. It stays, because it covers something else: a copy's node
  whose twin happens to be stopped is a legitimate restored disk by every rule above. It now takes turns with other `up`
  commands for the same pool, so that copies which start at one instant no longer get past it.

## What is left

- If a clone wins, that is one node coming back with an old disk: one of the two losses that the pool survives.
- Two machines with the *same address* on the two sides of a network partition cannot be told from a restart by anyone.
- In a cold start, an original that is frozen while its clone asks, and that wakes before the clone has joined, is heard
  beside the clone until that `Join` is applied.
