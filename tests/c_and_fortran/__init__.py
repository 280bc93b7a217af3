"""libsaltpan and its Fortran module. The programs are in native/."""
