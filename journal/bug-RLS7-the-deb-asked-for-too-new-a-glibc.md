# RLS7: the `.deb` asked for glibc 2.34, and needs 2.28

**Found by** an independent tester (a model).

**Cause.** `dpkg-shlibdeps` goes by the build machine's glibc, in which the symbols of `libpthread` and `libdl` moved at 2.34. So Debian 11 and Ubuntu 20.04 would have refused the package.

**Fix.** The dependency is the newest symbol version that the files need, as in the `.rpm`.

**Test.** `operations/test_deploy.py::test_the_rpm_installs_a_command_that_finds_its_libraries` compares the two packages. They differed only when made from the manylinux wheel, which the suite does not build.
