# RBK5: an undone rename left two arrays joined

**Found by** an independent tester (a model).

**How it showed.** A rename of `draft` over `result` was in doubt after a rebuild, and was undone. `purge draft` then also removed `result` from other users' snapshots, and `chmod` of `draft` no longer closed its own.

**Cause.** The rename made them forms of one array, and `restore_names` does not part them again. It can also join two by itself, if one was written under the other's name.

**Fix.** The undo is a logged command, and parting them in it needs a new format. So the leader tries each undo on a copy of the catalog, and refuses one that would leave two named arrays joined.
The runbook gives the same result by `backup`, `keep` and `restore`, since a restore does part them.

| Other way | Why not |
|---|---|
| The rebuild parts them | Nothing joins them again when the change is kept, which is the usual decision. Nor does it help where the undo joins them. |
| The command replaces one with a copy after the undo | `note_successor` joins the forms that are left to the copy. |
| The leader refuses the `purge` | Once either array is deleted, their records look like those of one that was restored. |
| `restore --to`, `keep` and `mv` | Tried. Such a copy is a new array, so closing it left the old snapshots open. |

**Tests.** `faults/test_undone_changes.py::a_rename_over_an_array_is_taken_back_as_the_runbook_says`, `directory::the_leader_refuses_exactly_the_undos_after_which_a_purge_takes_two_arrays`, and the two before it.

**Cost.** Such a change can only be kept, so its transactions count as committed. That is the open bug OPS23, and `directory::a_rename_over_another_array_can_be_undone` is expected to fail.
Arrays that an earlier release left joined stay so until both are restored from one snapshot.
