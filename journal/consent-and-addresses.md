# Consent and addresses: no second history answers

## The problem

[histories.md](histories.md) proves that CON11, CON15, REC6 and REC16 cannot be prevented. Each proof gives two runs that look the same to every node,
and assumes that one of them must go on unattended. Nothing promises that: a commit may be refused, and may not be lost. The code had grown five guesses to
tell such runs apart, each right in most cases: which voters had kept running, which had been alone, how many seeds were silent, whose seeds had moved, and where an id had been sighted.
Twelve bugs came from the last two alone.

So the operator now states the fact, and the guesses are gone. Wherever this entry and that one differ, this one describes the code.

| Fact | Who states it | Closes |
|---|---|---|
| These silent voters are lost. | `saltpan resume --lost` | CON11; REC6 for machines that were given up |
| These few disks are the whole pool. | `saltpan resume` | CON15 |
| This node is now there. | `saltpan move-node`, `saltpan renumber` | REC16 |

## Consent

The node that gets the command holds a recovery poll. If the logs are enough, and every silent voter is named, it hands each voter a `Consent`. Each voter then holds its
own poll as before, with the watermarks, the promises and the 3 s for silent nodes. So the word removes one condition, and cannot override another.

| Question | Chosen | Not chosen |
|---|---|---|
| How does the word reach the voters? | It is pushed, again every 0.5 s until the directory runs. | In the reports, so that it spreads by polls. A voter that restarted would pick up an old word from its neighbour, which is CON11 again. |
| How long does it hold? | Until the next branch, and 45 s at most. | Until the newest commit changes: a late non-voter can change that before anything has resumed. |
| How do old logs never vote again? | The branch names the lost voters and its term. A log of theirs that ends before that term counts as empty, and a replica that runs on one starts over. | Removing them from the voter set. A pool of five would have three voters, and confirm commits on two disks. |
| Does the founder's first start need the word? | Yes. | Letting a log that has never run start by itself, or do so if four empty nodes answer. The image taken just after installation is the likeliest old disk of all. A token beside the key, bound to the boot id, is a stored word. |
| Does every restart in a small pool need it? | Not if the processes that have taken part meet every quorum. Any growth would have gone through one of them. So the two nodes of a pool of two restart in turn, and a pool of one outlives a full disk. | Any one running voter: in a pool of three it may have been cut off while the other two grew. |
| Does `up --node K` declare the stopped stand-ins lost? | No. It prints the command. | It knows that they are not running, but not that K's disk is current. That would be CON11 on stand-ins. |
| When does `up` give the plain word? | When the directory has no member outside the layout, and every node of the layout answers or is drained. | When the two sets are equal: that fails when `up --nodes` adds to a stopped pool, and after a power cut while it grows. |

## Addresses

A call from a member at another address than the one on record is refused before anything in it is read, and a process that knows itself to be misplaced answers nobody.
Answers need no such check, since a node calls only addresses on record, its seeds, and nodes that have yet to join. Of two processes with one id, the one that answers at the address on record is the node.
That leaves nothing for ranks, sightings and successions to decide.

A stopped pool cannot log its new addresses.

| Option | Why not |
|---|---|
| Rewrite each log. | The logs differ, and each would replay `Join` entries with the old addresses. |
| A number for the renumbering in every message, so that nodes with different numbers do not talk. | A disk from before it could never rejoin, and `up` promises that old disks start. |
| Translate the membership as it is learnt. | A node that starts a month late would hand its stale list to others, under a true version number. |
| **A file with the whole list, which stands in for the record.** The first leader logs it before any `Join`. A node deletes its file once it has joined, and has saved that membership. | Chosen. |

A member that the list leaves out gets no address. Keeping its old one would have a copy call the original's node, and lead the copy's new nodes there.
A renumbered voter resumes only if every voter that answers has the same addresses for the voters. Otherwise two lists could let two processes vote as one node.

`move-node` refuses a node that still answers, which etcd's `member update` allows. Three mistyped ids would otherwise end the quorum that is needed to undo them.

## Wrong guesses

- The guards' tests passed at once, since a silent voter now stops the pool whatever else is true. They tested nothing until each also gave `--lost` and expected a refusal.
  One then failed: in a pool of six, two old disks, the third holder and the only witness are all four nodes that recorded a commit. That is what remains, and the pool only waits there.
- `resume` first ignored refusals once it had handed out a consent. A voter whose flash hangs answers for some seconds, so the first list was too short, and the command waited 30 s for nothing.
- A node believed any refusal of its address from a node that knew as much as itself. One listed node that had not been renumbered then made every other call itself misplaced, and hid the real advice. It now believes only one that knows more.
- A node with a live lease was never taken for misplaced. A leader that wakes after being replaced renews its own lease for a moment, so that only delayed its exit.

## The simulation

Seeds from 50,000,000 also declare one or two nodes lost after a power cut, and bring them back: `cargo run --release -p saltpan-sim -- 50000000 20000`.
A seed costs about 1.8 CPU-s. Of the first 360 from 50,001,000, seven ended with a pool of under five nodes waiting for `resume` (50,001,070 is one). The simulated operator
spoke only between episodes, and those runs restart every node inside one. It now gives the word of `up` at each start in such a pool.

## Costs, and what remains

- An operator is needed whenever three voters are down at once and one stays away. A restart counts, so a pool of five with two dead nodes needs the word at each restart of a third.
- A real pool of under five nodes does not restart unattended, and installation has one more command.
- An operator can still declare machines lost that run, resume an old small pool, or list the original's node in a copy. The histories then [halt or ignore each other](histories.md) as before.
- A commit is lost if all its holders are rolled back, wiped or declared lost, and no witness is left.

## New seeds

Of the 20,000 that were wanted, 4,000 ran to the end (`saltpan-sim 50100000 4000`), and part of the next 2,000. Seeds 50,102,153 and 50,104,817 failed: a drain
of a node with no committed byte took over 90 s. That fits ST44, but neither was traced. No other promise was broken.
