# On 200 small nodes, remembered answers got every voter killed, at every start

**Found by** an independent tester (a model), as LIM5.

**How it showed.** 200 nodes of 64 MiB each made 2,100 commits of 8 bytes. After about 330,000 the kernel killed the voters, and from then on at every start. `status` showed a nearly empty directory.

**Cause.** Each incarnation kept its last 2,048 answers, at over 100 bytes each. Nothing bounded the sum, and they are in the Raft snapshot. Starting took more still: `recover` read both log files whole, with their unused reserve, and then copied the snapshot together.

**Fix.** A commit's answer takes 24 bytes (`directory/answers.rs`), and the answers of the whole pool take a sixteenth of the directory's room, beside it (`Outcomes::trim_answers`). Half of that is shared equally; the rest goes to the nodes that committed last. The bound is also applied as a snapshot is decoded, so a pool that 0.4 has filled starts. The stored form is the same, and answers decide nothing, so there is no gate.
`recover` reads a file through a window of 2 MiB, and puts only the newest generation together (`consensus/store/frames.rs`).
A pool that 0.4 had filled until its voters died at every start was then started with this build, and the same 64 MiB. It was healthy, its voters peaked at 26 MiB of heap, and none of 332,905 confirmed values was missing.

**Cost.** A repeat that comes after its answer has been dropped gets `OutcomeUnknown`, as before, but that can now happen sooner: on 512 nodes of 256 MiB, once its node has made 150 more commits *and* the pool 75,000.

**Tests.** `directory::memory::the_answers_of_all_nodes_together_are_bounded_and_the_likeliest_repeats_get_theirs`, and `limits/test_memory_slopes.py::test_a_voter_starts_in_no_more_than_it_ran_in`.
