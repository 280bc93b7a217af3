# Growth is granted out of memory that is free

**Problem.** Twelve writers that started together on a full, capped cache were killed in 2 of 7 starts. The governor measures, and then shrinks the cache, and the slack has to last in between.
On a node of 8 GiB the slack is 280 MiB. The outbox alone may grow by 800, each kind of transfer by 256, and an update's read-ahead by 512. Quicker polling
([real-machines.md](real-machines.md)) made the kills too rare to count, which also left no way to test it.

The test now stops the governor's thread with `ptrace` for 1.5 s while twelve writers start. Both of its cases were killed before this change.

| Option | Verdict |
|---|---|
| A slack as large as all the budgets | A quarter of the node would never be cache. |
| Lower a program's allowance until the room is there | An allowance that falls evicts, and gives up views that are kept whole. Growth only has to wait. |
| Let each program have its resident size and a little more | A blank block has no pages until it is touched, so a program could wait for ever. It has to say what it holds. |
| Count stores against the headroom | It misses shards that arrive from peers, fetches, and spills, which grow with no call. |
| **Tickets for all growth** | Built. |

## The design

Two things ask. A program's pager states how many slots it is about to hold outside the cache, and starts no load beyond what the node calls ready. Copy calls do likewise.
The node's buffers all come from one arena, and a thread that takes new pages of it waits, as it would in the kernel's direct reclaim.

The governor counts what has been asked for and is not yet resident as *promised*, and shrinks the cache for it. It grants tickets up to what is free after all promises, and after what the cache may still grow by.
Half of the slack is never granted. A quarter may be promised at no cost to the cache, and the last quarter can be granted with no new measurement, so steady growth does not wait.
Once the cache has nothing more to give, everything is granted: waiting would gain nothing.

I first put both in one queue. A heap claim of 100 GiB would then have blocked the node's threads until the cache had freed it all. So buffers have their own, which ignores what programs are still waiting for.

Growth that was asked for no longer counts towards the trend, which had the cache make way for it twice.

**What can still be lost:** memory that nobody announces. That is a heap's small allocations, four slots of each connection beyond those that [room is kept for](bug-VW5-unasked-slots-outgrew-the-slack.md), and private copies that a program makes while it still has idle slots.

## A program that fitted, and spilled

`test_a_program_that_fits_spills_nothing` failed once on a crowded machine, and its output was lost. I suspected the 500 ms that a claim waits for the cache, but twenty cases at once on two cores all passed.
Logging each claim showed that the largest fits with 16 MiB to spare, while the node holds 12 MiB of idle buffers from the write before it. A slow disk leaves twice that.
They counted as memory that cannot be taken back, although the governor frees them as soon as it is short. A claim of 145 MiB just after eight writers spilled in 3 of 3 runs, and now does not.
A claim also waits for as long as the cache is still shrinking.
