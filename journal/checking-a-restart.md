# Checking a restart

## The problem

A restart runs a program from its first line, so every variable has its first value again. [Reads outside a job's steps](overtaken-reads.md) took that to be invisible to a library.
In Python it is not. The aim is that a restarted job gives an undisturbed run's answer, or raises `NotRepeatable` with the cause.

## Options

Only the chosen one was measured. The others were judged by which programs they get wrong.

| Option | Why not |
|---|---|
| Save and restore all variables | A function's locals cannot be set reliably before Python 3.13, and arrays would make each step a full checkpoint. |
| Compare every variable with the first run's | It refuses `started = time.time()`, process ids, and reads inside `repeatable`. |
| Compare pickles of those that steps changed, in the loop's own frame | Tried first. It refuses every temporary that is also bound before the loop, and misses callers and `enumerate`. |
| Hash large arrays only now and then, or sample them | It bounds the cost, but a restart from an unchecked step can miss a change. |
| Recognise timers by their values | A model's time can equal a monotonic clock's. |
| **Compare those that steps changed and that may still be read, in all the program's frames and modules** | Chosen. An empty step takes 2.1 to 2.4 ms of processor time for 0.9 to 1.0, and 86 to 100 ms with 1,000 MiB of writable arrays. |

## The design

- Liveness comes from the bytecode. Any mention of a name that is no plain assignment counts as a read. It has been run on Python 3.11 only.
- After a skipped loop, only the code on the way to the next loop counts. Otherwise one name for a value in the state could not serve two loops.
- For each variable the record keeps the first and the last loop that changed it, so it does not grow with the job.
- A digest also counts the parts that a value shares with the state. Equal contents are not enough if later steps change only one of two copies.
- What cannot be digested, or exceeds the bound, counts as changed.
- The first run only forecasts a refusal, to warn and to hold a drain. The restart decides. A forecast can be wrong either way, which costs a wait or a refusal, and never an answer.

## What failed

`numpy.random` is imported lazily, so a step that first used it seemed to change it. A name whose value a step replaced in the state was warned of. Mere reads fill xarray's and pandas's caches,
which made every input dataset look changed.

Letting a global generator pass if it started differently in each run gave wrong answers where a step set the seed.

## What it cannot see

The contents of files, clocks, what other jobs write, and state in installed libraries or compiled code. A value that is computed from these before the loop may differ after a restart.
