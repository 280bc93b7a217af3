# Forced recovery: an operator's word vouches for no data

Ends [KN9, CON11 and CON15](bug-KN9-CON11-CON15-commits-with-no-witness.md), and FMT1, FMT2, FMT4 and FMT5, which an independent tester (a model) found in the first form of this rule.

## The problem

After `resume` or a rebuild, the directory could lack a confirmed commit, and answered with the values from before it. Each bad run has a twin in which nothing is lost and every node sees the same.
The earlier entry concluded that reads cannot be made to fail, since the twin would stop too. But only the user knows what they committed, and nobody was asking them. Stopping the twin costs one command.

## The rule

A restart that needs the operator's word, and has no proof, logs a *forced recovery*. Each user's calls then raise `InDoubt`, with the date of the last change, until that user runs `saltpan doubts accept`.

| When to stop the users | Verdict |
|---|---|
| After every `resume` | It stops them where the pool knows better, as when the nodes of a small pool restart in turn. |
| Only if one more old disk could hide a commit | No pool of six or more would stop after two losses. But `--lost` beside two old disks stays silently wrong, and a pool of five stops after a power cut with two emptied disks, which needs no operator today. |
| **After every word, unless running processes prove that nothing is missing** | Chosen. Any disk may be an image, but a process that has taken part has forgotten nothing. |
| Put each array in doubt | Nothing says which arrays, and one that was created in a missing commit has no name to be in doubt. |

There is one proof (`RecoveryPoll::may_lack_commits`): voters that kept running meet every quorum.
A second was wrong (FMT5): a non-voter kept running, so that commits needed four records, and at most three members did not. It counted the members that the survivors knew of, and the fourth record can be on a node that joined while they were paused.
A proof by "most of the panel kept running" was rejected on paper: three voters and two non-voters that are cut off can replace the other two voters, and commit on five nodes that the panel never hears.

`saltpan up` knows every node that its pool ever had, so its word about a small pool stops nobody. A rebuild on stand-ins does.

## Where it is enforced

| Option | Why not |
|---|---|
| In the gateway, from the membership | A begin can reach the new leader before the heartbeat that brings the news. |
| With the branch that the first leader logs | That follows the term's first commit, and reads could come between. A leader that kept running and missed the consent logs none. |
| **In the directory, as the leader's first entry** | Chosen. A voter that resumes on the word puts that in its Raft messages, so whoever it elects knows. No replica answers a question while it knows of one that it has not applied. |

Locks, batches and changes to the catalog are refused when they are applied, so a repeat gets its first answer. A transaction that holds its locks may still commit: the log has its grant, and so the version that it read.
An open batch is refused, since parts that were confirmed as staged may be missing. `outcome` says "committed" at once, and "refused" only after acceptance.

Users who have never been seen are stopped too, since their only commit may be the missing one. That would last for ever, so an operator can end it with `--everyone`. Root could run the command as each user anyway.

## A witness that comes late

Five voters on old disks restart without an operator. The members that recorded the missing commits may arrive afterwards, and that was only a line in `status` (FMT4).
Now the pool logs the same forced recovery. Each branch of the lineage has the term that names its recovery, so a branch stops the users once, however many witnesses come, and not again if it was forced.
Whoever sees the fork, the witness included, puts that term in its messages until it reaches the leader. A rebuild beside the pool, disks from before it grew, and a node that is not at its recorded address are no witnesses: a stray machine must not stop a sound pool.

## No version is given out twice

A resumed log went on from its own end, so the versions of missing commits came again, and with them incarnations and transactions' ids. An open snapshot changed its values (FMT2), and `outcome` spoke of another transaction (FMT1).
A rebuild skips versions and records them as uncertain. Both now do that in `skip_versions`, and no array is read at an uncertain version unless a named snapshot has it.

| Option | Verdict |
|---|---|
| Start a new epoch, as a rebuild does | Raft's index can jump only at a snapshot, which counts as committed. A rebuild has one voter; several could each have polled another log. |
| Put the history's id in snapshots and transactions' ids | It leaves series' ids, caches, waits and backups, each with a check of its own. |
| Skip a fixed number | The same images, resumed twice, get the same versions. |
| **Skip to the clock, and keep a table from index to version** | Chosen. 4,096 versions a second fit an epoch until 2097. It needs the leader's clock to be past the lost history's last recovery, and that history to average fewer entries since. A clock that is behind the log skips 2^32. |

## What remains

In each, the pool gets the same disks, messages and commands as in a run that must not stop anyone.

| The wrong run | Its twin |
|---|---|
| Every node that recorded a commit returns old or empty, at most two of them empty, and all five voters answer. | A power cut before that commit, with up to two disks lost. |
| Likewise, while the members that recorded it are still away. Versions come again until one returns, and are uncertain from then on. | A power cut before that commit, after which those members stay off. |
| A founder's image from before any node joined is resumed alone. It has no array, so it gives no old values. | The first start of every pool. |
| The stand-ins of a small pool all go back together, and `up` starts them. | `down` and `up`. |

## Costs

A power cut after which a voter stays dead stops every user once, though nothing is lost. So does every restart of a real pool of under five nodes, and the loss of three voters of which one returns. An `outcome` that is not "committed" takes one more round trip.

## Checks

The simulation's user accepts only after an operator has given a node up, so a stop without cause fails a seed. Seeds from 52,000,000 end by confirming a commit, putting every disk back, and forcing a restart.
With the planted bug `TrustedRecovery`, the checker finds the stale read. The record checker requires a stop after a power cut with lost voters and after a rebuild, and rejects any transaction that succeeds during one.
The history checker forces no recovery.

These new seeds broke no promise: `saltpan-sim 52100000 100`, `50200000 100`, `70300000 50` and `4300000 50`. In the first hundred, 66 reads were stopped after a `resume`, and 29 after a rebuild.
