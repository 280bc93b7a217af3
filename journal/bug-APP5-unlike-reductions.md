# APP5: `allreduce` took masked and unlike values

**Found by** an independent tester (a model).

**How it showed.** It summed hidden values in a list, added other shapes, and cast results down.

**Cause.** Only the count and the widened type were compared.

**Fix.** Masks are looked for in lists. Shapes and types are compared, and a scalar is cast only if it fits.

**Tests.** `jobs/test_carrying_on.py`.

**Cost.** One more round for an array with several axes or a narrow type.
