# RCK6: a restart changed a connection's user for good

**Found by** an independent tester (a model), in a recorded check.

**How it showed.** A program took another effective user for a while, its node restarted meanwhile, and the arrays that it made after changing back were that other user's.

**Cause.** The kernel gives the node the credentials that the program has at `connect`, and the client connects again in the background.

**Fix.** A connection remembers the effective user and group of its first session. One that was made under others is replaced at the first call after the program has changed back.

**Left.** Until then its calls are the other user's, as that is all that the kernel will vouch for. Refusing them would stop a daemon that has dropped its privileges for good.
Its claims are that user's too, so a nameless snapshot of a private array is lost if that lasts longer than the pool waits for them (SVT8, open).

**Test.** `tests/security/test_changing_user.py`.
