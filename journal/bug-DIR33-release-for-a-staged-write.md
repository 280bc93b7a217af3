# DIR33: a copy in very many pieces gets a release in vain (open, as a part of K20)

**Found by** an independent tester of [DIR32](bug-DIR32-release-for-a-very-long-split.md)'s fix.

**How it shows.** One copy call writes 65,000 rows while a node is paused and the directory is nearly full. That node's reader loses its version, and the write raises `NoSpace` all the same. No stored data is lost.

**Cause.** Such a write is staged in several records, and each states only its own need. This was inferred from the code.

**Why it is open.** The leader would have to hear the weight of the records that are yet to be sent, which changes the protocol. No fix was built.

**Test.** `test_a_copy_in_too_many_pieces_in_any_case_costs_a_paused_node_nothing`, in `tests/views/test_open_views.py`, is expected to fail.
