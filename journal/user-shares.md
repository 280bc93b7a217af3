# How does one user leave enough for the others?

In 0.1 a quota counted one thing, the newest bytes of a user's arrays. Everything else had a bound for each request or
connection, and none for each user. With a quota of 1 MiB a user could fill the directory with attributes, fill all flash
with temporaries, or kill a node with 61 connections, while `status` said `healthy`. The
[fuzzer](hostile-user-fuzzer.md) then found a dozen more ways. `tests/limits/test_limits.py` has the plain cases.

## One rule for every resource

| Option | Why not, or why |
|---|---|
| A fixed share for each user | A pool with one user wastes nearly all of it. With a hundred, the shares add up to more than there is. |
| Room divided by the number of active users | Nothing can be taken back from the first user when the second comes. |
| Only what the operator sets | Six more numbers for each user, and a pool is unsafe until they are set. |
| **A multiple of what is still free** | Needs no setting and no count of users. Whatever the others hold, something is left. |

The last is the dynamic threshold of shared-memory switches (`proto/share.rs`). With a factor of 3, a user alone gets three
quarters, and a second greedy one three quarters of the rest. The factors were reasoned, not tuned. The price is that a
pool's only user cannot fill it, unless they are its operator, and that each further greedy user leaves a quarter as much.

| Resource | Factor | Reserve | Where |
|---|--:|---|---|
| The directory's memory | 3 | 1/16 for the operator and for overwrites, 1/16 for compaction | `directory/shares.rs` |
| Flash, committed or on its way | 7 | 2% for the operator, 10% for repair | there, and `engine/shards/flash_shares.rs` |
| Flash for temporaries | 1 | likewise | `engine/shards/flash_shares.rs` |
| A node's memory for connections and transactions | 3 | an eighth more for the operator | `gateway/admission.rs` |
| The same, for calls that end by themselves | 7 | one call on each connection | `gateway/admission.rs` |

## Who pays for an old version

Charging the owner would let any reader use up the owner's share, by taking snapshots. So whoever keeps an old version pays.
But that cost arises when the *owner* overwrites, and that commit must not be refused. Two ways out were considered.
Charging a snapshot its worst case in advance makes thirty nightly snapshots of a growing array cost thirty times the array.
Revoking it later, as "snapshot too old" does in databases, loses saved data. So a snapshot is charged what it really keeps,
and a user who is over the limit can make no *further* snapshot or pin. The overshoot is at most one version of what they can
read. An operator can delete the snapshot, and the owner can `purge` it.

## What cannot be refused

An abort cannot be turned down, yet the directory remembers its outcome for days. In 0.1 each abort between two commits cost
a run in a range set, without bound. Refusals are now a Roaring bitmap, at most two bytes each, and a node turns down a user's
*next* transaction once their refusals would take more than its part of the directory (`engine/membership/aborts.rs`).

A lent slot cannot be taken back either, since a frozen program may still have it mapped. Allowances were only advice, and
granted every connection its least. `gateway/slots.rs` now counts what is really held. A user who holds little always gets more.

## Wrong guesses

- **"A frame's length bounds its memory."** Two bytes on the wire decode to 48. The decoder now adds up a weight as it reads, and
  stops (`codec::decode_weighed`). A call that is turned down unread may have been a store, so its connection's open writers are refused.
- **"A limit for each user replaces the limit for each connection."** One frozen program then held its user's whole share,
  and stopped that user's other programs. An existing test caught it. There are both.
- **"The room that the keeper measures is safe to lend."** It is what the node does not use *now*. A user took all of it, the node
  needed a little more, and was killed (`raw-borrows`). While anyone but an operator is connected, at most 9/16 of a small node was lent ([now 3/8](hostile-user-fuzzer.md#what-it-found-on-machines-of-eight-cores)).
  That was not enough: each block on its way also has buffers, 130 MiB in all. A user now has 32 reads under way on a stand-in.
- **"Waiting for space harms nobody."** A writer at its limit waited three seconds while it held the node's outbox. Users now queue for
  the outbox separately, and such a writer gives up at once if another user is waiting.

## Listings

Pages are 256 KiB, or one array. A listing that is put together from pages could show half of an atomic rename, so each page
carries the version of the last rename, and the client starts again if it changed. A user who renames
without pause must not keep everybody from listing, so it then [asks only for the changes](bug-DS1-torn-listings.md). The lists in `status` stay cut short at 1,000 entries; its totals for each user are exact.
