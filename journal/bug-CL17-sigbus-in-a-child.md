# CL17: a child that could not inherit a view got SIGSEGV from it

**Found by** an independent tester, with the record checker.

**How it showed.** A child was forked after its node had died. Touching a view killed it with SIGSEGV, which says that the program is at fault.

**Cause.** A child's copies of the views' addresses were made inaccessible, and stayed so if it could not take a view over.

**Fix.** `client/fork.rs` maps an empty file there, so every access raises SIGBUS. The reason is printed at the fork, as before.

**Tests.** `test_a_child_that_is_forked_after_its_node_died_gets_sigbus_from_a_view`, and the client's `hazard_8_a_forked_child_…`, which expected SIGSEGV.

**Cost.** A child makes five more system calls for each view.
