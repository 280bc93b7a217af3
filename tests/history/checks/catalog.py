"""Checks names, attributes and snapshots. `contents` checks the bytes that snapshots show.

A shelf's changes come one after another, so a look must show the state after one of them: no
earlier than the last that was over before the look, and no later than the last that had started.
"""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator

from .history import Change, History, Look, Violation


def _seen(state: dict[str, int], what: str) -> list[str] | int | None:
    if what.endswith("/"):
        return sorted(key for key in state if key.startswith(what))
    return state.get(what)


def _guesses(changes: list[Change]) -> Iterator[list[Change]]:
    """The changes that happened, with and without each in which its client died."""
    ways = {True: [True], False: [False], None: [True, False]}
    for happened in itertools.product(*(ways[change.happened] for change in changes)):
        yield list(itertools.compress(changes, happened))


def _check_shelf(changes: list[Change], looks: list[Look]) -> Iterator[Violation]:
    states = [{}]
    for change in changes:
        removed = {key for key, n in change.effect.items() if n is None}
        if change.happened and not removed <= set(states[-1]):
            yield Violation("Catalog", f"{change} removed what should not have been there")
        states.append({key: n for key, n in (states[-1] | change.effect).items() if n is not None})
    started = [change.called for change in changes]
    # One in which its client died is over only when a later one is.
    over = list(itertools.accumulate((change.over for change in changes[::-1]), min))[::-1]
    for look in looks:
        first = bisect.bisect_left(over, look.called)
        last = bisect.bisect_right(started, look.returned)
        allowed = [_seen(state, look.what) for state in states[first : last + 1]]
        if look.found not in allowed:
            yield Violation("Catalog", f"{look} should have found one of {allowed}")


def _check_result(history: History, change: Change) -> Iterator[Violation]:
    answers = {answer.answer for answer in change.answers}
    if change.result == "OutcomeUnknown" and answers not in ({"committed"}, {"refused"}):
        yield Violation("Outcome", f"outcome said {answers or 'nothing'} of {change}")
    elif change.result not in (None, "ok", "Unavailable", "OutcomeUnknown"):
        yield Violation("Catalog", f"{change} was valid")
    elif change.result not in (None, "ok") and not history.during(change.called, change.returned):
        yield Violation("Unharmed", f"{change} had no fault to blame")


def check_catalog(history: History) -> Iterator[Violation]:
    for shelf, changes in history.changes.items():
        looks = history.looks[shelf]
        yield from min((list(_check_shelf(g, looks)) for g in _guesses(changes)), key=len)
        for change in changes:
            yield from _check_result(history, change)
    versions = defaultdict(set)
    for txn in history.transactions:
        if txn.snapshot and txn.begun:
            versions[txn.snapshot].add(txn.version)
    for snapshot, seen in versions.items():
        if len(seen) > 1:
            yield Violation("Catalog", f"snapshot {snapshot} was at versions {sorted(seen)}")
