# CL68: the forked child of a Rust program could hang when it connected

**Found by** a run of the whole suite on a busy machine, in which `hazard_8_a_forked_child_sees_no_zeros_*` never ended.

**How it showed.** The child's two new threads waited for ever, in the standard library's `set_current_info`. It kept the test's pipes open, so the suite waited too.

**Cause.** In a program whose `main` is Rust's, a thread of the standard library takes one global lock as it starts and as it ends. Another thread held it at the fork. Python, C and Fortran programs do not use that lock.

**Fix.** The client starts its threads with `pthread_create`.

**Test.** `a_child_can_connect_although_it_was_forked_while_threads_started_and_ended`, in the client's `failures.rs`.

**Cost.** None.
