# RLS2: `saltpan backup` from a package died with Python's own error

**Found by** an independent tester (a model).

**How it shows.** On a machine with only the `.deb` or the `.rpm`, `backup`, `restore`, `cp`, `diff`, `purge` and the other commands that are written in Python gave `ModuleNotFoundError`, and no advice.

**Cause.** Those packages bring no interpreter, so the command ran the `python3` on the path.

**Fix.** In that case it first asks that interpreter for the package, and names the release to install. The packages cannot carry it, since it needs a newer Python and NumPy than RHEL 8 or Debian 12 have.

**Test.** `operations/test_deploy.py::test_the_rpm_installs_a_command_that_finds_its_libraries`.
