# Rolling upgrades

**The problem.** Every release so far changed the nodes' protocol or the log, so every upgrade stopped the whole pool, and only a backup went back.
On 512 machines that is a day of downtime, and a decision that cannot be undone. [Format 10](format-10.md) gave every stored and sent type tags, so a reader skips a field
that it does not know. That is not enough: it fails on a new variant, and an old voter that skips a field in a command silently ends in another state.

## The rule

It is CockroachDB's, as the project's brief describes it. The directory has the pool's format, and the release with which each member last joined. A release always *accepts* its own format and the one before,
and *sends* what is new only once the pool's format has it. Only an operator raises that.

| Option | Verdict |
|---|---|
| Negotiate for each connection | The log and the Raft snapshot go to every voter and outlive the connection, and a node that goes back must read its own flash. |
| The leader raises the format once all have joined with the new release, as 0.2's `AdoptRules` did at once | The last restart would end the way back, just when the new release first runs everywhere. |
| A format in the directory, raised by a command | **Chosen.** |

The format is a field of `Membership`, which every node already gets with its heartbeats. A node's copy may lag, and then it only sends the old form for longer.
The first node to join a new pool sets it to its own newest, so a new pool never has to be finalized.

## Shutting the old release out

An old node can meet a finalized pool in three ways, and each needed its own stop.

| It has | What stops it | Without that |
|---|---|---|
| A disk that was running at the finalization | An empty file `directory-format-N` beside its log. The folder's lock looks for it, so `rebuild-directory` and the other offline commands do too. | The shard store opens before any peer is heard, and would take records of a new kind for damage. A rebuild skips entries that it cannot decode, and would have lost commits. |
| An older or empty disk | Every request and response names the required format. That is read even from a message whose rest cannot be decoded. | It would retry for ever, with no word of why. |
| A vote, and the finalization is next in its log | The state machine stops at that entry, which every release since 0.4 can decode. All new entries come after it. | Its replica would fail on the next new entry, and start again every second. |

The format could have been read from the commit watermark, which has the membership. But a watermark that cannot be decoded counts as damaged and is ignored, which is the wrong way round here. A file's name needs no decoder.
A format is believed only from a node of the same history at its address on record, so a finalized copy of a pool does not stop the original.

**Two steps.** With one, a writer that has heard of the new format could send a new kind of shard to a holder that has not, and has no such file. So `finalize` first *requires* the format,
then waits until every node in service has synced the file, and only then puts it *in use*. A node that joins later syncs it before it comes into service. If the command is cut off between the two, it is run again.

**Who must agree.** Every member, by its last join, whether it is running or not. That record is stale for a moment when a node has just gone back, so the command also asks the running nodes first.
A node that goes back in the very moment is refused like any late one. Members are never removed, so a machine that was scrapped would block every later upgrade. Drained nodes could have been left out in silence,
but a drained and stopped node is also exactly what one in the middle of its upgrade looks like. So they are left out only by name, with `--without`.

## Programs

A program and its node use an encoding without tags, for speed, and they are upgraded together. The protocol's number was the only check, and somebody had to remember to raise it. Now the node's welcome has its release's name,
and a program of any other hangs up. The price is that a patch release, too, needs its programs restarted. A program that waits for its node's restart fails at once when the node returns with another release, and not after the minute.

What a job's ranks and launchers send *each other* has no tags either, and a job can span two releases. Nothing checks that: CONTRIBUTING.md states the rule.

## The test

There is no next release, so one is planted: the build that has the planted bugs becomes it when `SALTPAN_PLANTED_RELEASE` is set, which costs CI no further build. It has a new command, which every node sends with each heartbeat
once the gate is open, and a new field in the membership that counts it. That field is in every heartbeat, watermark and Raft snapshot from the first upgraded node on, so the old release has to skip it in all three.
Both are in types that only upgrades use. At the end of `Command` they would have had to stay last through everyone else's additions, or the two builds' tags would differ; the schema's test now checks that.

`--first rolling` in the recorded check takes five nodes up, back, and up again, two at a time, by clean stops, kills and wipes. It waits until every voter has made a Raft snapshot before going up, and again before going back,
so each release starts from the other's. It tries to finalize at each mixed stage and without an absent node, and then finalizes with one node away while the leader is killed.
Last, the old release is started on a finalized disk and on a disk from before the upgrade, and the new one then catches that disk up. Each step is an episode of its own, so only the two nodes that it stops are excused.

| Run, on a machine with a load of about 100 | Observations of reads | Of the upgrade | Whole again after a step | Violations |
|---|--:|--:|---|--:|
| Five nodes and six roles, as in CI: 69 s | 1,846 | 22 | 1 to 2 s | 0 |
| Eight nodes and every default role, seed 7 | 6,255 | 28 | 3 to 24 s, the longest after a wipe | 0 |

The first run failed once the last node was upgraded: no `status` could be read. The planted field had come along into the status, which programs get without tags. A real release would have been refused by name before that,
but the planted one must serve this release's programs, so the status now has plain numbers.

With the gate taken out (`SALTPAN_PLANTED=NoGate`), the old voters fail on the first new entry, which a test shows.

The planted release has one build of the clients, so its name differs only after a `+`, which programs ignore. A real next release will need its own clients in that run.

## A race that two bytes showed

The format in every message shifted the engine's simulated traces, and `writers_that_wait_for_each_other_all_begin_soon` took 6.1 s against its limit of 4. The cause was older. The leader let all waiting writers go only if
no claim was left when a stall was reported. If a waiter's heartbeat came between those of two stalled nodes, it got the first one's room, so a claim was always left, and eight writers began two at a time, 2 s apart.
The leader now remembers which turns were under way at the first stall, and releases the queue when the last of those has stalled. The test is unchanged.
