# SEC15: one user's spliced pages left all others without shared memory

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A user spliced pages of their workspace, or of their cache, into sockets that nobody read. Once freed, those stayed charged to the node. It could not tell
who had them, so every user got `Unavailable`.

**Cause.** The kernel does not say who holds a page, and nothing in a `memfd` forbids `splice`. A whole cache could be kept at once.

**Fix.** A user can add to the unaccounted memory only what the node has just written or freed for them, so each is blamed for that much of every rise (`gateway/suspects.rs`).
Above a quarter of the node's memory, only the user with the most blame is refused. Users who are blamed alike take turns of 200 ms, until one pulls ahead.
An untrusted user's cache and workspaces together take no more than their views may map, so what they keep leaves the others room.
All are still refused above three quarters, which takes several users, or if nobody explains a quarter of it.

**Cost.** On a node with a `cgroup`, a user whose program is outside it caches at most 3/8 of a small node, or all but 16 GiB of a large one, and beyond that their oldest blocks go first.
The cache keeps one more index. A node with no `cgroup` cannot see such pages: they are the machine's memory, like a program's own.
Sweeps of 120 MiB by such a user on a node of 256 MiB took 0.6 s, against 0.05 s for an operator: a sweep that does not fit finds none of its blocks again.

**Tests.** `test_a_workspace_that_is_spliced_and_kept_does_not_stop_others`, `test_a_cache_that_is_spliced_and_kept_does_not_stop_others`,
`a_user_who_was_busy_whenever_another_kept_pages_is_served_and_then_cleared`.

The blame can still be [shifted](shifted-blame.md) (SEC36).
