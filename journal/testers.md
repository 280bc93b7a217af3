# What each set of testers found

Each tester is a model that wrote none of the code. A find repeats on the real programs, and has a control that passes.

| Commit | Part | Minutes | Ids | Loss | Wrong | Security | Crash or hang | Other | Caused by a fix | Siblings of fixed bugs |
|---|---|---|---|---|---|---|---|---|---|---|
| `bfc7fe74` | The core, by a recorded check | 55 | CHK | 0 | 1 | 0 | 1 | 2 | | 0 |
| `bfc7fe74` | C, Fortran, MPI, and connectors under cuts | 40 | CNX | 1 | 6 | 0 | 7 | 2 | | 2 |
| `bfc7fe74` | The operator's tools | 45 | ADM | 3 | 7 | 2 | 0 | 4 | | 2 |
| `1571f8b6` | Format 9, drives, batches and doubts | 30 | COR | 0 | 1 | 0 | 1 | 2 | 3 | 1 |
| `5c21e429` | Imports, small views and `read` | 15 | IMP | 2 | 5 | 0 | 0 | 2 | 5 | 4 |
| `1c72cde0` | Restarts of jobs | 20 | RUN | 0 | 4 | 0 | 0 | 4 | 5 | 3 |
| `1c72cde0` | Labels and rights | 20 | DAT | 1 | 2 | 3 | 0 | 4 | 6 | 4 |
| After `f7185a01` | The mount and pins | 25 | MNT | 0 | 2 | 0 | 0 | 4 | 4 | 2 |
| `d461648c` | The core, by a recorded check | 60 | REC24 on | 1 | 4 | 0 | 0 | 1 | 2 | 5 |
| `d461648c` | Python, xarray, imports and exports | 47 | PYX | 0 | 13 | 0 | 1 | 5 | 4 | 13 |
| `d461648c` | Backups, restores, rights and upgrades | 52 | TOL | 4 | 3 | 5 | 0 | 5 | 2 | 13 |
| `c0e21580` | The fixes of drains, quotas and waits | 30 | QRM | 0 | 0 | 0 | 0 | 3 | 2 | 1 |
| `c0e21580` | The fixes of jobs and programs | 25 | LNC | 1 | 4 | 0 | 1 | 5 | 5 | 6 |
| `c0e21580` | The fixes of datasets, imports and rights | 27 | LBL | 1 | 4 | 1 | 0 | 5 | 6 | 5 |
| `406616a7` | The core, by a recorded check | 63 | HIS | 0 | 0 | 0 | 0 | 2 | Not counted | Not counted |
| `406616a7` | Clients, jobs, Dask and the mount | 67 | APP | 0 | 4 | 0 | 4 | 3 | Not counted | Not counted |
| `406616a7` | The runbook's procedures | 62 | RBK | 4 | 0 | 0 | 7 | 1 | Not counted | Not counted |
| `bb549999` | The fixes of imports, the mount and backups | 30 | DSF | 2 | 0 | 0 | 0 | 4 | 5 | 1 |
| `351ab64f` | The fixes of the core and of drains | 16 | DRN | 0 | 0 | 0 | 1 | 1 | 1 | 1 |
| Before `351ab64f` | The fixes of jobs and programs | 20 | PRG | 3 | 5 | 0 | 1 | 3 | 4 | 6 |
| `ee219fba` | The core, by a recorded check | 54 | LOG | 0 | 0 | 0 | 3 | 1 | 0 | 4 |
| `ee219fba` | Python, C, Fortran, MPI, imports and the mount | 58 | USE | 1 | 6 | 0 | 0 | 1 | 0 | 4 |
| `ee219fba` | Upgrades, backups, rights and drives | 58 | OPR | 1 | 1 | 4 | 0 | 2 | 3 | 4 |
| `2b96f362` | The fixes of jobs | 29 | RST | 2 | 3 | 0 | 0 | 4 | 6 | 3 |
| `2b96f362` and after | The fixes of imports, Dask and the Python API | 24 | ARR | 2 | 5 | 0 | 1 | 2 | 6 | 3 |
| `2b96f362` | The fixes of the core and the operator's tools | 28 | LDR | 1 | 0 | 1 | 1 | 1 | 3 | 1 |
| `5aa079ec` | The last fixes of imports | 13 | END | 2 | 4 | 0 | 0 | 0 | 3 | 4 |
| `5aa079ec` | The last recorded check | 20 | FIN | 0 | 0 | 0 | 0 | 1 | 0 | 0 |
| `32c8f7d4` | The rules for imports and Dask, and `diff` | 12 | DAT20 on | 5 | 6 | 0 | 1 | 2 | Not counted | Not counted |
| `32c8f7d4` | The rules for jobs and the mount | 12 | RUN20 on | 5 | 8 | 0 | 0 | 2 | Not counted | Not counted |
| `e4d9e49f` | The rule for rights | 8 | RGT | 0 | 0 | 5 | 0 | 3 | Not counted | Not counted |
| `e4d9e49f` | Format 10, forced recovery, and a recorded check | 18 | FMT | 0 | 4 | 0 | 0 | 1 | Not counted | Not counted |
| `9c498749` | The undoing of a step's files | 5 | UND | 4 | 2 | 1 | 0 | 5 | 12 | Not counted |
| `2dc5c7b3` | Unsaved steps, `--mpi`, and a job's files | 13 | UNS, FLS | 0 | 3 | 0 | 0 | 6 | Not counted | Not counted |
| `2dc5c7b3` | Files in place | 8 | ARC | 0 | 1 | 0 | 0 | 4 | Not counted | Not counted |
| `d58db53a` | The core, by a recorded check | 20 | None | 0 | 0 | 0 | 0 | 2 | Not counted | Not counted |
| `cc5883bc`, `01c7d227` | The core and the new features, by a recorded check | 30 | RCK | 0 | 0 | 0 | 0 | 8 | Not counted | Not counted |
| `cc5883bc` | Archiving, files in place and S3 | 15 | ARK | 5 | 1 | 0 | 0 | 1 | Not counted | Not counted |
| `cc5883bc` | Clones, the log, schedules and quotas | 15 | SHA | 2 | 2 | 0 | 0 | 5 | Not counted | 1 |
| `cc5883bc` | Serving, login machines, and values through xarray | 20 | SRV | 0 | 2 | 1 | 1 | 2 | Not counted | Not counted |
| `994d467d` | Archives, clones, serving and unsaved steps, together | 20 | FEA | 4 | 2 | 1 | 0 | 1 | Not counted | 7 |
| `994d467d` on | The release: old pools and programs, packages, cgroup v2, rolling upgrades | 80 | RLS | 0 | 1 | 0 | 0 | 6 | Not counted | Not counted |
| `c631e672` | The short manual, as a newcomer | 15 | NEW | 0 | 0 | 0 | 0 | 5 | 0 | 0 |
| `994d467d`, `7ad4fbd2` | All features, by a recorded check | 60 | RCK | 0 | 0 | 0 | 0 | 1 | 0 | 1 |
| `d637c9ef` | Serving, exports, and programs across restarts | 12 | SVT | 1 | 1 | 2 | 0 | 4 | Not counted | 7 |
| `d637c9ef` | Archives through forced recoveries | 14 | AVT | 2 | 1 | 0 | 0 | 6 | 4 | 3 |
| `f6293204` | The last fixes, and the release check | 35 | FNL | 0 | 1 | 0 | 0 | 7 | 2 | 2 |
| `69f5570e` | The core, by a recorded check | About 60 | RCR | 0 | 0 | 0 | 1 | 1 | 0 | Not counted |
| `69f5570e` | Clients and connectors | About 60 | CNN | 1 | 1 | 0 | 2 | 0 | 0 | Not counted |
| `69f5570e` | The operator's tools | About 60 | OTL | 1 | 6 | 3 | 0 | 4 | 0 | Not counted |
| `96a4f172` | The fixes of the core and of memory, and a roll from 0.4 | 30 | BRK | 1 | 0 | 0 | 3 | 1 | 3 | Not counted |
| `96a4f172` | The fixes of keys, unsaved steps and restarts | 28 | TRY | 1 | 9 | 0 | 0 | 6 | 11 | Not counted |
| `74dfd99a` | The fixes of files, restores and keys | 25 | FLT | 3 | 5 | 0 | 1 | 3 | 7 | Not counted |
| `74dfd99a` | The fixes of votes, holds and schedules | 28 | VOT | 4 | 0 | 0 | 0 | 3 | 2 | Not counted |
| `74dfd99a` | The fixes of rights, and of jobs' files | 24 | PRV | 1 | 5 | 2 | 0 | 5 | 8 | Not counted |

