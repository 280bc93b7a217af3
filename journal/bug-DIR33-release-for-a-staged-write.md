# DIR33: a copy in very many pieces got a release in vain

**Found by** an independent tester of [DIR32](bug-DIR32-release-for-a-very-long-split.md)'s fix.

**How it showed.** One copy call wrote 65,000 rows while a node was paused and the directory was nearly full. That node's reader lost its version, and the write raised `NoSpace` all the same. No stored data was lost.

**Cause.** Such a write is staged in several records, and each stated only its own need.

**Fix.** While a record waits, its node's heartbeat says how many entries the later ones have. The leader releases only if all of them would then fit.

**What is left of K20.** A view, or a later copy call, has yet to store its bytes, and [no code can know](bug-K15-release-for-a-write-that-cannot-fit.md) whether they will fit.

**Test.** `test_a_copy_in_too_many_pieces_in_any_case_costs_a_paused_node_nothing`, in `tests/views/test_open_views.py`.

**Cost.** A few bytes in a heartbeat for each such commit.
