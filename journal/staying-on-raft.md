# Staying on `raft` 0.7, and a replica in parts

## Whether to stay

`raft` 0.7 has had no release since 2023. No copy of the RustSec database could be had, so **`cargo audit` has not been run** on the
workspace. Reports by other users of this version name two advisories.

| Advisory | Does it reach us? |
|---|---|
| RUSTSEC-2024-0437: `protobuf` 2 overflows its stack on nested unknown fields. There will be no fix in version 2. | Protobuf is parsed in two places: Raft's messages, which come only over connections that have proved the pool's key, and voter changes from our own log. A holder of the key can already stop the pool. No user's bytes are parsed as protobuf. |
| RUSTSEC-2025-0057: `fxhash` is unmaintained. | It hashes node ids, and has no known fault. |

| Option | For | Against |
|---|---|---|
| **Stay** | It is pure, so the simulation runs it unchanged. Thousands of seeds and hours of recorded histories are evidence about this very code. | An audit will list the advisories. A bug in it would be ours to patch. |
| Its `prost-codec` feature | Messages would not go through `protobuf`'s parser. | `raft-proto` still links `protobuf` 2, so an audit says the same. |
| `openraft` | Maintained. | It owns its tasks and timers. [Returning voters](returning-voters.md) need to filter votes and reset a follower's progress. The rewrite would throw that evidence away, and users would see nothing. |

We stay. The last two were weighed on paper. Look again if a fault is found in the protocol, or if anything but a key holder's bytes is ever parsed as protobuf.

## A replica in parts

`Replica` had 25 fields and `impl` blocks in 12 files, any of which could touch any field. It now has ten parts and one `impl` block,
which only connects them. Each part's methods name the other parts that they borrow, so a signature says what a step can change.
The one import circle went through the replica's inbox, which held both calls from outside and the results of the replica's own
tasks. Those are now two channels. No behaviour was meant to change, and 200 seeds of the simulation broke no promise.

Lints now keep ambient clocks, randomness, threads and hash order out of `consensus`, `directory`, `engine` and `flash` (`clippy.toml`).
They found nothing outside the real disk's own code.