The first recorded check had seven seeds, 5 to 16 nodes, several users, 134 faults and 21,000 commits. It lost no confirmed commit, and showed only CHK4.
It covered transactions, views, snapshots, recovery and quotas, and did not reach jobs, MPI, the connectors, imports, the mount or upgrades.

The second had 13 runs, three users and 187 faults, among them dead and full drives, power cuts and an upgrade from a crashed `bfc7fe74`. It reached jobs, datasets, imports, the mount and backups,
and showed only CHK4. Its tester's six finds came from reading. Two runs of 80 s at `a3814949`, by a developer and with new seeds, showed nothing.

The third had twelve seeds, three users, 290 faults and about 30,000 confirmed calls, from C, Fortran, Python, MPICH, Open MPI and Dask. It lost nothing, and gave no wrong answer.
It did not reach spills, quotas, disk errors, rebuilds, imports, mounts or upgrades. Its one violation, in seed 9111, was [LOG1](bug-LOG1-three-holders-away-for-seconds.md).

The fourth had 28 runs, about 1,185 faults and 66,000 confirmed calls. It reached spills, quotas, disk errors, power cuts of ext4, rebuilds, imports, mounts and an upgrade from format 8. It lost nothing, and gave no wrong value.
It did not reach memory caps, `doubts undo`, rebuilds that lose commits, or silences of over five minutes.

