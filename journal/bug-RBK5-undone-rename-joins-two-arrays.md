# RBK5: an undone rename leaves two arrays joined (open)

**Found by** an independent tester (a model).

**How it shows.** A rename of `draft` over `result` is in doubt after a rebuild, and is undone. `purge draft` then also removes `result` from other users' snapshots, and `chmod` of `draft` no longer closes its own.

**Cause.** The rename made them forms of one array, and `restore_names` does not part them again.

**Why it is open.** The fix belongs in the undo, which is a logged command. It would replay differently, so it needs the next `Rules`, and so a new format. Two ways round that were worked out from the code, and not built:

| Way | Why not |
|---|---|
| The rebuild parts them | Nothing joins them again when the change is kept, which is the usual decision. `chmod` would then leave the replaced array open in snapshots. |
| The command replaces one with a copy after the undo | `note_successor` joins the forms that are left to the copy. |

**Test.** `directory::an_undone_rename_leaves_two_separate_arrays` is expected to fail.
