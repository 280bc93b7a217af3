"""The promises, as functions of a record."""

from collections import Counter
from collections.abc import Iterable
from statistics import median

from ..layout import ARRAYS, Tile
from . import catalog, contents, order, service
from .history import History, Violation


def violations(history: History) -> list[Violation]:
    """All that is wrong."""
    return [
        *order.check_real_time(history),
        *order.check_outcomes(history),
        *contents.check_contents(history),
        *catalog.check_catalog(history),
        *service.check_bounds(history),
        *service.check_errors(history),
        *service.check_reads(history),
        *service.check_deaths(history),
        *service.check_recovery(history),
    ]


def _bytes(tiles: Iterable[Tile]) -> int:
    return sum(len(t.rows) * len(t.columns) * int(ARRAYS[t.array].dtype[1:]) for t in tiles)


def _longest(waits: Iterable[service.Wait]) -> dict | None:
    wait = max(waits, default=None)
    return wait and {"seconds": round(wait.seconds, 2), "what": wait.what}


def _over(seconds: float, waits: Iterable[service.Wait]) -> dict:
    """How many there are in each episode."""
    return Counter(wait.what.rpartition("(")[2][:-1] for wait in waits if wait.seconds > seconds)


def _spread(seconds: list[float]) -> dict | None:
    if not seconds:
        return None
    return {
        "count": len(seconds),
        "median": round(median(seconds), 2),
        "most": round(max(seconds), 2),
    }


def summary(history: History, found: list[Violation]) -> dict:
    """What was done to the pool, and how it fared."""
    txns, episodes = history.transactions, history.episodes
    commits = [txn for txn in txns if txn.committed and not txn.batch]
    changes = [change for changes in history.changes.values() for change in changes]
    harms = [harm for episode in episodes for harm in episode.harms]
    recovered = [episode for episode in episodes if episode.recovered]
    return {
        "violations": dict(Counter(violation.promise for violation in found)),
        "seconds": round(max(txn.last for txn in txns) - txns[0].called),
        "transactions": len(txns),
        "commits": len(commits),
        "batches": sum(txn.is_batch for txn in commits),
        "walker_transactions": sum(txn.client.endswith("walker") for txn in txns),
        "results": dict(Counter(txn.result or "client died" for txn in txns)),
        "in_doubt": dict(
            Counter(txn.answers[0].answer for txn in txns if txn.in_doubt and txn.answers)
        ),
        "outcomes_asked": sum(len(txn.answers) for txn in txns),
        "reads_checked": sum(len(txn.sights) + len(txn.locked_sights) for txn in txns),
        "read_bytes": _bytes(sight.tile for txn in txns for sight in txn.sights),
        "committed_bytes": _bytes(tile for txn in commits for tile, _ in txn.writes),
        "snapshot_reads": sum(len(txn.sights) for txn in txns if txn.snapshot),
        "catalog_changes": dict(Counter(change.result or "client died" for change in changes)),
        "catalog_looks": sum(map(len, history.looks.values())),
        "programs_frozen": sum(bool(txn.frozen) for txn in txns),
        "client_exits": dict(Counter(str(death.status) for death in history.deaths)),
        "episodes": len(episodes),
        "episodes_beyond_two_losses": sum(episode.beyond for episode in episodes),
        "faults": dict(Counter(harm.kind for harm in harms)),
        "aims": dict(Counter(harm.aim for harm in harms)),
        "longest_end_call": _longest(service.end_calls(history)),
        "longest_end_call_on_an_unharmed_node": _longest(service.end_calls(history, unharmed=True)),
        "longest_commit_stall": _longest(service.commit_gaps(history)),
        "commit_stalls_over_3_s": _over(3, service.commit_gaps(history)),
        "longest_read_on_an_unharmed_node": _longest(service.slow_reads(history)),
        "reads_over_5_s": _over(5, service.slow_reads(history)),
        "longest_lock_wait": _longest(service.lock_waits(history)),
        "seconds_to_full_protection_with_nodes_gone": _spread(
            [episode.repair_s for episode in episodes if episode.repair_s]
        ),
        "seconds_to_full_health_after_faults_end": _spread(
            [e.recovered - e.undone for e in recovered]
        ),
    }
