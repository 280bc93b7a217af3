# SVT6: a staged part was taken for a saved batch

**Found by** an independent tester (a model).

**How it showed.** The guide's exactly-once loop, put around `with pool.batch()`, did 717 steps and saved 714, in five crashes.

**Cause.** A part's `OutcomeUnknown` left the block, which aborted the batch. The part's outcome was "committed", which means staged.

| Option | Verdict |
|---|---|
| `outcome` of a part answers for its batch | Asking would refuse the open batch, and the directory does not keep a part's batch. |
| A part's end call raises `Refused` | It may have been staged, and a batch that goes on would make an update twice. |
| **The error names its batch, and that batch raises `Refused` once the error has aborted it** | Chosen. It also holds for an error that a worker has pickled. |

C and Fortran end a batch by a call of their own, so no abort is hidden; the header now says what a part's outcome means. A step that fails is made again from the job's checkpoint, whatever the program asks.

**Left.** A program that keeps a part's id, aborts the batch and then asks still hears "committed", as documented.

**Tests.** `tests/faults/test_parts_in_doubt.py`.
