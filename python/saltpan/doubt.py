"""Changes that a rebuild of the directory left in doubt."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Doubt:
    """Transactions that may have been committed or refused, and are kept or undone together.

    Attributes:
        id: The number for `Pool.keep` or `Pool.undo`.
        owner: The user id that may settle it, besides operators. None if only they may.
        names: The arrays and groups that raise `InDoubt` meanwhile, with all that is under them.
        others: What else the transactions did, such as deleting a snapshot, in words.
        transactions: Their ids, in the order in which they were logged.
        before: The snapshot of what undoing brings back. None if those names were free.
        after: The snapshot of what keeping shows. None if those names are free now.
    """

    id: int
    owner: int | None
    names: list[str]
    others: list[str]
    transactions: list[str]
    before: str | None
    after: str | None
