# SEC39: one user's flood of small reads paused others' commits

The id was given twice. [The other](bug-SEC39-outline-in-one-entry.md) has nothing to do with this.

**Found by** the fuzzer's attack `raw-small-reads`, which paused victims for 1.2 s with the disk 0.9 s late.

**Cause.** A drive bounded only its large transfers. A user's calls are bounded on their own node, but one call for 16 columns has up to 512 small reads under way. All went straight to the drive's ring,
which gives the device 256 and keeps the others in order of arrival. Another user's read waited behind them all, and a sync behind those in the device.

**A wrong guess** was that reads should be [paced](notebook-beside-a-sweep.md). The pacer spaces only large transfers, so naming a payer would have changed nothing.

| Option | Verdict |
|---|---|
| Charge such calls more of the user's `loads` | It bounds one node. Any number of nodes can read from one holder. |
| One bound on a drive's small reads | Syncs would be quick, but a victim's reads would still queue behind the flood. |
| 64 small reads for each user on each drive | It cured the pauses, but a lone user's cold column took 0.16 s where it had taken 0.13, on a virtual disk. |
| **256, and 64 for two seconds after a sync or another user's read** | Chosen. A read's request now names its caller, as the directory's do. |

The machine's own disk did not show the bug this time: the longest pauses were 0.3 to 0.5 s, at a load of 160. So the pool was put on a loop device whose reads a `blkio` cgroup caps.
`python -m hostile DIR --seed 1 --only raw-small-reads --episodes 0-1`, six nodes:

| Reads a second | Before: pauses of over 1 s; the longest seen | With 64 always: the longest pause, s | As chosen |
|---|--:|--:|--:|
| 20,000 | 5; 1.7 s | 0.23 | 0.28 |
| 10,000 | 11; 3.3 s | 0.36, 0.28 | 0.36, 0.32 |

That cap delays reads alone. A disk on which the flood delays *syncs*, as in the first sighting, was not reproduced. The flood now has a quarter as many reads in such a device.

**Tests.** `engine::a_flood_of_small_reads_waits_outside_the_drives_and_another_users_reads_pass_it`, and `security/test_hostile.py::test_nor_by_small_reads`.

**Cost.** A cold column of 16,384 rows on one node, at a load of 90 to 330: 0.195 s against 0.160 in five pairs of runs, and 0.207 against 0.215 in six more, in which the node took 9% more processor time.
So a lone reader may still lose a little. Beside any writer, also its own, it has 64 reads at once: 640,000 a second if each takes 0.1 ms. Neither was timed on a quiet machine, or on NVMe.
A victim who reads the flood's own shards can still wait for a page of checksums that the flood was first to ask for.
