# The network: Noise over TCP, a connection for each lane, and silence counted in ticks

**Problem.** Nodes must prove the pool's key before anything else is parsed; the same sockets carry
Raft's heartbeats and a barrier's bulk; a node may have 256 MiB and hundreds of peers; and a call
must wait for a busy peer but not for a frozen one.

## Noise NNpsk0, from `snow`

A pool has one shared secret and no names to certify, which is exactly what a pre-shared-key
handshake proves. TLS with `rustls` would have needed certificates made from that secret, and
would parse X.509 from strangers. QUIC has streams for the lanes, but does its packet work in user
space. Neither was built.

NNpsk0's first message can be replayed, so the listener believes nothing until a third message,
sealed with keys that depend on its own fresh one. All three have a fixed size (48, 48 and 34
bytes), and after them even the lengths are inside sealed records: no byte from a stranger is ever
interpreted. The protocol's version is in the prologue. The price is that a wrong version and a
wrong key look the same, so the error names both.

Unproven connections get 3 s and 1,024 places. When those are full the **oldest** goes. Turning the
newest away would let 1,024 idle sockets keep every member out.

## The cipher

One connection on loopback with one thread at each end, three runs of each, alternating, on a
32-core AMD EPYC that was busy with other builds (load 7 to 9), so the figures are noisy.
Raw output: `bench/results/net-ciphers.txt`.

| Body | AES-256-GCM (`ring`) | ChaCha20-Poly1305 (`ring`) |
|---|---|---|
| 64 KiB, 16 at once | 1.29–1.96 GB/s | 0.80–1.07 GB/s |
| 1 MiB, 4 at once | **2.20–2.61 GB/s** | 1.00–1.14 GB/s |
| 4 MiB, 2 at once | 1.65–2.45 GB/s | 1.04–1.18 GB/s |
| none, one at a time | 8,900–9,600 calls/s | 8,500–10,800 calls/s |

AES it is. Connections run side by side on the data threads, so a node has this for each thread.
The variant is one word in `handshake.rs`, so it has no commit of its own.

## Copies and memory

Besides the kernel's, a body is copied once at each end, in pieces of 120 KiB that stay in the
processor's cache: `snow` seals into a staging buffer, and opens from one straight into the
page-aligned buffer that flash will write. Taking the raw keys out of `snow` and opening in place
would save the second copy, but then nonces would be ours to get wrong; it was not built.

A staging buffer at each end of each connection would cost a node with 64 peers
64 × 4 lanes × 2 directions × 240 KiB = 120 MiB. So staging is borrowed for one frame and given back,
and an idle connection keeps 2 KiB of read-ahead. Connections that are unused for 20 s are closed,
always by the dialler, so a close never races with a request.

## Busy or dead

Pings go over the control lane and are answered by a thread that does no bulk work, and only while
something is owed: an idle pool sends none. A peer is given up on after 20 ticks of 100 ms in which
nothing at all came from it. Ticks are counted, not read off a clock. With a clock, a node that
wakes from SIGSTOP finds every deadline passed and fails every call to healthy peers
(`a_pause_of_the_caller_is_not_blamed_on_the_peer`).

Giving up closes **all** connections to that peer: after a partition TCP's own retransmission may
have backed off for longer than the cut lasted. Until a probe is answered, calls fail at once, so a
sweep over a thousand blocks on a frozen node pays the two seconds once.

Two holes in "ping the control lane, trust the rest" were closed on paper. A peer that is restarted
answers pings while a call waits on a connection to its predecessor, so a broken control connection
closes the others. And a ping can queue behind a 64 MiB snapshot, so a receiver answers progress on
a long frame with pongs of its own.
