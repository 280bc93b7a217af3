# RKD3: a batch was confirmed 20 s after a holder died

**Found by** an independent tester (a model).

**How it shows.** A part stages 48 MiB, a node is lost, and 20 s later the batch commits with all of it under-protected. Two more losses destroy 14 MiB. A plain transaction survives the same.

**Cause.** Publishing asked only whether staged bytes were lost, and repair gave their holder the usual ten minutes. A dataset had the same gap between the writes to its hidden arrays and the move that publishes them.

**Fix.** Whatever publishes staged or hidden bytes first asks the directory for their holders, calls those, and waits until the ones that answer protect every extent. Repair gives such extents no grace, and takes them first.
See [live holders](live-holders.md). The question and the call through another node are behind `Gate::HoldersQuery`.

**Cost.** One question to the leader, and one round trip to the holders, for each batch and each dataset. After a silent loss the end call waits for the lease to end, up to four seconds, and then for the repair.
A batch is refused if that takes over 10 s. A reboot under an open batch now rebuilds the staged shards of that node, even during a hold, as it always did those of an open transaction.

**Tests.** In the engine, `lost_holders::rkd3_*`, `a_hidden_array_that_has_lost_a_holder_*` and the two `a_batch_*`.
