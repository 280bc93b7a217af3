# Glossary

Older entries keep the words of their day.

| Then | Now |
|---|---|
| yardsticks | baselines |
| seats; seating, reseat | voter set; reconfiguration |
| image; marks; reach | Raft snapshot; hard state; match indexes |
| witness; alert | commit watermark, or the non-voter that keeps one; watermark flush |
| census; its floor | recovery poll; `min_last` |
| scout; fitness; errand | leader discovery; slow-leader detection; background task |
| knowledge; holding; whole (of a log) | pool view; log state; intact |
| rival; detour | duplicate; relay route |
| local copy, home | shard cache |
| stranger (of a connection) | unauthenticated peer |
| mend; patience; figure | repair; timeout; metric |
| course; landmark | reuse predictor; reference block |
| track; shelves | scan; eviction queues |
| loose, guest, spent (in the cache) | random, remote, cold |
| purpose; claim; worth (in the cache) | access; priority; eviction cost |
| lend, loan (to a program); lender (to peers) | map, pin; remote cache server |
| spoil (a transaction); figure | poison; metric |
| intake; pace; turns (in the gateway) | receiver; rate limiter; write order |
| life | incarnation |
| heap share; ledger, tidy (in the client) | heap claim; slot account, release unused |
| keeper; `Budget` (in saltpan-memory) | memory governor; `CacheSizer` |
| frame (of the cache) | cache slot |
| a benchmark's meeting, head, announce, snapshot; twin (of a pool) | barrier, root, broadcast, sample of metrics; copy |
| steward; its chores, jobs | scheduler; dispatcher, assignments |
| lease, tenure, standing (of a node) | node report, node record, liveness |
| fate; ledger (in the directory) | transaction state; outcome log |
| budget; window; keepers (in the directory) | step budget; fragmentation; pinners |
| frame (of the log); chance | log record; seeded generator |
| claim (of an import) | lockfile |
| filling | extent buffer |
| chore; upkeep | (maintenance) task; maintenance |
| draft, fresh, filling | write set, open extent, extent buffer |
| floor, footing; unjudged | low watermark, begin state; garbage candidates |
| `Budget` (in the engine) | `ByteSemaphore` |
| streams, walks, crowds; tripwire | one stream with a nest of strides; the first fault in a window that was read ahead |
| frames, pieces, window (in the pager) | batches; `PagedView`. A *window* is now one step of read-ahead |
| turns, seats (in the pager) | load control |
| `Patience`, `Parental`, `Backdrop`, `Ledger`, `Withheld` (in the client) | `WaitLimit`, `ProcessOwned`, `InitialBytes`, `SlotAccount`, `ForkState` |
| `Borrow`, `Lent`, `GiveBack` (between a program and its node) | `Pin`, `Pinned`, `Unpin` |
