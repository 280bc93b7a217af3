"""Checks that a restarted job's variables are as an undisturbed run would have them.

`variables` makes the check. It finds them with `stack`, which asks `flow` which of them may still
be read, and compares them by their `fingerprint`. `between` tells whether the code between two
loops uses the state, and `files`, `listings`, `snapshots` and `stdin` follow what is read.
"""
