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

All but the fifth have since been restored as the last column says, and passed with no change to the product. FIL3's control compares a SHA-256 of each read, not its sum.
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
