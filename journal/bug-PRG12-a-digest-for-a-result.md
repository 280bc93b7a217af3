# PRG12: `allreduce` gave a rank a digest for its result

**Found by** an independent tester (a model), in the fix of APP5. No release had it.

**How it showed.** One rank took the maximum of two int64, and another of two int16. The first got a huge number, and no error.

**Cause.** The second rank's check of shapes was itself a maximum of two int64.

**Fix.** The check never uses the operation that the program asked for, so the calls differ.

**Test.** `no_rank_gets_a_result_if_their_types_differ`.
