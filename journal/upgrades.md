# Upgrades: converting states, and never replaying a log

**The problem.** The Raft log holds requests, and a binary decides them again at each start. So every change of a rule had to keep the old rule
alive, behind a flag, for the logs that still held old entries. By `1b35f8d7` that was 228 lines in 43 files, three flags and a thread-local, and it still
lost data: two commits could write different rules under one mark ([REC22](bug-REC22-early-format-6.md)). Groups would have added the largest such change yet.

**The choice.** A node opens only its own format. The last release of a format writes its *state*, with its own rules, and the next release converts that.
Release 0.2 (`1a7b8c16`) is that release for formats 3 and 7.1.

## What 0.2 leaves

Its hash is permanent, so it writes down everything and decides nothing.

| Option | Verdict |
|---|---|
| An ordinary Raft snapshot with no log after it | Postcard has no field names, so the converter would need a frozen copy of every stored type. |
| A logical export: arrays, pieces and series | The narrowest interface, but whatever it forgot would be gone for good: old versions, holds, half-published batches, outcomes. |
| **The directory's own serde form, as MessagePack with named fields** | Chosen. Unchanged types pass through, a dropped field is ignored, and a new one fails loudly until the converter sets it. |

0.2 reads each state back and compares it before it writes the file. That caught the one type that was written as a struct and read as a tuple, which postcard had hidden.
CBOR was the first idea; MessagePack won because Python's test dependencies already read it.

The node's threads can write to the log until the process ends, so it does not write the checkpoint itself: it `exec`s `saltpan checkpoint`. That also frees
its memory, and gives operators a command for a node that was killed. The file has the hashes of the log and the watermark, since `1b35f8d7` can run the same
directory later and knows nothing of checkpoints.

## Which state

Real machines stop one by one and are converted one by one. A follower never knows whether the end of its log was committed, and the last voters to stop log entries that never will be.

| Option | Why not |
|---|---|
| Each voter converts what it knows to be committed | Loses a commit that a leader confirmed just before it was killed. Both killed fixtures have such a commit. |
| Each converts its whole log | A snapshot counts as committed. A deposed leader's tail, at term 2 and index 12, would pass for the entries of term 3 that replaced it. |
| Keep the tail as empty entries | Two voters then match at an index with different states. |
| Translate the tail into new commands | They would be decided again by other rules, which is REC22. |
| A seal in the log, at which all voters stop | SIGTERM cannot tell an upgrade from a rolling restart, so it needs a command before the stop, and a quorum. |
| Let the first start choose among candidates | It puts upgrade logic into the recovery poll, for good. |

So the checkpoint has both states, and the kinds of the entries between them. A voter takes the newest state that any checkpoint in view knows to be committed, if
what it drops could not have mattered: lease expiries, lock grants, ticks, and collections that free nothing. Every such state is a prefix of the one history,
so voters may differ, and Raft sends the others the newest. A confirmed commit is on a majority, and each of those voters either has it in its state or refuses.
One that refuses needs every voter's checkpoint, and then takes the end of the newest log, which is the same on any machine. A test enumerates every stop of three
voters with three entries, against every subset of checkpoints that a machine could be given.

Two voters at one position exchange no snapshot, so the conversion must be a function of the old state alone. That is why it does not ask the system's user database,
although readers did. A colleague whom only that database showed now leaves a folder for an operator to settle.

## Replacing the files

Renaming `directory/` aside was the plan. But between the two renames 0.2 would take the node for a wiped one and run. So the old files are copied and checked, a mark of
"8, upgrading" then stops both releases, and the copy is the source from there on. It also needs nothing but the runtime's `Disk`, so the fake disk can cut its power: 250 runs, with the first cut
at each millisecond and a second at random. The mark itself is one atomic rename, which that test takes as given.

A node with a missing mark used to be marked anew before its log was read. That would have closed an old directory to both releases, so the log's first page is now checked first.

## Groups

One pure function, in `saltpan-legacy`, serves the catalog, snapshots and old backups. It moves JSON as text, so no number is rounded and no nesting is too deep.

- **Copies that lose** go under the array's storage. In its attributes they would have changed what readers get, and the first variable of many datasets has a stale copy of a subgroup.
- **Among strangers** no copy is the one that readers got, since each owner read their own. The folder gets attributes only if all copies agree, and the plan names their source.
  Giving the group to an owner who trusts everyone else was rejected: everybody trusts the operators, so one stray array would win an operator's dataset.
- **Old stages and markers** get throwaway names under `.staging`, and the running directory deletes them by its own rules. Deleting them in the converter would have had to wait for half-published batches.

## Checks

**Against `1b35f8d7`'s readers.** Random histories of writes, deletes, moved variables, copied attributes and moved datasets ran under that commit, and each dataset and snapshot was read before and after.
Short histories gave no difference in 786. Histories of 10 to 30 steps gave 9 in 725. Eight had one cause: I had ranked a subgroup's copies within the subgroup, and a reader of the whole dataset ranks them within that.
One was the order of a subgroup that no array had a copy of. With both fixed, those 725 agree, and a new seed gave 3 in 348. In each of those, variables were copied into a subgroup of a prefix that no array names as its dataset.
The old release then gave one answer for the prefix and another for the subgroup, and the converter takes the subgroup's. Ranking from the top-level name would close these, and open the commoner case of `alice/ocean`.

**Under load.** Six writers committed tiles, appends and batches to six nodes of 0.2, which were stopped in random order, a quarter of them by SIGKILL. In 20 rounds, with 882 confirmed commits, none was lost or torn,
and every outcome agreed with the data. Thirteen rounds converted machine by machine, and in eleven of those a voter needed the others' checkpoints: stop the programs first.

**The power cuts can fail.** Without the sync after a copy, the test does.

**Size.** 20,000 arrays with 1 KB of attributes each, and three snapshots of them, make a checkpoint of 124 MB. Converting it took 4.5 s and 580 MiB, on four cores of a busy machine.

The tests build 0.2 from the history, unoptimised: 60 s on a busy 32-core machine, and 270 s of processor time.
