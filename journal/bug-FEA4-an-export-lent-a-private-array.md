# FEA4: a colleague's attribute brought a private array into an export

**Found by** an independent tester (a model), as a sibling of [SRV1](other-users-in-schedules-logs-and-stores.md).

**How it showed.** A colleague who could write one variable named the owner's private array as its `bounds`. The owner's export of that variable's subgroup had the array, in a file that anyone could read.
A dimension did the same, as did `coordinates` on a sibling, and both did so under `--variables`.

**Fix.** The server's rule: an array that was not asked for comes along only if all who may change an array that refers to it may read it. That one must be in the export by the same rule, since a coordinate and its bounds refer to each other.

| If not | Verdict |
|---|---|
| Leave it out, as the server does | The file would outlive the warning, and lack its times. |
| Make the file private | Its owner exports it to pass it on. |
| **Refuse, and say how to ask for both** | Chosen. |

An archive is not checked, since only operators can enter it. What a colleague has moved *under* the exported name is exported, as `tar` would: `ls` shows it, and no token follows the name.

**Test.** `test_what_others_can_name_is_exported_only_if_they_may_read_it`, in `tests/transfer/test_closed_coordinates.py`.
