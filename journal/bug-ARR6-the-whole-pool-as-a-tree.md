# ARR6: `open_datatree("/")` raised `NotFound`

**Found by** an independent tester (a model), in the fix of DSF5. No release had it.

**How it showed.** The name of the whole pool was refused as a file's path.

**Cause.** That fix's clearer error was given for every name that starts with a slash.

**Fix.** A name of slashes alone is passed on.

**Tests.** `tests/datasets/test_several_names.py`: `the_whole_pool_is_opened_as_a_tree`.

**Cost.** None.
