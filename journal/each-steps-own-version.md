# Each step's own version

## The problem

[The steps between two saves](unsaved-steps.md) were one batch, so all that should be a step's was the interval's: the version, the lengths, the places of appends and the bounds.
An independent tester (a model) showed 17 bugs of that one cause. With no fault, a step overwrote a confirmed commit (K113), and another read part of one in 44 steps of 60 (STP1).

The rule now is one-sided. With any `save_every`, a job reads and leaves the same values as with 1. Otherwise it raises `NotRepeatable` at the call that would differ, or `Refused` or `Deadlock` because of an outsider.

## What keeps a step's version

Nobody knows which arrays a step will read, so the version must be kept for all that its user may read.

| Option | |
|---|---|
| Refuse the save if a range that was read has changed | It fails every job with a steering value or a growing input. Not built. |
| Save early when a known input changes | It misses an array that is first read later. Not built. |
| Take the version at the step's first read | That is later than the step's start, so the job's own write in `repeatable()` would show a step too soon. Not built. |
| A low watermark on one node, and a query for each step | No log entry. But it keeps every version of every user's arrays, with no account, for as long as a step hangs. Not built. |
| **An empty batch, if the version has moved** | Chosen. `read` ranges are its parts, so rights, quotas and deleted arrays follow the rules of a saved step. The directory is unchanged. |

On a loaded machine the query took 0.9 ms, and opening and ending a batch 8.6 ms. Only the opening is waited for.

The first plan ended the last batch at once. But that takes two further log entries, so the version would always have moved, and an idle pool would pay in every step. They are now ended together, every 250 ms.
They are committed, not refused, since the directory remembers each refusal for days and rations them.

An ended batch counts towards its user's 256 until the next collection. So beside a program that commits all the time, a user's jobs make at most about 200 steps a second, as do jobs that save every step.

## The test

`tests/jobs/differential.py` draws calls for the ranks, a worker in C and an outsider, and checks each against a model. Running the same seed with `save_every=1` checks the model, and may raise nothing.
Comparing two real runs was the first plan, but a call that is rightly refused makes them differ from there on.

At 69f5570e, all of 90 seeds failed, most of them on a stale read, and three on the place of an append. With the calls narrowed to those of one bug, K113, SIB1, SIB2 and STP10 each failed 6 seeds of 6.
SIB2 showed only once the outsider read each array right after its rename. STP1 is a stale read too, and was not told apart from K113.

Its arrays are too small for the limits of the directory. Separate probes found three more siblings: strides over tiles of the same save, a batch of the job's own that outlives its step, and an append after a range beyond the end.
