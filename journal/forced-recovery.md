# Forced recovery: an operator's word vouches for no data

Ends [KN9, CON11 and CON15](bug-KN9-CON11-CON15-commits-with-no-witness.md).

## The problem

After `resume` or a rebuild, the directory could lack a confirmed commit, and answered with the values from before it. Each bad run has a twin in which nothing is lost and every node sees the same.
The earlier entry concluded that reads cannot be made to fail, since the twin would stop too. But only the user knows what they committed, and nobody was asking them. Stopping the twin costs one command.

## The rule

A restart that needs the operator's word, and has no proof, logs a *forced recovery*. Each user's calls then raise `InDoubt`, with the date of the last change, until that user runs `saltpan doubts accept`.

| When to stop the users | Verdict |
|---|---|
| After every `resume` | It stops them where the pool knows better, as when three voters die and one returns in a pool of six. |
| Only if one more old disk could hide a commit | No pool of six or more would stop after two losses. But `--lost` beside two old disks stays silently wrong, and a pool of five stops after a power cut with two emptied disks, which needs no operator today. |
| **After every word, unless running processes prove that nothing is missing** | Chosen. Any disk may be an image, but a process that has taken part or joined has forgotten nothing. |
| Put each array in doubt | Nothing says which arrays, and one that was created in a missing commit has no name to be in doubt. |

There are two proofs (`RecoveryPoll::may_lack_commits`). Voters that kept running meet every quorum. Or a non-voter kept running, so that commits needed four records, and at most three members did not.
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

## What remains

In each, the pool gets the same disks, messages and commands as in a run that must not stop anyone.

| The wrong run | Its twin |
|---|---|
| Every node that recorded a commit returns old or empty, at most two of them empty, and all five voters answer. | A power cut before that commit, with up to two disks lost. |
| A founder's image from before any node joined is resumed alone. It has no array, so it gives no old values. | The first start of every pool. |
| The stand-ins of a small pool all go back together, and `up` starts them. | `down` and `up`. |

## Costs

A power cut after which a voter stays dead stops every user once, though nothing is lost. So does every restart of a real pool of under five nodes. An `outcome` that is not "committed" takes one more round trip.

## Checks

The simulation's user accepts only after an operator has given a node up, so a stop without cause fails a seed. Seeds from 52,000,000 end by confirming a commit, putting every disk back, and forcing a restart.
With the planted bug `TrustedRecovery`, the checker finds the stale read. The record checker requires a stop after a power cut with lost voters and after a rebuild, and rejects any transaction that succeeds during one.
The history checker forces no recovery.

These new seeds broke no promise: `saltpan-sim 52100000 100`, `50200000 100`, `70300000 50` and `4300000 50`. In the first hundred, 66 reads were stopped after a `resume`, and 29 after a rebuild.
