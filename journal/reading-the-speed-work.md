# A second reading of the change that followed `817c83f`

Someone who had written none of it read its changes to the engine, consensus, the directory, the gateway, the client, the pager, the node and NumPy's hooks, for lost data, wrong answers and hangs.
**It found none, and nothing was taken out.** Three loads were compared with NumPy, once each, and every byte was right:

- six threads of fancy indices, `np.add.at` and strided stores on an update beyond memory, under both fault mechanisms;
- a transaction that overwrote itself 1,200 times, as runs and as a tile, while a holder was killed, which exercises [open compaction](open-compaction.md);
- six readers at different versions beside 647 crossing writes, on a map of 36,000 entries, which exercises [slices](map-slices.md).

The changes to consensus and the allocator were only read. The tests' changes have [an entry of their own](loosened-tests.md).

## What that change left open

| It said | Now |
|---|---|
| A restore leaves newer variables on the old coordinates | [DS31](bug-DS31-restore-relabels.md) |
| Spliced answers get a capped node killed | SEC14 |
| Spliced shared memory leaves all other users of the node without any | SEC15 |
| Many mappings of a cache stall others | SEC16. With 600,000, a read of 0.3 s took 32 s, and the node lost its lease twice. |
| Before Linux 6.16, a pipe that never closes stops new connections | SEC17 |
| With no timer, input is not discarded | [SEC18](bug-SEC18-no-timer-no-work.md) |
| Intact bytes among very many lost pieces raise `Unavailable` | DIR11 |
| A stranger's attributes and locks; a vast array in a backup; dead bytes; a slow disk's room; `purge` and replaced arrays | Already listed: SEC6, SEC10, SEC12, SEC7, K9, SEC3 |
| Stalls of 3 to 9 s; long tails; slow loops and slow repair; a commit of tiny shards that was refused for time on busy machines | Speed. Not reproduced. |
| A delayed append or write that raises needlessly; a killed export's hidden folder | A clear error, and litter. No promise is broken. |
| One violation of *Visible* by 1 ms beyond the allowed skew | Still unexplained. It needs several machines, with their clocks measured. |
| The history checker excuses only a node's last eight views | It gives false alarms, and hides nothing. Left as it is. |
