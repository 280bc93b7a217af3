# REC30: a batch that ended beside its append missed a write to the appended rows

**Found by** the simulation, in seed 61,000,047, which a developer (a model) ran.

**How it showed.** A part wrote rows beyond an array's end, and another part appended rows. The batch's owner ended it while that append's end call was under way.
All three calls returned, and the rows were committed as fill values. [REC27's fix](bug-REC27-a-write-before-its-append.md) should have refused the batch.

**Cause.** The leader checks a batch's end before it logs it, against the entries that it has applied. The append was logged and not yet applied.

**Fix.** A batch's end and its parts are never on their way through the leader together. An end [waits in the leader](bug-LDR2-parts-starved-a-batchs-end.md) for earlier parts, and later parts are answered `Busy`.
Checking as the end is applied would be simpler, but would change how a log of format 9 replays.

**Test.** `engine::a_batch_is_refused_if_the_append_of_a_missed_row_is_on_its_way_as_it_ends`, which tries 60 timings. Without the fix the first one fails.

**Cost.** A submission says which batch it is a part of, so the nodes' protocol is now 10. A batch that ends after its parts, as programs are told to do, waits for nothing.
