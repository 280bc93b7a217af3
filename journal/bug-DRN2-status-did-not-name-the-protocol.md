# DRN2: `status` did not name another protocol as the cause

**Found by** an independent tester (a model).

**How it showed.** In a rolling upgrade across protocols, `status` advised starting nodes that ran, or `rebuild-directory`.

**Cause.** Only the log told a failed handshake from silence.

**Fix.** The node that is asked dials each member that gave no report. `status` names those that take the connection and fail the handshake, and says not to rebuild or resume.

**Test.** `operations/test_misleading_advice.py::status_names_another_protocol_as_a_cause`.

**Cost.** `status` takes up to 0.1 s longer while a node is silent. The directory's own account of why it has stopped is still printed too, and an earlier release's `status` is as it was.
