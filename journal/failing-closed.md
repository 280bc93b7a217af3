# Checks that fail closed, and who may read an old version

## `outcome` passed its check on a timeout

Asking for an open transaction's outcome refuses it, so only its own user may ask. Only the transaction's node knows whose it is.
In 0.1 that node had one second to say, and silence counted as consent, because the honest asker is usually one whose node has died.
A user who flooded their own node made the question time out, and so aborted other users' transactions. Freezing the owner's node for
1.3 s shows the same thing without a flood (`a_silent_node_is_no_licence_to_refuse_another_users_transaction`).

| Option | Verdict |
|---|---|
| Put the user's id into the transaction's id, and check it in the directory. | No question to ask, so no timeout. But the id is in every shard's record, and a user could then fill the record of outcomes with refusals of ids that were never issued. |
| Log each transaction's owner when it begins. | One more log entry for every append and catalog change. |
| **On silence, only look.** | Chosen. |

A dead or frozen node loses its lease within 10 s, and that refuses its open transactions. So the honest asker needs no right to
refuse anything: it asks the directory, with a query that changes nothing, until the transaction is decided or its node speaks. The cost
is that the answer comes when the lease ends, about 1 s after a death and 3 s after a freeze, and that a node which keeps its lease but
cannot be reached from the asker gives `Unavailable`.

## The other checks

Every timeout, and every error that is turned into a default, in the engine, the gateway, the directory, the network and the daemon was read
with one question: what happens if a user makes this slow?

| Check | On silence or overload | |
|---|---|---|
| Whose transaction is this? | It passed. | **Fixed**, as above. |
| The same, asked of a node that is joining. | It said "ended" of any id that was not of its life, so ids that it was about to issue could be refused in advance. | **Fixed**: it says that it cannot tell. |
| Read permission, at a named version. | Any voter that had reached that version answered, so a voter that lagged used the mode from before a `chmod`. | **Fixed**: such a begin asks for the newest state, as other begins do. |
| Permission at other begins, at locks, commits and catalog changes. | Decided by the leader or in the log. | Closed. |
| Permission while waiting for a change. | A voter that lags may answer, but it has any `chmod` that came before the change. | Closed. |
| Is this node being drained? | Taken as yes. | Closed. |
| Did every store of a transaction arrive? | The commit is refused. | Closed. |
| Does a holder still have a shard? May a shard be deleted? | The holder is replaced. The shard is kept. | Closed. |
| A peer's handshake; a program's greeting and credentials. | The connection is dropped. | Closed. |
| Is another process running as this node? | The newcomer replaces it, and the old one stops. | Open on purpose: see [duplicate-nodes](duplicate-nodes.md). It takes the pool's key. |

## Old bytes after `chmod`

Write at mode 600, overwrite, `chmod 644`: in 0.1 any user could then read the first bytes, as long as anything kept that version. The
owner's own snapshot did, and so did a stranger's begin, which pins its version before it is refused. `chown` and a change of group did the
same. The cause was that an old version was checked against the *present* mode only.

| Option | Verdict |
|---|---|
| Check a snapshot against the mode that it recorded. | Misses pins, which record nothing. |
| Do not pin before the check. | Misses snapshots and other readers' pins. It is also needed, to keep the version until the check has been answered. |
| `chmod` closes every old version to everyone else. | It would break colleagues' snapshots each time that an owner adds a write bit. |
| **Each replaced version remembers the permissions that it ended under.** | Chosen. It is 12 bytes for each version that is kept. |

A reader needs both those and the present ones. The permissions at the *end* of a version count, not those at its start, so a snapshot that was
taken while an array was private opens with it if the bytes have not changed since: they are being published anyway. The rule is
coarser than it could be. A version that differs from the newest by one appended row stays closed as a whole.

Caches needed nothing. A block is found by the extents that a transaction's own map names, each user has a cache of their own, and the
compressed copies that users share are in memory that no program can map. A renamed array keeps its id and its history, and a new array under
an old name has neither.

**Purging** is for the opposite mistake, bytes that *were* public. It takes the array out of other users' named snapshots and records the
version. Anyone but the owner is refused earlier versions, which also covers their nameless snapshots. Those are pins, and keep their flash
until their process ends.
