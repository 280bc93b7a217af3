# OPR3: what took a large deleted group's name inherited its snapshots

**Found by** an independent tester (a model).

**How it showed.** `rm -r latest; mv next latest`, with 8,000 arrays in each. A later `chown` of the new arrays gave away the deleted ones in snapshots, and a `purge` removed them.

**Cause.** A large group is freed over many entries, and `note_successor` takes whatever has an array's name at that moment for its heir. Likewise, a group that replaced it and moved on at once was not its heir.

**Fix.** Freeing is logged, so it must apply as it does. The leader holds back each change that makes, moves or deletes an array, or changes its permissions, at, under or above that name, until the group has been freed. A new leader first applies the earlier terms.

**Tests.** `groups/test_unfreed_groups.py`, `directory::the_names_of_a_tree_stay_as_they_are_until_it_has_been_freed`.

**Cost.** Such a change waits about 0.1 s for every 3,000 arrays that are left. A commit that carries one waits only until its deadline.

**What is left.** The leader goes by what it has applied. So a second program's change slips through if it arrives between the deletion's arrival and its commit.
That is the open bug OPS25, and `directory::a_name_that_is_taken_as_its_tree_is_deleted_inherits_nothing` is expected to fail.
The arrays also count against their quota until they are freed. That is OPS26, with a test in `groups/test_unfreed_groups.py`. A commit is judged as it is applied, so the leader would have to hold back all of that user's.
