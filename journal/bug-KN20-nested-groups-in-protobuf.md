# KN20: nested groups in a Raft message overflowed a voter's stack

**Found by** a developer (a model), from RUSTSEC-2024-0437.

**How it showed.** Only by reading, until the test below. It takes the pool's key to send such a message.

**Cause.** `protobuf` 2.28 skips an unknown group by recursion with no limit, and `raft` 0.7 needs that version.

**Fix.** Raft's types have no groups. `replica/parsing.rs` walks the bytes with the library's own reader, no deeper than those types nest, and refuses a group before the parser runs. All protobuf from the network or the log is parsed there.

**Tests.** The unit tests in that file. They were not run without the check.

**Cost.** One more pass over each message's tags. An audit still lists the advisory, since the version is the same.
