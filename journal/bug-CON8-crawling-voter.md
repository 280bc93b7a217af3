# CON8: a crawling voter took the leader over its memory

**Found by** the independent review of `817c83f`.

**How it showed.** With one voter on a slow disk and stalling, beside programs that read, the leader went from 30 MiB to over 256.

**Cause.** At each answer to a heartbeat, Raft sends another 256 KiB to a replica that has not answered the last. Every round of reads is a heartbeat, so a
voter that woke answered thousands at once. The connection's queue was bounded in frames, not in bytes.

**Fix.** Such a replica is sent more at most every 100 ms (`replica/transport.rs`). Its other answers still confirm the lead. And a connection drops notices
while 16 MiB of them wait (`net/link.rs`), which Raft takes as lost messages.

**Tests.** `test_a_voter_that_crawls_does_not_take_the_leader_over_its_memory`; `only_so_many_bytes_of_notices_wait_for_a_link`.

**Cost.** A lost probe is repeated after up to 100 ms on a busy leader, as it always was on an idle one.
