# CNX6: C and Fortran got imported attributes as tagged hexadecimal

**Found by** an independent tester (a model).

**How it showed.** A Fortran `read` of an imported `scale_factor` failed, and `units` of "°C" came as `\u00b0C`.

**Cause.** `saltpan_get_attr` gave the catalog's text, in which Python tags NumPy's values and escapes all but ASCII.

**Fix.** It gives numbers, rows of numbers and text plainly, through the decoder that the mount uses. `NaN` and `Infinity` are spelled so, and `saltpan_set_attr` takes them, so what is read can be set again.

**Tests.** `tests/c_and_fortran/test_imported_attributes.py`.

**Cost.** An attribute that C copies keeps its value, but no longer its NumPy type: a `float32` becomes the `float64` that equals it.

## A lead that was no bug: `-fdefault-integer-8`

The flag was suspected of passing wrong values to the library. With gfortran 12.2 the module does not compile under it: there are 17 type mismatches, also with `-fallow-argument-mismatch` or `-std=legacy`.
A program that has the flag, beside a module that was built without, is refused likewise where it passes a default integer. `-finteger-4-integer-8` and `-freal-4-real-8` make the generic interfaces ambiguous.
`test_default_integers_of_eight_bytes_never_reach_the_library` checks the first of these.
