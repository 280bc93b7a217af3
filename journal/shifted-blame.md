# SEC36: a user who keeps pages can get a busy one refused in their place

One user keeps spliced pages while another is busy, so [both are blamed alike](bug-SEC15-spliced-pages.md). Any other rise that is blamed on the busy user alone then puts them ahead, and they get `Unavailable`.

| Such a rise | What was done |
|---|---|
| Answers that the first user leaves unread | They count as exposure, and so do new connections (`session/state.rs`). |
| A batch of cache slots that the first user makes slow to free | All of it is exposure until the last is freed (`shared_memory/arena.rs`). Found by reading; it has no test. |
| The cgroup, its files and the node's own memory are counted at different moments | A change of over 1 MiB counts only as far as a second count bears it out (`governor/gauge.rs`). |
| One from before anybody was limited | When limiting begins, all who have half of the most blame start level (`suspects.rs`). |
| A later one of over 1/64 of the node's memory, as of the kernel's own | **Open.** |

**Why the last is open.** The node sees the same as when the busy user is the guilty one: a rise while only they are served. To ignore it would let a guilty user take that much in every turn.
To clear a user who behaves for a while would not do either: a guilty one would behave too, and then take more. Two hostile users together can shift the blame as well.

**Cost.** Three atomic additions for each write to a socket. Users who are blamed alike take turns for as long as the pages are kept, so the busy one works at half speed. That now includes one who was busy for only half of the rise,
until the guilty one takes another 1/64 of the memory.

**Tests.** `test_a_user_is_not_refused_for_pages_that_another_keeps`, `test_a_rise_is_blamed_on_the_user_who_leaves_answers_unread`, `test_a_small_rise_of_another_cause_does_not_shift_the_blame`.