The last, at `5aa079ec`, had 15 runs with new seeds and 1,278 faults, among them three upgrades each from `1b35f8d7`, `bfc7fe74` and `406616a7`. It lost nothing, and gave no wrong value.
Four runs failed. One showed FIN3. In two, the tester's checker objected to `RangeLost` while all nodes were stopping. In the fourth, `tests.history.upgrade` demanded that a view of `1b35f8d7` outlive its node,
which that release never promised; that checker is unchanged, and can fail so again. The undoing of PRG7's fix and the fix of REC32 came after this check.

At `c0e21580`, a tester's timeout cut a run of the project's history checker short of its audit. That record showed violations, as [any record without its audit does](unexplained-failures.md#the-record-of-an-upgrade), and was deleted. The whole run with that seed passed.

Two runs at `e4d9e49f`, under a load of about 200, lost nothing and gave no wrong value, but neither passed. `tests.record` with seed 771301 had three stalls of 10 to 12 s with no fault active.
`tests.history` with seed 771302 had stalls of 13.5 s with three of six nodes' voters down, which that checker counts as tolerable; it is unchanged.

After the fixes of those testers' finds, but for UND's, four runs had no lost data or wrong value: `tests.record` with seeds 880417 and 771301 (34,000 confirmed calls), `tests.history` with 880418 (16,868 commits), and `tests.record.jobs` with 880419.
Seed 771301 had no stall this time, at a load of 55 to 120, but showed REC40. They did not reach power loss, memory caps or upgrades.

At `5b04f6ef` the full campaign was right to the bit: plain (47.9 s), with `--team --kill-two` (59.3 s) and with `--drain-one` (55.8 s), one run each.

At `d58db53a`, after the changes to commits, repair, the directory and the pager, a tester made 15 runs at a load of about 200. They lost no commit and gave no wrong byte, and no end call took over 10 s.
Three were the project's recorders, with seeds 910271 to 910273. The tester's own covered 64 ranks on tiles with halos, long writes on 17 nodes, paused readers, sweeps beyond memory, and nearly full flash.
Two documents promised too much, and were corrected: a holder that has just fallen silent still counts towards a commit, and a doomed load waits 90 s after its node's crash.
They did not reach an unprivileged user, power cuts or memory caps. Later changes to habits, to turns near full flash and to jobs' files came after this check. No tester has tried the fixes of the UNS, FLS and ARC finds.

At `cc5883bc` and `01c7d227`, with clones, archives, serving and the log, a tester made [22 recorded runs](../bench/results/record-check-0.4.md) at a load of 120 to 210. None lost a byte or gave a wrong value, and two raised alarms.
One was RCK6. In the other (RCK7, history seed 77307) a node got no lock for 10.03 s, against the limit of 10. Its small commits seem to have queued behind its own commit of thousands of extents. The machine's load is the likely cause, but that is not shown.
That tester also found three tests that had become weaker, which are mended. One mutation of the record, an end call of 11 s, is missed if its node happens to be paused (RCK8).
While the fuzzer's new attack `raw-small-reads` was in the deck of CI's seed, it paused victims for 1.2 s, with the disk 0.9 s late. That is SEC39. Reads name no payer, so drives do not pace them; that this is the cause is a guess.

Those features' fixes did not converge before 0.4: the testers of the first fixes made 8 finds, and the testers of those fixes 17, of which three lost data. Most needed two rare things at once.
The last tester found no loss in the fixes of those, and one sibling, in `diff`, whose fix of two lines came after the release check.
The index of promises lacks three of the manual's, which have tests: the guard of `export --overwrite`, copies between saves, and moved private arrays.
Three of the newcomer's finds are open, and are only words: `status` says "give them a moment" of nodes that wait for a rebuild, and counts the arrays of jobs that `ls` hides; and `saltpan job` lists Python's commands without their verbs.

No tester has tried the fixes of DAT21 to DAT34, RUN20 to RUN23, RUN28, RUN32, RUN34, or of the RGT, FMT and UND finds.

No tester has tried the fixes of the QRM, LNC and LBL finds, nor those of MNT4 to MNT6, ADM4, TOL7, TOL17, REC25, REC29, USR12, CNX2, CNX3, CNX14, LED6, JOB7, JOB9 and REV4.
Those of REC26, REC28, KN6, KN10, KN12, TOL3, TOL4, ADM16, OPS3, OPS6, OPS9, COR3, REV5, STR4, DIR60, BAK7 and KN4 were only read.
Nor has any tried those of RBK3, RBK9, APP11, KN21, CON60, COR20, FIL8, XR43, JOB50, RBK7, LOG3, LDR4, RST5 or REC32.

At `69f5570e` a tester made six records, with about 195 faults and 16,889 commits, and checked about 55 of the 151 promises. None lost a byte or gave a wrong value.
Nor did three rolls from 0.4 at `96a4f172`, under load and faults, or 32 commits beside a lost holder at `74dfd99a`. No tester has tried the fixes of BRK4, of TRY10 to TRY12 and TRY16, or of the FLT and PRV finds.

## Leads that nobody has followed

Each was seen once, or comes from reading.

- A test of restarts with netCDF and Zarr handles once died in `malloc_consolidate`, and a fuzzer of spilled memory once got SIGSEGV. Neither repeated.
- A leader that is half broken stalled commits for 11 to 30 s.
- With a leader of 0.4, `stage --keep` skips K110's check in silence. Each roll logs that "the handover is damaged".
- A dataset that is restored before finalize refuses a stored key until then, and stores its rows again afterwards. Replacing a dataset's only variable forgets its keys.
- On 64 MiB, four users' `vindex` starved each other at the heap's gate: 210 of 213 calls were refused.
- An idle dataset on a named snapshot holds up `drain`, and a colleague's idle server makes unrelated purges incomplete.
- An operator's restore of a user's snapshot of `/` rolls others back. A stranger can take the name of a schedule's next snapshot.
- Pools that 0.4 converted keep K130b, which has no fixture and so no expected failure.
- An attribute such as `compress="gzip"` makes an array count as a label in a restore. Plain HDF5 datasets that are shorter than their unlimited scale are padded with netCDF's fill value, unmasked.
- A view's version was once gone after a reboot (`tests.record`, seed 7131), and a served one after outages of 7 s. [SRV6](bug-SRV6-versions-given-up-under-a-claim.md) has ways to that, now closed; neither run was kept, so they may have had another.
- Two seeds of the simulation broke Progress at `cdbad39f`, and have not been read. In 20943346 a healthy node could not commit for 10.9 s. In 8943436 a begin found no leader for 8 s. `saltpan-sim SEED 1` replays each. Neither has an expected failure yet.
- Once, after every disk had been put back from an image, `status` did not name two stores that the pool kept (FNL3). Their writers' incarnation was above the node's, so they probably count as still needed.
- The flash store's test of power cuts is too small to reach the early reuse of freed slots, which needs 128 MiB on a drive (FNL4). A tester's script held from outside.
- `status` blamed "another key" in 4 of about 800 reports, probably as a frozen node was killed.
- A threaded C program that forks was once killed for memory, on a node of 256 MiB under faults.
- After faults, users were charged up to 11.5 MiB of dead bytes on a quota of 48 MiB. Which old version kept them was not found.
