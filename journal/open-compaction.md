# Overwritten bytes of an open transaction

**Problem.** An update of 283 MiB once thrashed, and held 6 GiB of flash on each node. A transaction's extent is freed when all of it has been overwritten. A thrashing
pager stores the same pages again and again, among a few that are done, so one live page held each extent until the end.

The thrashing itself was not seen again. Its likely cause is [the room that gathers took](paging-credit.md). The pile is easy to make: 400 rounds of the same 2 MiB and 5,000 new bytes,
in `test_overwritten_bytes_do_not_pile_up_on_flash_while_a_transaction_is_open`, which failed before this change.

**The choice** is the cleaner of a log-structured file system, in `engine/transaction/compaction.rs`. Whenever a range has taken half its live bytes and 32 MiB more, its extents are counted. If they hold
over three times the live bytes and 32 MiB, the live runs of those that are under a third full are written again. Each later write moves about its own size, so an end call has at most twice the work.

| Not built | Why |
|---|---|
| Refuse the transaction at some multiple of its size | A slow program would become a failed one. |
| Keep rewritten pages in local spill until the end | The end call would have to protect them all within its 10 s. |
| Clean at twice the live bytes | Two passes in different orders would be moved for nothing. |

The bytes are read and written under the lock that orders a range's writes, so no store can come between. If they cannot be read, they stay where they are.
