# USR6: a colleague's append took the variable

**Found by** an independent tester (a model).

**How it showed.** After an append along a second axis, the variable belonged to the appender, narrowed by their umask. Its maker could no longer read it.

**Cause.** The longer copy was published as a new array of the appender.

**Fix.** A hidden array that is moved over one which its maker may write gets that one's owner, group and mode. The owner's quota and share must have room for the growth.

**Tests.** `tests/security/test_replaced_arrays.py`: `a_colleagues_append_*`.

**Cost.** Such an append is refused beyond the owner's quota, as one along the first axis is. Variables that were taken before the upgrade stay so until an operator's `chown`.
