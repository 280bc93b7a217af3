# DIR1: deleting, purging or closing a snapshot killed a reader that had just begun on it

**Found by** the independent review of `817c83f`.

**How it showed.** A snapshot went within one heartbeat of a begin on it. The reader stalled for 30 s, and died of SIGBUS.

**Cause.** A low watermark does not cover an old version. So the leader knew of the pin only from the node's next heartbeat, and collected by the reports from before.

**Fix.** A begin on an old version takes its pin, has a heartbeat sent at once, and waits for the answer. It then logs a `Barrier`, behind any collection that the leader
had proposed by then, and only then asks whether the version is there (`engine/transaction/old_version.rs`). So it raises `Unavailable`, or its view stays readable.
The directory also keeps what a deleted or purged snapshot held until every node has reported since, as it does for batches.
A report from before the pin could still reach a later leader: [DIR19](bug-DIR19-a-late-heartbeat.md).

**Cost.** Such a begin takes a heartbeat and a log entry more. The heartbeat may wait 0.4 ms for each node of the pool, or 0.2 s on 512. The pin then lingers for 0.5 s,
in which begins on the same arrays and version on that node do not wait. A snapshot's flash is freed a round of heartbeats later. None of this was measured.
The log has a new command, and the directory's snapshot a new field.

**Tests.** `test_an_open_view_stays_readable_when_its_snapshot_goes`, `directory::a_deleted_snapshot_is_kept_until_every_node_has_reported_since`.
