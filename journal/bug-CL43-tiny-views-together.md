# CL43: ranks that ended hundreds of tiny views together could not commit

**How it showed.** Sixteen programs of one node, each with 360 views of 256 KiB, ended together at 1 Gbit/s. They raised `Unavailable`, and saved nothing.

**Found by** a test of [CL28](bug-CL28-many-small-views.md)'s fix.

**Cause.** That fix has three floors, and each was for one program, whatever the others kept: 96 MiB of private copies, 32 MiB in paged views, and four views' stores under way.

**Fix.**

- Beyond 4 MiB, a transaction reserves its writable private copies at the node (`client/transaction.rs`, `gateway/programs.rs`). Programs together get half of what end calls can send, or 96 MiB if that is more.
  Users share that, and each gets a share whatever earlier ones hold. Once a transaction is declined, its further views are paged, and its copies come out of what its program may keep unsent.
- The other two floors are divided among the programs that stream (`paging/views.rs`, `client/pager/allowance.rs`).

**Tests.** `test_ranks_that_end_transactions_of_tiny_views_together_commit`, `users::a_users_programs_share_the_room_for_private_copies_and_leave_others_some`.

**Cost.** One call to the node for each further 4 MiB of copies, and two new messages in the local protocol. Beyond a transaction's first 4 MiB, whether a tiny view is paged now depends on the user's other programs.
A system call on a paged one needs `saltpan exec`. Many programs that each write many views side by side keep less, and are slower.

**What is left: CL50.** Views of up to 16 KiB are private copies even when declined: sixteen ranks with 4,000 each fail as before (`test_ranks_that_end_thousands_of_views_of_a_few_pages_commit`).
Paging them was not tried, since the pager takes minutes for as many views as one transaction may have. Any program may also still keep 9 MiB, which by that sum is too much for fifty of them at 1 Gbit/s.
