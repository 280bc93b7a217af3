# Reads outside a job's steps

## The problem

A restart runs a program from its first line and skips the committed steps. So code before a loop saw what that loop had committed since.
`mass = u[:].sum()` before a stencil, kept for a check of conservation, got the mass of step 17, and nothing said so.

## Why no rule can give every program its answer

```py
x = state["x"]  # A: x is a constant.        B: x is the running value.
for step in team.steps(n):
    ...  # A: state["x"] += x         B: x = state["x"] = 2 * x
```

Up to the first commit, and again up to the first step after a restart from it, both make the same calls with the same values. A then needs the first value, and B the newest.
Whichever is given, one of them is wrong in silence. So the program has to say, and one that has not said can only be refused.

## Options

None has figures: each was judged by which programs it gets wrong.

| Option | Why not |
|---|---|
| Give the newest, and document it | A is wrong. It was the first design. |
| Keep a version of each array for each loop, and replay exactly | B is wrong, and a field takes twice its flash. |
| Go back to the start of the loop | Right for both, but it loses the loop's work, and makes steps twice. |
| Compare the caller's variables with the first run's | Only Python, and blind to objects that hold both kinds. It also trips on `t0 = time.time()`. |
| Refuse in the first run, at the step that changes what was read | It stops jobs that never meet a fault, such as one that prints a mean before its loop. |
| At a restart, ask the directory whether the range has changed | No early warning. A mask that `repeatable` writes again with the same bytes would count as changed. |
| Keep every step's writes in the checkpoint | It grows with the job. |
| **Warn at that step, and refuse the read after a restart** | Chosen. |

## The design

Ranks add to their votes the spans that they read outside the steps, and those that their steps changed. Rank 0 puts in the checkpoint only the arrays and keys where the two meet, which is nothing for most jobs.
A refused job has lost no step: `--name` carries it on once the program says what it means.

- An array's length is one more span, which appends change. `log[0]` does not depend on it, while `log[-1]`, `log[:]` and `len(log)` do.
- Spans run from a range's first byte to its last. So `u[0]` is safe from writes to `u[t]`, but a column at the edge counts as changed by the interior.
- A key that no earlier step has set can only hold what a later one committed. Asking for it is asking for the running value, and is allowed.
  The first build forgot that a restart finds such a key set, and refused k-means at its second restart. So the checkpoint also lists the keys that were set when they were first read.
- A refusal covers all earlier reads of that array or key. `while state.get("error", 1) > limit:` round a loop finds no key at first, and after a restart would skip loops, so that later ones get the wrong numbers.

## What it cannot see

A variable that a step changes, a file, a clock, and the reads and parts of processes that are no ranks. No library sees these without saving the whole process.
