# CL12: a C call that failed in an `atexit` handler aborted the program

**Found by** the independent review of `817c83f`.

**Cause.** The thread's last error is destroyed before those handlers run, and setting it then panicked.

**Fix.** From then on `c/status.rs` keeps the message in a variable that has no destructor.

**Test.** `test_a_call_that_fails_at_exit_returns_its_status`. **Cost.** One message may be leaked by a thread that is ending.
