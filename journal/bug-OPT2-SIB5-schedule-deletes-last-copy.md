# OPT2-SIB5: a schedule deleted the last snapshot that could be read

**Found by** an independent tester (a model).

**How it shows.** An array's newest version is lost with three holders (OPT2), or with a chunk of its store (SIB5). The schedule goes on taking snapshots of that, and after `--keep` periods none reads.

**Cause.** The oldest snapshot was deleted whatever the newer ones held.

**Fix.** For each array that has lost bytes in the newest snapshot, the latest snapshot in which its name has lost the fewest is neither deleted nor counted. It goes once it has a successor that is as sound.
Losses are counted as `status` counts them, [damaged stores](bug-OPT8-damaged-store-not-counted.md) included. It is behind `Gate::SoundSchedules`.

| Option | Verdict |
|---|---|
| Take no snapshot while anything is lost | One lost array would leave all others under the prefix without new snapshots. |
| Delete none while anything is lost | They pile up for as long as nobody looks, each with its flash. |
| **Keep the one that matters** | Chosen. |

**Cost.** At most one more snapshot for each damaged array. A loss counts only once the pool knows of it: within a lease for a holder, and after a read for a store.

**Tests.** In the directory, `schedules::opt2_*`; `archives/test_damaged_stores.py`.
