"""Who has changed an array."""

from typing import Literal, TypedDict


class Commit(TypedDict):
    """One item of `Array.history`: a dict, as `saltpan log --json` prints it.

    Attributes:
        version: The first version that has the commit.
        time: When it was made, in seconds since 1970.
        uid: The user who made it.
        job: The job's name under `saltpan run`, or Slurm's id, or None.
        bytes: The bytes of this array that it wrote, added or removed.
        kind: Which of those it did. "copy" gave the array another's bytes, as a restore does.
    """

    version: int
    time: int
    uid: int
    job: str | None
    bytes: int
    kind: Literal["write", "append", "truncate", "copy"]
