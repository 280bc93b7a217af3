# ENV2: a client that could not load its wrappers went on without them

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** Under a folder of mode 700, a program that had become another user read old bytes from dropped pages, or died of SIGSEGV. That failed 24 tests there (ENV1).

**Cause.** `interposer::load` took a library that it could not reach or open for one that is not installed.

**Fix.** Connecting fails, and names the file. `SALTPAN_PRELOAD=none` still does without. Where other users cannot reach the package, the tests give their programs a public copy of the library.

**Test.** `tests/views/test_bare_calls.py`: `test_a_client_does_not_go_on_without_its_wrappers`.
