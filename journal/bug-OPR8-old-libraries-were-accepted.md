# OPR8: programs of an earlier build were not turned away

**Found by** an independent tester (a model).

**How it showed.** A program with the library of `406616a7` connected to new nodes and committed. Its user kept the wrong answers that the library has lost since, although the manual says that old programs are turned away.

**Cause.** Only the protocol between nodes had got a new number.

**Fix.** That between programs and nodes is now 9. It also has a new reply, for [XR48](bug-XR48-create-gave-another-array.md).

**Tests.** `tests/security/test_bad_input.py`: `a_library_of_the_last_protocol_is_turned_away`.

**Cost.** Every program needs the new library. The upgrade already needed a full stop.
