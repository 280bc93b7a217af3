"""Checks that versions follow real time, and that `outcome` agrees with itself and the end call.

The versions that the pool hands out are only its claim about the order of events. These checks hold
that claim to the clock, and `contents` holds it to the bytes.
"""

import bisect
import itertools
from collections.abc import Iterator

from .history import REFUSALS, History, Transaction, Violation


class _Newest:
    """Of the (time, version, transaction) given, the one with the newest version before a time."""

    def __init__(self, facts: list[tuple[float, int, Transaction]]) -> None:
        facts.sort(key=lambda fact: fact[0])
        self._times = [time for time, _, _ in facts]
        self._best = list(itertools.accumulate(facts, lambda a, b: b if b[1] > a[1] else a))

    def before(self, time: float) -> tuple[int, Transaction | None]:
        count = bisect.bisect_left(self._times, time)
        return self._best[count - 1][1:] if count else (0, None)


def _may_share_a_version(one: Transaction, other: Transaction) -> bool:
    """Only ranks of one node do, which declare alike and lock different bytes.

    `check_real_time` also holds each to having begun before that version, so that neither saw the
    other's writes, and to having made its end call before anybody knew of it.
    """

    def declared(txn: Transaction) -> list[tuple[str, str]]:
        return [(intent, tile.array) for intent, tile in txn.ranges]

    return (
        (one.node, one.batch, declared(one)) == (other.node, other.batch, declared(other))
        and bool(one.locks)
        and all(intent != "append" for intent, _ in one.ranges)
        and not any(a.overlaps(b) for a in one.locks for b in other.locks)
    )


def check_real_time(history: History) -> Iterator[Violation]:
    commits = [txn for txn in history.transactions if txn.writer and txn.result == "ok"]
    begun = [txn for txn in history.transactions if txn.begun]
    versions = [0, *sorted(txn.committed_version for txn in commits)]
    commits.sort(key=lambda txn: txn.committed_version)
    for version, sharing in itertools.groupby(commits, lambda txn: txn.committed_version):
        if not all(itertools.starmap(_may_share_a_version, itertools.combinations(sharing, 2))):
            yield Violation("Serialized", f"two commits made version {version}")

    # A commit is known to have happened once its end call returns, or a begin has seen it.
    facts = [(txn.ended, txn.committed_version, txn) for txn in commits]
    facts += [(t.begun, versions[bisect.bisect(versions, t.version) - 1], t) for t in begun]
    known = _Newest(facts)
    for txn in begun:
        version, witness = known.before(txn.as_of)
        if txn.version < version:
            yield Violation(
                "Visible", f"{txn} began at version {txn.version}, after {witness} had {version}"
            )
    for txn in commits:
        version, witness = known.before(txn.ending)
        if txn.committed_version <= max(version, txn.version):
            yield Violation(
                "Visible",
                f"{txn} made version {txn.committed_version}, which was old before its end call:"
                f" it began at {txn.version}, and {witness} had {version}",
            )


def check_outcomes(history: History) -> Iterator[Violation]:
    ids = set()
    for txn in history.transactions:
        if not (txn.writer and txn.id):
            continue
        if txn.id in ids:
            yield Violation("Outcome", f"the id of {txn} was given twice")
        ids.add(txn.id)
        answers = {answer.answer for answer in txn.answers}
        if not txn.in_doubt:
            answers.add("committed" if txn.result == "ok" else "refused")
        if _is_refused_with_its_batch(txn):
            answers = {"refused"}
        if txn.ending and txn.result not in (None, "ok", "OutcomeUnknown", *REFUSALS):
            yield Violation("Outcome", f"the end call of {txn} raised {txn.result}: {txn.why}")
        elif not answers:
            yield Violation("Outcome", f"{txn} is still in doubt; was the pool audited?")
        elif answers not in ({"committed"}, {"refused"}):
            said = [answer.answer for answer in txn.answers]
            yield Violation("Outcome", f"{txn} ended with {txn.result}, and outcome said {said}")


def _is_refused_with_its_batch(part: Transaction) -> bool:
    """A staged part is "committed" until its batch is refused, and never again after that."""
    if not part.batch or part.batch.committed or not (part.in_doubt or part.result == "ok"):
        return False
    refused_at = min((it.returned for it in part.answers if it.answer == "refused"), default=None)
    return refused_at is not None and all(
        it.answer == "refused" or (it.answer == "committed" and it.called <= refused_at)
        for it in part.answers
    )
