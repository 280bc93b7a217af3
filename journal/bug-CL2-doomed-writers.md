# CL2: a writer that could not commit died of SIGBUS

**Found by** the independent review of `817c83f`.

**How it showed.** A view beyond memory met full flash, its user's share, or a pool with too few nodes. When the program came back to its own stores, as in `y *= 2`, it was
killed, and `except NoSpace` never ran. [ST4](bug-ST4-extent-without-a-place.md) is the node's half of this, and [K4](bug-K4-pause-kills-programs.md) the case of a paused node.

**Cause.** The node dropped an extent that it could not place, and the pager dropped the blocks that the node then turned down.

**Fix.** The transaction is *doomed*, its program prints why, and its bytes are kept until the end call raises the error. They go to the first place that has room:

1. The node's own flash, as temporaries (`engine/transaction/open_extent.rs`). Stores are answered `Doomed`, which a copy call raises at once.
2. A nameless file of the program's, in `TMPDIR` or else `/var/tmp` (`client/pager/overflow.rs`). The pager lays it over what it loads. A folder in memory is not used, and 1 GiB of the disk is left free.

Extents that the node had taken when its flash ran out are *stranded* in its memory, and the pager takes them back with `Salvage`. The node sends `Stranded` to
start that, since a rank that waits at a barrier makes no store that could fail. Once a store has failed all later ones do, so
the file never has older bytes than the node.

A doomed transaction's locks are freed at once (`gateway/session/writing.rs`). Its extents that are on their way are given up; any of their shards that have landed go when it is dropped.

**Why nothing else is possible when that disk is full too.** A load can return the stored bytes, return others, wait, or raise a signal. Bytes that do not compress need as much room as
they have, and memory, flash and the local disk are all that the program can reach. Other bytes would be a wrong answer, which the program may print or send before its end call.
Waiting, for room that the transaction itself may hold, is a hang with locks held; the node has already waited 6 s. That leaves SIGBUS, with the reason printed.

**Cost.** A doomed program runs on to its end call, without its locks, at the speed of that disk. Its data lies there unencrypted, readable by its user only. Stranded extents take
memory of the node. The local protocol is now 4.

**What is left.** [CL32](bug-CL32-stopped-doomed-writers.md) has the bound on stranded extents. A forked child does not inherit a view that has a file ([CL29](bug-CL29-fork-of-salvaged-bytes.md)).

**Tests.** `test_a_writer_that_runs_out_of_room_gets_no_space`, `test_doomed_writers_read_back_what_they_stored`, `client::writes_that_the_node_would_not_take_can_be_read_back`,
`test_ranks_that_wait_at_a_barrier_keep_what_no_flash_has_taken`,
`engine::a_writer_that_is_doomed_while_it_places_keeps_its_bytes_and_leaves_none`, `gateway::a_doomed_writer_frees_its_locks_before_its_end_call`.
`client::scattered_writes_that_could_not_be_kept_are_not_read_back_as_old_bytes` now denies its program the file.

**Also.** A commit that had waited in vain for a collection to free its owner's quota raised the `NoSpace` of the directory's memory, whose remedy is another. The directory now answers
`AwaitsCollection` with the real refusal (`an_append_waits_for_the_collection_of_an_old_version_that_strands_dead_bytes`).
