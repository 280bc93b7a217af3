# RLS4: `make wheel` installed every wheel in `dist/`

**Found by** an independent tester (a model), by reading.

**Cause.** The trial took `dist/saltpan-*.whl`, and pip refuses two versions of one package. So the first build of a new release would fail wherever the last had been built.

**Fix.** The wheel is checked and tried in `target/wheel`, and copied to `dist/` once it has passed.

**Test.** None in the suite, since it takes a whole build. [The release's rehearsal](release-0.4.md) ran it beside a wheel of 0.3.0.
