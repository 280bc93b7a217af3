# K11: `NoSpace` in a pool that had the room

**Found by** the independent review of `817c83f`.

Appends and single backward sweeps were [fixed earlier](needless-refusals.md). Two cases were left.

## A batch on a tight pool

**How it showed.** The mix of requests, seed 8, on a pool that two versions would fill to 76%.

**Cause.** An array of 34 MiB took 167 MiB of flash. Small tiles and appends are three copies each, and compaction left an extent alone until half of it was dead. Once a batch is open it keeps
whatever a rewrite replaces, so nothing could be freed for its parts.

**Fix.** Once the users' flash is three quarters full, the leader looks at the arrays that are over an eighth of what is free. It has a window rewritten as one run if its tiles and short runs make it take half as much again as it
needs, or if it is fragmented. What compaction made counts only for its dead bytes, so this ends. Other compaction leaves that array alone meanwhile, since moving one tile makes such a rewrite void. And a compaction lets go of its version once it has read it: it used to wait for room that its own pin kept.
A batch asks whether its user's arrays have such a window, and opens when they have none.

**Cost.** On such a pool those bytes are written once more, and tiles become runs. A batch begins about a second later. It waits for 4 s if compaction cannot get on, as under a long reader, and for 20 s at most.
That held up every batch of that user for as long as the reader stayed, whatever it wrote. So after two such waits in a row, their batches on that node do not wait for a minute.
Windows with holes, and arrays in a snapshot, are left as they are. The leader's search takes at most a tenth of its time. There is one new question in the protocol, and nothing new is saved.

## Backward sweeps of several ranges or ranks

**How it showed.** Four ranges of 10,240 rows, each written backwards, were refused at the end call.

**Cause.** Each range could leave as many runs out of order as two thirds of a user's share would hold, whatever the others did and however full the directory was.

**Fix.** The answer to a heartbeat says how much the directory has left until it is half full, for each node. That is divided among the node's open writers and their ranges. Any range may leave 256 runs.

**Cost.** A backward sweep is read back and written twice sooner than before: on three nodes of 64 MiB from 7,000 rows on, not 21,000. To decode and compress a row of 1 MiB again took its node 5 ms of processor
time, where its first write took 0.3. So whole compressed frames now move as they are, in 0.9 ms. Such a sweep of 40 GiB of ones takes its node about 30 s, where it took 116 s before this fix.

## Tests

`test_the_mix_of_requests_with_its_first_numbers`, `test_a_long_reader_on_tight_flash_does_not_hold_up_every_batch`, `test_backward_sweeps_of_several_ranges_commit`, `test_compressed_rows_that_are_put_in_order_keep_their_values` and `small_copies_are_rewritten_once_and_only_when_flash_is_short`.
`test_any_mix_of_slabs_tiles_steps_appends_and_batches` has its first numbers again.
