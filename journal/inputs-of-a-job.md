# The inputs of a job

## The problem

A restart runs the code before the loop again. If what that reads has changed, the early steps have used one value and the later ones another.

## Options

They were judged by which programs they get wrong. None but the last was built.

| Option | Why not |
|---|---|
| Give a restart the first run's versions | They must be kept for as long as a job may be carried on, at the cost of the input's owner. It does nothing for files. |
| Compare every variable with the first run's | It refuses `started = time.time()`, host names and temporary folders. |
| Compare versions alone | The directory counts any append as a change, and an input that was imported again has a new id. |
| Compare bytes alone | A view of a terabyte may be touched in one place. |
| Wrap `open` in the C library | It needs a preloaded library, and cannot tell an input from what MPI, HDF5 or the loader reads for itself. It still misses other machines. |
| **Bytes for small reads and versions for large ones; Python's audit events for files** | Chosen. |

## The design

- An input belongs to the stretch of code between two loops. Each rank commits its own list, of 256 at most, and one digest for the rest.
- A version does not say who wrote. So for an array that the job's own steps write, only bytes and ids are compared.
- A change that the job makes outside its steps is one that the program has called repeatable, so it explains a difference. Otherwise `if "units" not in u.attrs:` would be refused.
- A step changes an attribute at once. So attributes are saved before the first step, in the last bytes of the record, which older records have as zeros.

## What cannot be seen

Take two programs: `x = float(os.popen("cat rate").read())` and `x = float(os.popen("date +%s").read())`. In each the steps read `x`: the first to scale a result, the second to print the time spent.
They make the same calls of the library, and in both `x` differs after a restart. The first must be refused and the second must not, and only the meaning of `x` tells them apart.
The same holds for clocks, the environment, listings, and what compiled code reads or keeps.

Likewise a line that an uncommitted step appended is harmless in a log and wrong in a table. Refusing both would end every job that has a log. Cutting the file back could destroy another process's lines.

The program's source could be compared, but the way out of a refusal is to edit it.
