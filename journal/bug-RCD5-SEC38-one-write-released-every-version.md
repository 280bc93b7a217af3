# RCD5 and the rest of SEC38: one write released all that a paused node kept

**Found by** an independent tester (a model) for RCD5, and by the developers for [SEC38](bug-SEC38-a-quota-released-anothers-bytes.md).

**How it showed.** A writer needed the flash that its own array's old versions took. Every user's views on the paused node died, of any array. A user could cause the same in a pool with room,
if their own uncommitted shards from that node filled their quota.

**Cause.** The leader had one release, of all versions. And holders counted a silent node's shards against their user's quota.

**Fix.**

- The leader releases arrays, the largest first (`ReleaseArrays`). For a user's share it takes as many as end the shortage, and at least half of what is kept: with less, a tester (a model) saw 84 small writes take 18 s in place of 4. A write that lacks flash rarely knows its need, so it gets at least half of what is kept, and more after 1.5 s if it still waits.
- A silent node's shards count against no quota, so a quota causes no release.

**What is left.** A write that needs the room still gets it, whoever was reading. If flash is short, the node's uncommitted shards all go with the first arrays, since the directory knows neither their sizes nor their users.
Their transactions have been refused by then, but a program that touches those bytes dies.

**Tests.** `limits/test_releases.py`; `transactions/test_needless_refusals.py::rewrites_that_fit_do_not_cost_a_paused_node_its_versions`; `directory::lapses`.

**Cost.** A write that needs many arrays' flash waits 1.5 s for each half, and gives up after 6 s. While a node is silent, a user may have twice as much uncommitted on each holder.
