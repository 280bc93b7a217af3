# Format 9 only adds to format 8

Fixes need new state in the directory, new commands, and stricter checks at apply. A pool of `bfc7fe74` must open with no other release, also after a crash, and its log must replay to the same outcomes.

| Option | Why not, or why |
|---|---|
| Checkpoints and `saltpan upgrade`, as for 7.1 | A crashed pool would need the old release to apply its log. |
| A copy of the old state machine in the upgrade | The whole directory crate twice, and the next addition needs another. |
| The rules' number in every log entry | It works, but costs a byte in every entry, and gives no single moment at which to convert old state. |
| **A trailing section with named fields, and one entry that adopts new rules** | Chosen. No offline step, and later state needs no new format. |

The price is that each changed decision stays in the code behind `Directory::follows`, and that stored structs cannot gain fields.
The conversion from 7.1 still gives format 8, so the same entry brings both kinds of pool up to date.
The log's frames have a new number as well as the mark, so that `bfc7fe74` refuses them even if the mark is lost.

`tests/operations/test_format_8.py` starts two pools that `bfc7fe74` wrote. Their logs end with an append and a `chmod` that the new rules would decide otherwise.
