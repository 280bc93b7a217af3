# TIR11: a bad tile or chunk in place failed its neighbours, even once it was overwritten

**Found** by an independent tester (a model). Neither documented remedy let the array be read whole, or backed up.

**Cause.** A tile or a strided part is fetched as one span, and every chunk in that was read.

**Fix.** If a span meets a bad file, `external::read_runs` reads only the chunks that give a wanted byte.

**Cost.** Such a read meets the bad file once first. Others cost nothing more.

**Test.** `archives/test_bad_files.py::test_tir11_*`.
