# A manual of 20,000 words

**Problem.** The README and `docs/` had grown to 71,000 words in 28 pages, since each fixed bug added its exception to a table. A newcomer could not find the usual case.

| Option | Why, or why not |
|---|---|
| Trim each page's sentences | Tried as features landed. The pages grew from 67,000 words all the same. |
| Move the tables to a folder of reference pages | It lowers the count and nothing else. The same fact would still be kept by hand in two places, with the docstring. |
| **Write the pages anew from the usual case, and give each exception one home** | Chosen. |

| Kind of text | Its home now |
|---|---|
| An exception that an error message explains | That message |
| The details of one call, option or setting | Its docstring, `--help` or doc comment, from which the reference is generated |
| Promises and their tests (8,000 words) | `tests/promises.toml`, from which the index is generated |
| Where each thing is in the code, thresholds and hazards (5,900) | `crates/README.md` |
| How to run each benchmark (4,300) | `bench/README.md` |
| Figures of earlier commits (6,800) | [results-before-0.4](results-before-0.4.md) |

A second pass compared the old pages with the new ones, fact by fact. About 8,500 words that had no home went to the docstrings, to `crates/saltpan-cli/help`, to `python/saltpan/_help.py` and to the settings' comments.
Five facts whose absence could cost data went back into the manual. The site asks the installed command for its help, since parsing clap's attributes would be a second parser to keep right.

The last four rows were moved and not shortened, so about half of the cut is a move. The old pages are at `994d467d`.
