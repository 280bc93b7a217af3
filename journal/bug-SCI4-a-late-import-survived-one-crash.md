# SCI4: a job that imports in a step survived only one crash

**Found by** an independent tester (a model).

**How it showed.** A step imported a module that took a list from another. The second restart was refused, since "steps change" that list.

**Cause.** The first attempt leaves the names that steps have bound out of its note of which variables share an object. A restart imports the modules itself, so counted them, and recorded a change that no later attempt could match.

**Fix.** A restart counts what it has just imported as bound by a step.

**Cost.** None.

**Tests.** `jobs/test_handles.py`, the case `late imports that share`.
