# Are the tests that changed for the rules as strict?

An independent tester (a model), who wrote none of the changes, read the differences in `tests/`, `crates/*/tests/` and `saltpan-sim` from `668aae01` to `1a5a17e7`.
It ran none of those tests. It skipped tests that are only new, unit tests under `src/`, and changes that only turn Rust's `Error` into a struct. No seed changed.

## Weaker without need

| Test | What it lost | What would restore it |
|---|---|---|
| `test_drain_beside_a_dead_drive` | It now waits for the node to offer no flash before it drains, so it no longer tries a drain before that. | Assert that after the drain. |
| `test_killed_mount`, the test of FIL3 | Its control compared 14 reads with the stored values. It now counts them. | Compare the sums that it prints. |
| `test_a_fault_under_an_open_file_gives_no_wrong_value` | Before Linux 6.9 it skipped one of five cases, and now skips all. | Use `saltpan mount DIR -- COMMAND` there. |
| `test_no_reader_gets_zeros_for_lost_bytes_or_beside_them` | The check of `np.load` went from the sound file too. The rule removes it only for the damaged one. | Keep it where nothing is lost. |
| `test_one_rank_does_not_clear_the_output_of_another` | It was deleted. Its replacements in `test_outputs` have one rank. | Add a case of two ranks, refused in the first run. |
| The consensus pool's `Agent::write` | It accepts any stop after a forced recovery. Only `hazard_2` asserts that there was none. | Accept only after an operator's word, as the simulation does. |

The first four have since been restored as the last column says, and passed with no change to the product. For the last two, see [the second check](#the-second-check). FIL3's control compares a SHA-256 of each read, not its sum.
The drain's test asserts that the node offers no flash only where that node is still up. The command's form of the mount was tried on a later kernel, by telling the test that there was no standby.

## Looser, but not by a rule

| Test | Change |
|---|---|
| `series.rs`, a sweep on one copyset | The bound rose from 4,100 to 5,200 bytes, since format 10 takes five bytes for each extent, not four. That slope is now asserted exactly. |
| The directory's `Pool::restore` | A bound on a snapshot's size came with format 10, and was dropped since it did not hold. `668aae01` had none. |

## As strict, or changed as a rule requires

| Tests | Change | Verdict |
|---|---|---|
| CON11, CON15, KN9, REC31 | They are no longer open bugs. Two now demand `InDoubt`, and CON11's control must read the new values. | Stricter |
| KN10, in `copies.rs` | The clone has 12 s to vote, not 2, and its write is tried for 10 s. There are 12 seeds, not one, and a start with no leader. | The rule makes a clone join first |
| Other fault tests | They run `doubts accept` or `renumber --new-key`. Their assertions are the same. | By the rule |
| The record checker, and the simulation | They allow `InDoubt` only after an operator's word, and check that it stops users. | As strict |
| The same, and the tests of rows that a batch missed | The appending part is refused, not the batch. Only that part is excused. | As strict, though no rule asks for it |
| The record's model of rights, and the tree and rights histories | They have no heirs, and the copy of a deleted array is private. | By the rule |
| `tests/security`, `tests/restores`, `test_undone_changes` | They give `--owner` or `--keep-modes`. A holder keeps a replaced array, and a third user loses it. | By the rule |
| The purges of USR3 and OPS25 | USR3 uses the snapshot's name if the group was replaced. OPS25 moves the group. | By the rule |
| Tests of successions, `wait_for_freeing` and refused undos | They went with their code. TOL13 moved to `saltpan-format9`. | By the rule |
| Formats 8 and 9 | Two files became one, which upgrades first. The history checker now kills every upgrade. | As strict |
| Jobs | They give `--restartable`. Files that were judged at a restart are refused in the first run. KN47's bare variable is outside the rule. | By the rule |
| Dask | A late append may land, and its repeat is refused. Subtasks need `key=`, and unlabelled delayed appends `allow_repeats=True`. | By the rule |
| Imports | They give `--by`, `--start` or `--overlap`. END1 to END6 moved to `test_keys`. The search for repeats by value went with its tests. | By the rule |
| The mount | A file with lost bytes does not open. | By the rule |
| `test_room`, `test_storage`, `test_needless_refusals`, `test_spilling`, CL85 | They read back what they wrote, or have more cases. | Stricter |

## The second check

Another independent tester (a model), who wrote none of the changes, read them from `e4d9e49f` to `c383a069`, and those for FMT1 to FMT5. It built and ran nothing, so its mends are untried.
It did not judge tests that are only new, unit tests under `src/`, or `costs.tsv`. No limit or seed changed, and `saltpan-sim` and `tests/history` did not change.

| Weaker without need | What it lacks | What would restore it |
|---|---|---|
| The consensus pool's `Agent::write` | Its new assertion cannot fail. `Pool::found` gives the word for every pool's first start, which sets `is_forced`. | Clear `is_forced` after that `start_resume`. |
| `test_one_rank_does_not_clear_the_output_of_another` | It is back with two ranks, but its first case no longer demands that the job fails. | Assert `job.returncode == 1` there. |
| The rights histories' `purge` | It accepts "incomplete" at any time. | Accept it only while another user's snapshot has a deleted array. |

| Tests | Change | Verdict |
|---|---|---|
| The drain's test, and the three of the mount | They have their earlier checks again. `np.load` of a damaged file, and FIL3's reads after the kill, stay out by the rule. | As strict as at `668aae01` |
| The control of the test of two ranks | A restart is refused if `repeatable()` has removed committed output. It used to succeed. | By the rule |
| Two tests of a forced restart beside running non-voters | With the same faults and seeds, they demand the stop that they forbade (FMT5). Neither covers the proof that remains, by running voters. | By the rule |
| `sweeps_keep_a_fixed_part_and_waste_no_prefetch` | It first waits for the cache's exact size. Its sweeps and bounds are the same. | As strict |
| The guest's `service.sh` | It accepts the forced restart, then reads its array back. | By the rule, and stricter |
| Four jobs that mark where they have been | They do so in `repeatable()`, since a restart would undo it. Their kills and assertions are the same. | By the rule |
| `test_a_restart_names_a_file_that_an_uncommitted_step_added_to` | It was deleted. `test_undone_files` demands the line once, not a warning. | Stricter |
| The models of restores in the record, the trees and the rights histories | A deleted array's copy is private in place too. One test of the old modes gives `keep_modes`. | By the rule |
| The record's intruders, and three other tests of purges | They give `leave_others`, or demand the new error. They check the same reads. | By the rule |
| `test_sent_views` | Loading a pickled write view may import saltpan, which refuses `ufunc.at` on it (DAT24). | By the rule |
| The schema's tests, `test_many_pending`, the queue's tests, `test_site_day` | They have more checks, or new messages or imports. | As strict |
| `Makefile` and `.ci/run` | They run every test and lint that `668aae01`'s did, and the site's build. The waiting and planted tests are in the one queue, and the timed ones still run alone. | As strict |
