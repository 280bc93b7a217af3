# LNC9: a restart mixed old and new attributes

**Found by** an independent tester (a model).

**How it showed.** `dict(a.attrs)` gained a key, or steps got attributes from a snapshot.

**Cause.** Only look-ups by name outside the steps were inputs.

**Fix.** The list of names is an input. Each loop records digests of the attributes in the snapshots that the program holds, and a step's look-up is compared with those.

**Tests.** `jobs/test_inputs.py`.

**Cost.** Up to 26 KiB of a rank's state. A look-up that is first made after the restart is refused if any attribute of that array has changed.
