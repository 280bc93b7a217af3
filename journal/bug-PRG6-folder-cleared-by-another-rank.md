# PRG6: one rank cleared the output of another

**Found by** an independent tester (a model).

**How it showed.** Rank 0 of a C job ran `rm -rf out` before the loop. A restart lost the files of rank 1, and exited with 0.

**Cause.** Each rank compared only its own clearings with its own outputs.

**Fix.** At the last loop that has committed a step, a restart's ranks tell each other what they have cleared, by digests of the paths (`team/clearings.rs`).

**Test.** `test_one_rank_does_not_clear_the_output_of_another`.

**Cost.** One `allgather` in each restart. A folder of work files that one rank clears for all must be cleared inside `repeatable()`. The first run does not warn.
