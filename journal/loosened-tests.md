# Tests that were loosened after they failed

**Problem.** A test that is loosened after it fails may be hiding a bug. So someone who had changed none of them read each such change, ran
the first form where there was one, and either put it back or says here why the new form is as strict. The tests behind K5, K8 and K11 are in those bugs' entries.

## In the change that followed `817c83f`

| Test | Change | Verdict |
|---|---|---|
| `a_view_that_fits_stays_mapped_for_later_sweeps` | An unhinted view might fault for four sweeps, not two | **Restored. It hid a regression**, [below](#a-view-that-fits-asked-for-too-much). |
| `prefetch_does_not_collapse_over_thirty_sweeps` | One block was added to every count | **Replaced.** The first bound is back, except where all thirty sweeps together miss one block at most, which nothing can foresee. |
| `the_threads_of_a_writer_on_a_large_node_do_not_fragment_the_map` | 384 entries, not 160; then 160 once each thread's first 16 rows are overwritten | Kept. It guards against an entry for each row, which would be 3,072, and the old bound still holds for 368 rows of 384. The first rows cost more than they did, and by chance: four runs had 30 to 105 in all. |
| `a_dask_append_that_fails_leaves_nothing` | A receipt may stay | As strict: it names exactly what stays, and now also looks after the failure. |
| Slurm's requeued job | Starts 2 s later | As strict: the job is already requeued by then, and must give the same counts. |
| `hazard_3_a_new_leader_collects_only_once...` | A silent node's pins end after 64.5 s, not 4.5 | The behaviour changed, and both sides of the new bound are asserted. A new test has the old bound for a node that is known to be dead. |
| The outbox's window; load control | Other numbers | They follow new constants: 0.3 s for 1 s, with every time scaled alike; and a turn for every thread. |
| `no_nest_costs_much_more_than_under_plain_lru`; repair on nearly full flash | | Stricter: the worst nest is bounded too; 85% full, not 83%. |
| Large files in a transaction | No longer calls `fromfile` by a second name | That name is now the same function. It also runs without the preloaded library. |
| The simulation; the hostile user's attacks | One more seed; renamed calls | No seed, load or limit moved. |

### A view that fits asked for too much

The loosened test blamed a late answer from the node. But with six copies on two cores the first form failed 5 of 72 runs, and none of 48 at `817c83f`. A log of the pager showed its room
falling from 91 MiB to 55 in the second sweep. A view of 60 MiB asked for itself and for all its read-ahead besides, which came to just over the 100 that the node had, and a node grants all or nothing.
Read-ahead within a view that is kept whole needs no room of its own, so it now asks for an eighth more at most. The first form then passed 144 of 144.

## With the fixes to the listed bugs

These were checked by reading. Their first forms were not run again.

| Test | Change | Verdict |
|---|---|---|
| The history checker's last episode | One of the five destroyed nodes starts with an empty disk before the lost ranges are overwritten | **The first form was wrong**: it had three nodes of eight confirm commits, and they cannot tell five dead nodes from five that are cut off, which is [K7](bug-K7-commit-on-three-nodes.md). The new one is as strict. Status and every read are still judged with three nodes, an empty disk brings back no lost byte, every range must still heal, and the node must join. It is the runbook's step. |
| `a_workspace_that_is_slow_to_free_holds_up_nobody` | Runs in a process of its own | As strict: its node, attack and bound are the same, and the child must report that one test passed. |
| Two appends and an import that are killed (DS4, DS8); `an_end_call_that_is_not_admitted_frees_its_locks` | Assert that the kill happened; a third kind of end call | Stricter. |
| `a_sound_pool_stays_one_through_many_restarts_that_some_nodes_miss` | Only a minority stays away, and in a pool of five none | Fair: it demands a leader, which no minority may elect, and after a power cut a pool of five [waits for all five](audit.md). The form without that cap was never committed. |
| The record checker's judge | Leaps between versions are shortened; saved datasets, appends and deaths have more rules | Stricter. Versions keep their order and their equalities, and only leaps of over 2^24 change. |
| Its auditor and its mutations | Names that are not read are skipped; only calls that ended are spoiled | As strict: the same arrays are read, and each mutation must still be caught. |

## With the fixes that followed `b8305ec`

Each change was read by someone who did not make it. At `b8305ec` every test also passed once on two cores.

| Test | Change | Verdict |
|---|---|---|
| The hostile user's attacks; the maintenance test | New calls and new writers drew from the seed, so the same seeds played other runs | **Restored.** Each now runs in its first form and in its new one. |
| A stranded extent (CL32) | Replaced, since the new bound refuses its setup | Its read while the flash is full was missing, and is **restored**. |
| Nodes that a drain has overfilled (ST18) | Counts the directory's bytes, since real use was 90.9% | **Weaker than its first draft, which had found a bug.** That was [ST29](bug-ST29-checksums-not-counted.md). Since its fix, this test counts real use again. |
| `lack_flash` in the directory's lapses | Lets collection run for 500 ms first | The assertions are the same. A shortage in those first 500 ms is no longer covered. |
| Operations whose node is killed | Takes the shorter of two rehearsals | As strict. An operation could end before its moment. |
| The purge test; a batch that frees its flash | Each has a pool of its own | As strict. An earlier test's pin could keep the bytes. |

## With the fix to ST22

`a_small_node_takes_no_copy_that_would_get_it_killed` asserted that the small node did not get a copy of 40 MiB at all, which left the extent unrepaired: that was part of [ST22](bug-ST22-copies-in-parts.md).
It now asserts that the node gets the copy, and that no request to it carries over 1 MiB. Its pool, workload, timing and seed are the same.

**Checked by someone else: it was weaker, and is now as strict.** It fails if the holder takes the copy whole. But the first form also showed that the small node never had the copy in memory, and a bound on requests does not.
So it now also asserts that the small node did not fetch the copy itself. `a_copy_in_parts_that_is_cut_short_*` asserts that the first parts have reached the store, and the store's
`each_part_goes_to_the_disk_before_the_next_is_taken` that it does not gather them.

## Earlier

| Test | Verdict |
|---|---|
| xarray's dates, 1800 for 1700 (`29e7f1a`) | **Restored.** |
| `a_stream_knows_its_place_after_a_large_write`, deleted (`c03b289`) | **Restored.** |
| Polls served, not sent (`7d0a520`) | Kept. The first form was never committed. The two counts differ by the polls to dead nodes, and the test is of the load on living ones. |
| The `auto` history need not cache (`a726cf5`) | Kept. `auto` caches only where the network is the limit, which on one machine it is not. It must still have no violation, and `local` must still read from the cache under the same faults. |
| Threads' series, twice the data under twice the bound (`0cc034c`) | As strict: the same entries for each row. See above. |
| ThreadSanitizer's suppression (`72ae1cf`) | No test changed. It hides only reports with a frame in `libsaltpan.so`, whose atomics the sanitizer cannot see. A user's race inside a copy call is hidden too. |
| A strip of every block (`c8beb6e`) | Stricter than its first form, which took the best of 15 tries for everything. Requests and their bytes are now bounded on all 15. Only the holders' flash counters, to which maintenance adds, take the best. |
| A tile's halo (`8128916`, `c74430a`) | **Weaker for one field, in cost alone.** The first bound assumed a field that compresses to under a half, and holds for one. The first field does not, and is held to its own tile's bytes and a quarter more. Values are checked for both. |
| Kinds, columns, pauses of 4 s; the simulation's three | Already restored. |
| Probes (`a895e05`) | As strict: the arbiter no longer refuses the very commit whose delay is measured. No bound moved. |
| Flipped bits (`be6f369`) | Fair: the next episode waits for a scrub, since damage that nobody has found would be a third loss. |
| Large simulated pools (`34f001e`) | No seed draws over nine nodes, and up to nine every node still competes. |
| Two views of 60 TB (`1851cf3`) | The first form needs 120 TB of addresses in two pieces, which a process does not have. The second view raises an error that says so. |

## Two tests that failed by chance

**`connections_that_say_nothing_are_bounded`** took a refusal for a hang-up, and the same socket for open at the next look. With six copies on two busy cores it failed 237 of 420 runs, always at that count, and
the mended form none of 420. Every number is the same. It is a little stricter, since a refused socket now counts as closed only once the node has hung up.

**`hazard_1_no_store_is_lost_between_pieces_and_blocks`** once met its alarm of 120 s. It has three threads that spin, and each fault passes through several others. With too few cores each of those steps waited for
a spinner's whole time slice: on one core, 684 preemptions of about 3 ms were the whole run. A spinner now yields after every 50,000 stores, which changes nothing when it has a core. With 24 copies on two cores the longest
run fell from 43 s to 13. The seed, the loads and the alarm are the same. With a planted bug, a pager that does not stop stores before it evicts, both forms failed 17 of 17 runs, on free cores and on crowded ones.

## Two voters that return with flipped bits

`test_two_voters_return_with_bad_disks_and_then_two_others_are_lost[flipped]` waits for both nodes to find damage. If flipping the bits took over 3 s, repair replaced
their shards meanwhile, and they rightly deleted them unread; a pause there fails it every time. The other nodes are now held still until the two run again, and all
its assertions stay. The other order is a case of its own, `flipped late`.

## Two tests that count requests

`a_cold_block_takes_one_request…` and `a_strip_of_every_block…` each failed once, on a machine with a load of several hundred. Neither was changed. They passed 72 runs with six copies on two cores,
and with calls delayed by up to 2.5 s. Both fail in the same assertions if a holder's call takes over 6 s: the node then rightly works round that holder, with more requests.
So the likely cause is a stall of the disk that the tests' nodes share, and they need one that answers within 6 s.

## The end of an old snapshot

`a_snapshot_of_format_4_ends_before_the_merge_waiters` cut one empty table off a snapshot. Format 6 has [more after it](bug-DS47-colleague-with-no-note.md), which a new `create` fills. So the test now makes its array
by format 4's rules, and cuts the snapshot both where format 4 ends and where format 5 does. Its assertion is the same.

**Checked by someone else: as strict.** It fails if the merge waiters may not be absent. One more empty table would have moved both cuts in silence, so it now also asserts that a snapshot one byte shorter does not decode.

The purged names of SEC42 are one more table. Both cuts moved by a byte, and so has that check, which had been left on format 4's own cut and failed. Someone else has checked that, and the additions above.

## An update that no longer needs a merge

`test_an_overlay_that_has_no_room_is_merged_once_the_map_has_been_compacted` took a successful update as the sign of a merge. Since [DIR16](bug-DIR16-three-layers.md) the update succeeds without one. The test was unchanged, but it
now checks only the bytes. No program can see a merge any more.

**Checked by someone else: it was weaker, and its check is restored in another test.** The directory's `compaction_makes_the_room_to_merge_an_overlay` was said to stand in, but it shows only that a compaction is handed out.
`engine::an_overlay_that_has_no_room_is_merged_once_the_map_has_been_compacted` has the same days, stations, memory and 120 s, and asks the directory whether the overlay is gone. With a planted bug, a compaction that gives up
under an overlay, it fails, and the directory's test passes. The Python test is now called `test_a_batch_updates_the_right_bytes_while_an_overlay_waits_for_room`.

## The record checker's errors (`5110e1bf`, `aa99be3c`)

Two checks were loosened after they had reported violations. Someone who had not changed them read every change to the checker since `f799dc8`, and ran seeds 9807 and 9808, which had both cases.

| Change | Verdict |
|---|---|
| A looker's part may raise `NotFound` for its own batch | **The first check was wrong.** A node that loses its lease loses its batches, and the guide says that one which has ended gives `NotFound`. The new check is as strict as promise 24: the node must have been harmed, and the batch must not commit. **Tightened** in one point: the error must name that very batch, not one whose id begins the same. The record fails if it is given another id, an unharmed node or a batch that commits. |
| An MPI job may stop with `NoSpace` | **The first check was wrong**, since promise 42 lets a job stop with a message, and a writer is held to the share of the array's owner. **The new one was too loose, and is tightened.** It took a directory that is 55% full, which is the limit for splitting tiles. The job writes whole rows, so it now takes 65%, for the documented two thirds. It also took any other `NoSpace` if one node's flash was 55% full, its cache included. Those are judged as they first were. The record fails if its gauge is put at 60%. The gauge is the whole directory's, so it does not show that this owner held their share; the small user's check covers that side. |
| `--known "a dataset's own batch was NotFound"` in `test_record.py` | No looser: the earlier judge excused every `NotFound` of that client. It hid DS75 alone, and has gone since. |
| Errors beside another node's restart, names of removed arrays, `status` without a rack, the versions of batches | Stricter. |
| Any other client's `NoSpace` needs 55% | A new check, beside those that there were. It is weak for flash, whose gauge counts the cache. |
| New clients, and a `status` twice a second | No check is weaker, but a seed no longer gives the load that it gave. |

## The ports of test clusters

`test_restarting_a_copy_of_a_pool_does_not_take_the_original_over[control]` failed once, because another process had taken a stopped node's port.
`tests/history/cluster.py` chose among the same ports as `saltpan up`. Each process now reserves a hundred of its own, above those. No limit, timing, workload or seed changed.

**Checked by someone else: sound, and nothing is loosened.** Only the choice of ports changed; no test asserts on it, and a cluster in network namespaces does not use it. The ports, 61,000 to 65,499, are above those of
`saltpan up` (to 32,767) and of the kernel (to 60,999, unless `ip_local_port_range` is raised). A copy of a pool and a clone take the same ports at 127.0.0.2, so the reservation covers them too.
Of 46 processes at once, 45 got a hundred ports each, with none in common, and the last raised; CI has at most 8 workers in a run. A killed process's ports were free again, and a port with a listener was skipped.
Too few ports now raise, where the list used to come back short. Both cases of the test passed, in one run. The first failure was not reproduced.

## A larger view of an aborted write

The finder's test of [ST32](bug-ST32-views-of-aborted-writes.md) had a view of 24 MiB, and passed without the fix for the fix's author. `test_the_view_of_an_aborted_write_outlives_drains` has 320 MiB, more than its node's memory,
and the same nodes and drains. The finder's two controls are left out.

**Checked by someone else: it was weaker in two details, which are restored.** Its rows were all alike, so it would have missed a block in the wrong place, and it did not ask that the pool be healthy.
Without the fix the finder's test and the filed one each failed 3 of 3 runs, and the mended one failed its one run. With the fix each passed 5 of 5, the mended one in 6 to 7 s. It also passed with four copies on two cores, in up to 17 s.
It has no sleep, and waits only for states.

## An append that died, and was overtaken

`test_an_append_that_died_is_done_again_only_if_it_had_not_committed` wanted the rows 1, 3, 2 from one thread's calls for 1, 2 and 3. That is [DS84](bug-DS84-append-ahead-of-a-delayed-one.md) itself, so it failed with that fix.
Both of its cases now run with the third append in another thread, where no order is promised, and want the same rows as before. In the same thread, an append that had committed gives the same rows too. One that had not must raise, and add nothing.

Someone who had not changed it read it, and found the old test wrong and the new one as strict.

## Three gaps in the record checker's judge

Seeds 9912 and 9914 [left two results unsettled](../bench/results/record-check.txt). In both the pool was right and the judge wrong. Seed 10001 showed both again with the old judge, and seed 10027 a third gap. No limit, timing, workload or seed changed.

| The judge | Why that was wrong | Now |
|---|---|---|
| Took "has no version" in a lull for a violation of promise 60, from anyone but the spy | A nameless snapshot is an open transaction of its node. Promise 65 lets a restart cost those, and promise 60 speaks of jobs on *other* nodes. The check of promise 44 already allowed it. In seed 10001 all 30 such errors followed a kill of the reader's own node. | It is accepted only from a nameless snapshot whose own node's process ended between the snapshot and the error. A pause, another node's end, an earlier or later end, and a named snapshot excuse nothing. |
| Raised `TypeError`, or reported a violation of promise 16, when a batch was refused because an array "had another length for one part than for another" | It did not know those words, which came with [DIR21](bug-DIR21-batch-with-two-lengths.md). An update that runs past the end depends on the length, and so does its batch. | The refusal needs two staged parts of that batch that ran past the end of that very array, at lengths that can differ, and an append or a cut in that direction between their begins. Words that it does not know are a violation. |
| Took "transaction T has ended" in a lull for a violation of promise 60 | The meddler had asked about or unlocked T while it waited for its locks, which ends it (promises 23 and 70). A begin that fails notes no id, so the judge did not connect the two. | It is accepted only from a begin, and only if the meddler's call on that very id started during it. |

`tests/faults/test_record_judge.py` has all three, on records that are written by hand: five that must pass, which the old judge failed, and 21 that must not. With the first two mended, `--mutate` caught all 30 spoilings of seed 10020's record.

**Checked by someone else: the old judge was wrong in the first two, and the new one is as strict as the promises.** The first excuse is narrower than the one that the check of promise 44 had, and an "ended" is logged only when a node's process has ended.
The second matches the one place where the directory gives those words. The other changes of that commit add checks, and deleted files still have 10 s from their deletion.
The old judge failed the four records. Of nine ways to loosen the new one, six failed a test, and two drop a condition that others imply in these records. The ninth let two ranges of one part count as two parts, and now has a record.
Seed 10001 was not run again. The third, which came later, was read too, and is sound: it needs the very id that the error gives, and a call on it that began during the wait.

## A lock round the Slurm hook

The test of [K21](bug-K21-resume-with-a-new-comment.md) took a lock in `tests/slurm/cluster.py`, so that no run of the hook was under way while it replaced the comment.

**Checked by someone else: it hid a bug, and is removed.** The older tests were no weaker, since their runs shared the lock. But no operator has such a lock, and the hook promises to keep their comment.
That is [K22](bug-K22-hook-writes-an-old-comment-back.md). The hook is mended, and the test now resumes the machine whenever it gets there, and wants the same as before.

## The warning in the test of DS99

`test_restoring_a_dataset_that_has_gained_a_variable_brings_its_attributes_back` was expected to fail. It wanted the old attributes, and also a warning that the newer ones had been kept, so no fix could honestly pass it.
It now wants the warning that names the variable that stays, and the same attributes. Its dataset has one array and is not named, so since [DS116](bug-DS116-one-variables-snapshot-erases-attributes.md) it was expected to fail again, until snapshots recorded what they were taken of. It passes now.

**Checked by someone else: as strict.** The old warning contradicted the attributes that the test wanted. They also found the test of K21 stricter without its lock.

## An `mprotect` that was no longer behind the library's back

`test_mprotect_behind_the_librarys_back_opens_no_zeros` took `mprotect` from the C library's own handle, to pass the wrapper by. That is a route of [CL51](bug-CL51-mprotect-does-not-last.md), and now leads to the wrapper.
The test takes the same function by its other name, `__mprotect`, and wants the same outcome as before.

**Checked by someone else: the old test was wrong, and the new one is as strict.** With the fix of CL47 taken out, both of its cases fail and show zeros.

## A line that the parent had 0.3 s to read

`test_a_childs_view_outlasts_a_parent_that_is_killed_in_its_end_call`, of [DIR28](bug-DIR28-a-record-that-landed-unanswered.md), told the parent to begin its end call, and killed it 0.3 s later.
A parent that was late left the line unread. The child, which shares its input, then took it and read the view before the overwrite, and the test failed by chance.
The parent now says that it has the line, just before its end call, and the 0.3 s count from then. The waits, the faults and the expected sum are the same.
With a parent that is made late on purpose, the old test fails and the new one passes.

**Checked by someone else: as strict.** It fails without the fix of DIR28, and passed seven times with it.

They also found `kept_versions_go_for_a_change_to_the_catalog_*` as strict, which wants the answer of [DIR30](bug-DIR30-unknown-outcome-for-no-room.md) in place of `Busy`.

## The test of DS114

`test_a_backup_that_replaces_nothing_brings_its_attributes_back` wanted a restore without `overwrite` to erase the attributes that were there, which is [DS117](bug-DS117-restore-without-overwrite-erases-attributes.md).
Its replacement wants the old attributes with `overwrite`, and without it the present ones and a warning that says so.

**Checked by someone else: the old test was wrong, and the new one is stricter.** It fails with the fix of DS117 taken out.

## Older snapshots of one array, a backup's error, and an old greeting

`a_format_6_snapshot_of_one_array_counts_as_whole_only_if_named` wanted the name in a restore to be believed, which is [DS118](bug-DS118-named-restore-erases-attributes.md). Its replacement wants no attributes
erased, named or not. The case that it no longer passes is now a second case of DS99's marked test.

`test_an_operators_lost_array_stops_no_backup_of_the_rest` wanted `OSError` from its backup by name, which is [DS120](bug-DS120-stranger-changes-a-backups-error.md). It now wants `RangeLost` there, with the same words and the same arrays saved.

`test_garbage_on_a_socket` and the record checker's intruder greeted with protocol 4, so they had been turned away before their garbage. They now greet with 6, and the former checks that it is let in.

**Checked by someone else: each is as strict or stricter,** and fails with its fix taken out, or with the old greeting. A backup of the older snapshot that is whole has no case any more. The intruder's greeting was only read.
They and another also found `a_snapshot_of_format_4_ends_*` as strict, whose cuts moved with each new table of format 7.

## A retired node that had nothing to give

`test_starting_a_retired_node_heals_the_lost_bytes_that_it_holds`, of [ST40](bug-ST40-retired-node-heals-nothing.md), retires one of the four nodes that do not vote, and kills the other three.
Which those are is chance. If they are 3, 4, 5 and 7, the drain moves all of node 3's shards to voters, which live on. Its disk then has only duplicates, and nothing can heal, even after `drain --cancel`.
That failed one run in about a hundred, and both cases fail when those nodes are chosen on purpose.
The test now looks which nodes took the shards over. If none is among the three, one of them is killed in place of the first. In every other run it does what it did, and its waits and assertions are the same.

## A heartbeat that was still on its way

`test_a_task_that_was_given_up_overwrites_nothing_in_any_way`, of [DS92](bug-DS92-late-transaction-of-a-task.md), stops a Dask worker's heartbeats and has the scheduler drop it, so that it is not told.
In one run of about sixty, a heartbeat that had already begun arrived afterwards. Dask's answer closed the worker and cancelled its coroutine, whose end the test then awaited in vain. With a heartbeat that is made late on purpose, it always fails so.
The scheduler now answers such a heartbeat with an error of the connection, as if the worker were cut off. The tasks, waits and assertions are the same.
Two other tests gave their worker up by the same lines, and now share `give_up`. They did not fail, but a worker that is closing would have been refused for that reason alone.

## A temporary that had to die

`client::writes_that_could_not_be_kept_are_not_read_back_as_zeros` wanted SIGBUS from a temporary on full flash, which is [CL70](bug-CL70-temporaries-on-full-flash.md). It now also denies its program
a file, as its neighbour for scattered writes does, and wants the same signal with the same words. Its old steps are in `a_temporary_that_the_node_would_not_take_can_be_read_back`, which wants the stored values.

## Two tests that raced an eviction

The `evicted` cases of `test_mprotect_behind_the_librarys_back_lasts_or_stops_the_program` called `mprotect` just as the pager evicted that page. So they met a gap that CL51 lists as open, by chance, and still did once
[CL71](bug-CL71-mprotect-during-an-eviction.md) had narrowed it. They now make the same call, at the same point of the program, while the pager is held at another spill. The sizes and the outcome that they want are the same.
The moments that they used to meet by chance each have a case that meets it every time: `preparing` and `before` must pass, and `after` is marked as CL51. All that must pass fail if an eviction does not ask for the rights.

`test_mprotect_behind_the_librarys_back_opens_no_zeros[evicted]` wants SIGBUS from a part that `mprotect` has opened. In 4 runs of 1,500 the pager's last eviction came after the call and closed that part again,
so the program read the right values, and the test failed. It now pins one block, at which later evictions end, and wants the same outcome.
With a pager that is made late on purpose, the old test failed 7 times of 21 and the new one never. With the fix of CL47 taken out, both of its cases fail and show zeros.

## A scratch array under a restore's hidden name

The record checker's episode `rack` allows `status` to list scratch arrays as lost, and knew them only by their names. A restore makes its copy under a hidden name, so seed 10206 took one for a protected array.
The episode now asks `saltpan ls` which hidden arrays are scratch, just before and just after that `status`. Any other lost name is still a violation, and so is a hidden one that neither listing has.
In seed 10306 one client kept restoring a scratch array and a protected one. `status` listed a hidden array in two of seven episodes, and both were scratch.

**These five were checked by someone else: each old one was wrong, and each new one is as strict.** Those of DS92, CL70, CL51 and CL47 fail with the product's check taken out.
ST40's was run with the unlucky nodes, but not without its fix. The episode excused only the scratch array on a real pool, and trusts the flag that `ls` gives.

## Groups, the operator's word and the new format

Many tests changed after 1b35f8d7, because a pool in doubt now waits for its operator, groups are objects, a write view starts as the fill value, and old formats are refused.
**A model that wrote none of those changes checked them,** by reading the difference of every test, harness and checker. It did not run them with the product's fixes taken out.

### Weaker, and made strict again

| Test | What had been lost | Now |
|---|---|---|
| The consensus pool's tests with `resume` or `--accept` | The command's wait of up to 30 s came on top of limits of 6 to 30 s. | It counts against the limit that follows. |
| `resume_if_asked` | It would have rescued a quorum that waited. Three tests also gave a plain `resume` to five voters. | It fails if three sound voters run. Those three give it only to small pools. |
| The simulation's `HangAndRestart` | It declared its two nodes lost even if no third voter had restarted. | With a quorum left, nobody says anything. |
| The simulation's wait for health | It gave `up`'s word, and kept doubts, in every scenario. | The word needs a small pool or a scenario with rebuilds, and a doubt needs the latter. |
| `two_copies_do_not_meet_*` | Copies that met would only have waited for `resume`. | Both get it. |
| `a_leader_that_wakes_as_a_recovery_poll_ends_*` | It would have passed if its `resume` was refused. | The polls must end. |
| `the_seeds_of_a_pool_that_moves_may_join_first` | Seed 3 | It is back. |
| `a_rebuild_does_not_deny_a_batch_*` | The log's uncertain tail was empty. | It has the node's expiry again. |
| `test_one_commit.py` | A delayed append or region could change the dataset at its call. | The old state is read before the call again. |
| `test_a_snapshot_under_changing_names_*` | No name changed. | They do, and the refusal must name the closed array. |
| A stranger's create in C | Any error passed for a refusal. | It must be `SALTPAN_PERMISSION_DENIED`. |
| The record's `late-rebuild` | A `resume` that came too early left the episode without commits. | Its author made it wait. |
| The fuzzer's `crossing-tiles` | No tile had over 4 MiB of zeros. | Every eighth transaction has a whole one. Zeros now cost a call for each block, so the old rate is out of any user's reach. |

None of the stricter tests showed a bug: the consensus pool's 133 passed, and so did 476 seeds of the simulation and those that once failed. `crossing-tiles` ran only on four cores of a machine with a load of 200. It found pauses of up to 1.9 s there, and nothing else.
The nodes were up to 1.2 s late for want of a core, so that run says nothing about its limit of 1 s.

### Looser on purpose

- With three voters down and one of them away, a pool needs `resume --lost`. So do a dead voter, a hung one and a restart. The chaos tests of five nodes or more, and the simulation's two losses, still get no command.
- In a pool of six, `hazard_2_a_power_cut_at_the_moment_of_the_acknowledgement_*` does not try `resume --lost`. All four nodes that recorded the commit are old or away, so that word would lose it.
- The record's judge allows a SIGBUS after a logged release in a full pool, as `docs/consistency.md` always has. Any write that then committed counts as its cause, so it could miss a needless release. See [tracing deaths](tracing-deaths.md).
- An unwrapped `mprotect` need not last on a view, nor on a spill by signal under `SALTPAN_SPILL=always`.
- Seeds that once failed, such as 136 of `voters_that_lag_*`, are kept. But a new pool's `resume` shifts their schedules, so they may no longer meet what they found.
- The tests of ST47, CL63 and DIR31 run only under `make test-rare`. They could not fail the suite before either.

### As strict or stricter

All the others: those of strangers, restores, delayed chunks, fill values, MPI, spills, clones, moves and upgrades, and the history checker, which allows no skew any more.
The deleted ones tested only deleted code, or states that the directory now refuses. `test_under_faults.py` is unchanged, and `test_operations.py` only settles the doubts of a rebuild.
The rehearsal of `test_one_commit.py` was wrong to leave out calls that raise, since its faults count them.
So are the later ones: `resume` and `renumber` in the tests of a node's port, the simulation's word for small pools and its count of errors by kind, the model's rule for a private umask,
and the refusal of a restore whose unsaved labels have changed.

## A drain's limit, and a rebuild test's set-up

**A model that wrote neither change checked them.**

### The simulation's drain: loosened, and put back

Seed 3,000,007 failed because a drain took over 90 s. Commit 78b30bb5 then allowed 390 s to a drain that held no committed byte and some shard of a dead node.

- **The test was not wrong.** The project lists this very wait as the open bug [ST44](bug-ST44-a-drain-waits-for-a-dead-writer.md), with an engine test that wants 90 s. The runbook describes the wait, which does not make it right.
- **The replacement was not as strict.** Any shard that a dead node had once placed opened the longer limit, even garbage. A drain that was stuck for another reason then passed if it ended within 390 s, since nothing looked at when it ended.

The limit is 90 s again. Changes that were merged meanwhile had shifted the schedules: 3,000,007 now passes, but 3,000,014 and 3,000,058 fail, which the longer limit would have hidden. So does 7,420,167.
The system was not fixed: a shorter wait brings back ST41, and moving the shards needs a new protocol.
A late drain is named ST44 (`DrainsPastTheDead`) only if it holds no committed byte but a dead node's shard, is still draining five minutes after that node died, and ends within 90 s of then. Any other is a breach of `Progress`.
That goes by state and timing, not by the leader's own reason, so it can misname a failure, but never pass one. The run goes on to its end, and any other breach is reported instead.

The test of the seeds from 3,000,000 expects exactly those two seeds and that cause. So it passes with an open bug, like the other tests of known issues, and fails when either stops showing it, as it may with any change to the schedules.
The model that gave the verdict wrote this replacement, and nobody else has checked it.

### `test_commits_that_were_refused_are_in_doubt_*`: as strict

The test waited for four killed processes to exit before it sent its changes. On a busy machine the leader had stepped down by then, so the state under test never arose: the set-up was wrong, not the pool.
Commit 04bf87ce sends the changes once all four have been sent SIGKILL, and waits for their exit afterwards, before any restart. No assertion, limit or change is different, and `kill` does what it did for other tests.
If a dying node did record a change, the test would fail, since all four must still end unknown, be refused, and then be in doubt.

The window is wider, but the test still races the leader's step-down, so enough load can fail it again. This verdict is from reading the change, not from a run under load.

## After 0.3.0

Each verdict is that of a model which did not write the change, mostly from reading it.

| Test | Why it changed | Verdict |
|---|---|---|
| `a_shard_leaves_quarantine_when_it_reads_well_again` | One case required STO3. It is now a test of its own, with the same fault and times. | As strict |
| The simulation's `check_errors` | It accepted RCD3, and must now allow that refusal. | Too wide. It was then narrowed. |
| `test_two_batches_that_wait_for_each_other_raise_deadlock` | It required JOB5. | As strict, with `a_grant_to_a_part_may_close_the_cycle` |
| `a_batch_whose_outline_is_half_made_*` | Format 9 moved the byte that it read. | Stricter |
| The model in `tests/trees/restores.py` | It predicted USR1, USR2, USR11 and BAK8. | As strict, but it mirrors the product, and so missed DAT10. It has changed again since. |
| Six job programs | They declare what a restart's check now asks. | As strict |
| Six tests that appended a copy of their dataset | They append other values, or say that the repeat is meant. | As strict |
| `test_a_set_group_id_program_*` | Its planted library links the wrappers, for ENV2. | As strict |
| The killed mount in `test_mount_failures.py` | Its reader stops at the first error. | Weaker than its first draft: reading on can give stale values, which the known issues list under FIL3. |
| `the_attributes_must_stay_until_the_commit` | It appends, since regions must not depend on every attribute (DAT2). | Narrower, and sound |
| `test_a_restart_of_every_workers_node_leaves_a_worker` | It required XR8. | As strict |
| `a_drain_waits_for_a_silent_node_only_while_writes_are_kept_for_it` | It required OPS1, so its drain is now forced. | As strict for its subject |
| `test_an_allocation_that_cannot_be_ordinary_memory_fails` | It required advice that gives wrong bytes. | As strict |
| `test_waiting_late.py` | The rank must now survive. | Stricter in that, but it no longer tries a message that arrives before the abort. |
| The directory's models of `wait_for_change` | They allowed a needless yes. | Stricter |
| `tree_model` | It lacked the rule of USR6, and failed by chance. | As strict |
| The test of TOL4 | Computing an undone write again raises, and does not write. | It asks less than the tester's, and still fails on the bug. |
| Two hooks in `test_strangers.py` | The function that they hooked is gone. | As strict |
| The test of USR8 in `shares.rs` | It expects a wait before `NoSpace` (QRM1). | As strict on the quota |
| `test_as_many_views_as_fitted_come_back` | It is expected to fail if the kernel kills a program, which is what remains of VW3. | Weaker: it would not notice more such kills. It now checks the survivors too. |
| "mapped file" in `test_variables.py` | Its file is made in `repeatable()`, or the new check of files refuses it first. | As strict |

## Changes in 0.3 that had not been checked

A model that made none of them read each, and put back what it could.

| Test | Change | Verdict |
|---|---|---|
| `tests.history.wide` | Waited until every stripe was 12+3 | **Restored.** It hid KN8. |
| `tests.history.upgrade` | Deleted | **Restored.** [Its failure was its own](unexplained-failures.md#the-record-of-an-upgrade). |
| The record's judge | Allowed 10.5 s for 10 | **Now 10 s.** |
| `prefetch_does_not_collapse_over_thirty_sweeps` | Forgave one block | **Restored.** It passed six runs of six, at a load of 70 to 280. |
| `patches_of_a_view_that_fits_*` | Three nodes, not eight, in a pool of its own | **Eight again**, with the same six runs. The pool stays its own, since other tests' memory decides what fits. |
| The one-minute wait for a node | Did not check that the version is collected | **Restored.** |
| The history checker's drains | Forced | Kept. Its programs never leave, so a plain drain rightly waits for them. |
| The retired nodes' test | Tries four seeds | As strict: every seed up to the first with lost bytes must pass. |
| Rotten copies; the tests of tiers | One sweep; they wait for the governor | As strict: the assertions are the same, and the set-up no longer races. |
| `ranks_that_end_together_share_an_extent_*` | At most two extents, not exactly two | Kept. It still demands one pack, and the second extent is a refused rank's. |
| The tree's model | Skips the top of a subtree that is unchanged below | Kept. The top is compared where it is reported as unchanged itself. |

Still loose: most fault tests run with `SALTPAN_RESTART_WAIT=0`, though the checkers do not; the five-node model check is not in CI; and the judge takes any committed write for the cause of a release.

## From `406616a7` to `da8135c3`

A model that wrote none of these changes judged them. The verdicts come from reading: neither form was run.

| Test | Was the old form wrong? | Verdict on the new one |
|---|---|---|
| `the_lead_is_not_passed_round_if_whoever_has_it_seems_slow` (CON60) | Yes: resends fell in step with the stutter, so the leader was deaf. | **Weaker alone**: its author found that it passes without the fix. The slow disk's test has the same bound, and is the fix's only guard. |
| The simulation's checker (REC27) | Yes: it accepted a dropped write. | Stricter, since that commit now fails. Its excuse is a little wide: any `BadValue` of such a batch, even if the part's end call came after the batch's. |
| The record's judge and client | Yes: they lacked two deliberate refusals. | **Wider than the product.** A part's `ValueError` is excused by any append that its batch declared for that array, even a later or refused one. A `write` past the end excuses a refusal even if it has rows and stores none. Values are judged as before, and 10 s is stricter. Its author then excluded later and refused appends, unchecked. |
| The record's gardener | Yes: it lacked a rule on restored modes. | As strict: it still predicts one mode. |
| `a_copy_whose_gaps_have_no_room_stops_the_program`, deleted | Yes: it required CL84. | **Less is covered.** The refusal is still in `mpi/shadow.rs`, and no test names it. |
| "netCDF output"; "file after many others" | Outdated by better refusals. | As strict on the job. **Less is covered**: the first no longer reaches the check of `v`, and no test names the refusal for "one of many". |
| The killed mount (FIL3) | It stopped at the first error. | Stricter, but **skipped before Linux 6.9**, where the old form ran. |
| Slurm's cluster | No. The hook is now a prolog too. | The same assertions. Only one new scenario runs without the prolog. |
| `tests.history.wide`; thirty sweeps; patches; the one-minute wait | They had been loosened. | Stricter. |
| Stand-ins' offers; a first drive; views that come back; a large reduction; `apart.c`; `threads.c`; a restored template | Some allowed a bug. | Stricter. |
| Hidden names; "output named by a listing"; the directory's lengths; the numbers of two interfaces | Their set-up was outdated. | As strict. |

## The record's excuse for appended rows, and BAK2's tests

A model that wrote neither change checked them.

| Test | Verdict | Evidence |
|---|---|---|
| The judge's `reached_for_appended_rows`, from `fcc01f67` | The old judge was wrong: it lacked RCD3's deliberate refusal. The first excuse was too wide. | It excused a part for an append that was aborted, or ended later. |
| That rule since `93340d85` | As strict as the product allows. The append must be to that array, in that batch, not known to have failed, and have begun to end before the refusal. | `test_a_part_is_turned_down_only_for_rows_that_were_staged` has eight refusals that it must object to. The earlier rule lets two of them pass. |
| `test_a_partly_written_array_comes_back_at_about_its_size`, after `b1582f96` undid the fix | Stricter than before the fix: the same bound, and three cases for one. | With `--runxfail`, all three fail on that bound, and the control passes. |
| `test_the_edges_of_a_field_come_back_to_the_bit` | It came with the fix, and lost its check of the size, which is BAK2 itself. The values are still compared to the bit. | It passes, as does the new test of DSF1. |

The same model then changed the judge's rule for rewritten datasets and the gardener's model, for [two false alarms](two-alarms-of-the-record.md). An independent tester (a model) checked those. The model is as strict as before.
The judge excused an append that another append had crossed, although appends take turns. It now allows that only amid faults.

## From `ee219fba` to `ee55ca7c`

A model that wrote none of these changes read every line that they removed from a test. It ran the tests of late appends, undone changes, restores into copies and misleading advice with the fixes, but none without.
No limit, timing, workload or seed of an existing fault test was eased.

| Test | Change | Verdict |
|---|---|---|
| `test_a_commit_that_is_on_its_way_does_not_land_once_a_cluster_has_raised` (KN5) | Its mark is gone, and it has nine cases. | Stricter: it also computes the write again. |
| The two tests of rows that landed late | They fail through a future, since `dask.compute` no longer lets the rows land. | As strict: the assertions are the same. What remains of KN5 has a test of its own. |
| `an_undone_rename_leaves_two_separate_arrays` (RBK5) | Replaced, since that undo is now refused. | As strict on the leak: the refusal must come exactly when a purge would take two arrays, and a real pool shows it. That the undo should work is now OPS23, which is expected to fail. |
| `test_a_variable_is_not_restored_under_a_copys_labels` (TOL16) | The mark moved to a new case. | Stricter |
| `test_a_file_that_the_program_has_open_is_imported_twice` (XR45) | No mark, more strings, and a subgroup | Stricter |
| The tests of APP7, APP10, DRN1, DRN2, DSF5, DSF6 and LBL2 | They lost their marks. What remains of DSF5 has a new test. | Stricter |
| The way back from an upgrade; a new leader's retirement of a node; `ONCE_FAILED`; older backups in their own pool; masked assignments | Each gained cases or an assertion. | Stricter |
| A template's backup; the raw greetings; `batch_ends.rs` | A constant's name, the protocol's number, and a helper's result | As strict |
| `test_a_rename_over_an_array_is_taken_back_as_the_runbook_says` (LDR3) | The runbook's script runs without `sh -e`, and first with a backup that fails. | Stricter. Only its earlier form was run. |
| `the_names_of_a_tree_stay_as_they_are_until_it_has_been_freed` | A `chmod` within the tree must now wait. The `chmod` that must not wait is of a sibling, and no longer of the parent. | Stricter on the leak. **Less is covered**: it no longer says whether the parent's `chmod` waits. |
| `test_the_date_of_writing_does_not_outweigh_a_count` | It expects a refusal, and succeeds only with `drop`. | As strict on the values. **It asks less**: an import that it required to work is now refused. |
| A worker whose parent has gone; the missing wrappers; `test_unfreed_groups.py`; LNC2's test | A further case; a cleaner environment; code moved to a helper or a constant | As strict |

PRG7's fix was then undone. Its four passing cases are expected failures again, and the test that a listing gives no mixed answer has lost its mark.

## A collision of Adler-32

`a_damaged_stream_with_a_checksum_never_gives_other_values` failed once in CI, on a random case. One flipped byte of a zlib stream changed three of 972 values by -2, +3 and -1, which leaves both of Adler-32's sums as they were.
Python's `zlib` gave the same values for that stream, so no decoder can tell. The test now accepts other values only from a zlib stream with a flip in its body, as an independent tester (a model) asked, and only if their Adler-32 is the original's. The pool's own stores use CRC-32C.
