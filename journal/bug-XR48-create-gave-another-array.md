# XR48: `create` gave the array that had replaced its own

**Found by** an independent tester (a model), as a lead.

**How it showed.** Beside a process that kept renaming its array over that name, 232 of 1,025 calls returned that process's array, of another dtype. A write would have gone into it.

**Cause.** `create` opens the name after its commit, and did not know the new array's id.

**Fix.** The node answers a creation with that id. If the name has another by then, `create` raises `NotFound`, as it does if the array has been deleted or moved.

**Tests.** `tests/groups/test_catalog.py`: `create_gives_no_array_that_has_replaced_its_own`.

**Cost.** A new reply, and so a new number for the protocol between programs and nodes.

`create_group` still opens by name. A group has no bytes, and names under it are looked up anew at each call.
