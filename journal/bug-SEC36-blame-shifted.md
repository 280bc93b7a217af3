# SEC36: a user who kept pages got a busy one refused in their place

**How it showed.** One user kept spliced pages while another was busy, so [both were blamed alike](bug-SEC15-spliced-pages.md). The first then left answers unread. The busy user alone was blamed
for that rise, and got `Unavailable`.

**Cause.** Only shared memory counted as a user's exposure, but the node is also charged for their sockets.

**Fix.** Answers that are being written, and new connections, count too (`session/state.rs`). The guilty user is blamed for every rise that they cause, and so nobody gets ahead of them.

**Cost.** Three atomic additions for each write to a socket. Users who are blamed alike still take turns for as long as the pages are kept, so the busy one works at half speed. To clear a user who behaves
for a while would not do: a guilty one would behave too, and then take more. Two hostile users together can still shift the blame.

**Test.** `test_a_user_is_not_refused_for_pages_that_another_keeps`.
