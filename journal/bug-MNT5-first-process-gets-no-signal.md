# MNT5: a container's first process read on after a mounted file had failed

**Found by** an independent tester (a model).

**How it showed.** It got `EIO`, and then other steps' values from libnetcdf's stale buffer.

**Cause.** Linux drops `SIGBUS` for the first process of a pid namespace.

**Fix.** Such a reader gets `SIGKILL`. One that no signal from the mount can reach may not open a `.nc` file.

**Test.** `transfer/test_mount_in_containers.py`.

**Cost.** Where the mount runs in a container, that container's first process and programs outside it get `EACCES` for `.nc` files.
