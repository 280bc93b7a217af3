"""The checker can fail: each promise is broken in a doctored record, beside one that keeps it."""

import contextlib
import itertools
import signal
from dataclasses import asdict

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from history import checks, crossing, large, stamps
from history.checks.history import History
from history.layout import ARRAYS, Tile
from history.record import Episode, Harm, Log, read_all

A = Tile("grid", range(0, 4), range(0, 10))
B = Tile("grid", range(10, 20, 3), range(5, 50, 2))
BYTES = Tile("bytes", range(1, 2), range(4090, 4093))


class Record:
    """Writes events as clients would. A transaction takes a second, unless told otherwise."""

    def __init__(self):
        self.events = []
        self.now = 100.0
        self._stamps = itertools.count(1)

    def add(self, kind, node=0, client="0-worker0", **fields):
        self.events.append({"e": kind, "t": self.now, "node": node, "client": client, **fields})

    def run(self, at, ranges, *, saw=(), end_s=0.5, result="ok", client="0-worker0", **ended):
        stamp = next(self._stamps)
        who = {"stamp": stamp, "client": client}
        declared = [[intent, tile.encode()] for intent, tile in ranges]
        within = {key: ended.pop(key) for key in ("snapshot", "batch") if key in ended}
        self.add("call", ranges=declared, views=True, **within, **who)
        self.now += 0.25
        if at is not None:
            self.add("begun", id=f"t{stamp}", version=at, **who)
            for tile, values in saw:
                summary = stamps.Summary()
                summary.add(values, tile)
                fields = summary.fields(places=tile.array == "log")
                fields["locked"] = "batch" in within and ("update", tile) in ranges
                self.add("saw", tile=tile.encode(), own=False, **fields, **who)
            writes = [[tile.encode(), True] for intent, tile in ranges if intent != "read"]
            self.add("wrote", writes=writes, **who)
            self.add("ending", abort=result == "aborted", dying=False, **who)
        self.now += end_s
        if result:
            self.add("failed" if at is None else "ended", result=result, **ended, **who)
        self.now += 0.25
        return stamp

    @contextlib.contextmanager
    def batch(self, *, at, made=None, result="ok"):
        who = {"stamp": next(self._stamps), "client": "0-batcher"}
        self.add("call", ranges=[], views=False, **who)
        self.add("begun", id=f"t{who['stamp']}", version=at, **who)
        yield who["stamp"]
        self.add("ending", abort=result == "aborted", dying=False, **who)
        self.now += 0.5
        self.add("ended", result=result, version=made, **who)
        self.now += 0.5

    def write(self, *tiles, at, made=None, **how):
        return self.run(at, [("write", tile) for tile in tiles], version=made, **how)

    def append(self, rows, *, at, made=None, row=None, **how):
        tile = Tile.of_rows("log", 0, rows)
        return self.run(at, [("append", tile)], version=made, appended_at=[row], **how)

    def read(self, *seen, at, **how):
        """Each is a tile, and its writer or its values."""
        saw = [(t, stamps.stored(v, t) if isinstance(v, int) else v) for t, v in seen]
        self.run(at, [("read", tile) for tile, _ in seen], saw=saw, **how)

    def read_log(self, *appends, at):
        parts = [stamps.stored(stamp, Tile.of_rows("log", 0, rows)) for stamp, rows in appends]
        values = np.concatenate(parts)
        self.read((Tile.of_rows("log", 0, len(values)), values), at=at)

    def outcome(self, stamp, answer):
        self.add("outcome", id=f"t{stamp}", answer=answer, called=self.now)
        self.now += 1

    def change(self, effect, result="ok", id=None):
        self.add("change", shelf="s", effect=effect)
        self.now += 1
        if result:
            self.add("changed", shelf="s", result=result, id=id)
        self.now += 1

    def look(self, what, found):
        self.add("look", shelf="s", what=what, found=found, called=self.now - 0.1)
        self.now += 1

    def fault(self, kind, *nodes, seconds=60):
        harms = [Harm(kind, node, self.now) for node in nodes]
        ends = self.now + seconds
        self.add("episode", **asdict(Episode(kind, harms, len(nodes) > 2, ends, ends)))

    def broken(self):
        return {each.promise for each in checks.violations(History(self.events))}


@pytest.fixture
def record():
    return Record()


@pytest.mark.parametrize("tile", [A, B, BYTES])
@pytest.mark.parametrize(("seen", "broken"), [(2, None), (1, "Saved or Visible"), (0, "Loud")])
def test_a_read_shows_the_last_commit_not_an_older_one_or_zeros(record, tile, seen, broken):
    record.write(tile, at=1, made=2)
    record.write(tile, at=3, made=4)
    record.read((tile, seen), at=4)
    assert record.broken() == {broken} - {None}


@pytest.mark.parametrize("tile", [A, BYTES])
@pytest.mark.parametrize("harm", [lambda v: v[:, ::-1], lambda v: v ^ (v == v.max())])
def test_one_wrong_bit_or_misplaced_bytes_are_caught(record, tile, harm):
    stamp = record.write(tile, at=1, made=2)
    record.read((tile, harm(stamps.stored(stamp, tile))), at=2)
    assert record.broken() == {"Saved or Visible"}


def test_half_of_a_transaction_is_caught(record):
    first = record.write(A, B, at=1, made=2)
    second = record.write(A, B, at=3, made=4)
    record.read((A, second), (B, first), at=4)
    assert record.broken() == {"Saved or Visible"}


@pytest.mark.parametrize("result", ["ok", "Refused", "OutcomeUnknown"])
@pytest.mark.parametrize(("at", "shown"), [(6, (0, 0)), (6, (1, 0)), (7, (1, 0)), (7, (1, 1))])
def test_a_batch_appears_at_its_version_whole_or_never(record, result, at, shown):
    record.fault("kill", 1)
    with record.batch(at=1, made=7, result=result) as batch:
        a = record.write(A, at=1, made=3, batch=batch)
        b = record.write(B, at=1, made=5, batch=batch)
        if at < 7:
            record.read((A, a * shown[0]), (B, b * shown[1]), at=at)
    if at == 7:
        record.read((A, a * shown[0]), (B, b * shown[1]), at=at)
    record.outcome(batch, "refused" if result == "Refused" else "committed")
    is_whole = shown == (1, 1) and result != "Refused"
    assert (record.broken() == set()) == (shown == (0, 0) or is_whole)


@pytest.mark.parametrize("intent", ["read", "update"])
@pytest.mark.parametrize("sees_sibling", [False, True])
def test_only_the_updates_of_a_part_see_earlier_parts(record, intent, sees_sibling):
    with record.batch(at=1, made=7) as batch:
        values = stamps.stored(record.write(A, at=1, made=3, batch=batch) * sees_sibling, A)
        record.run(1, [(intent, A)], saw=[(A, values)], version=5, batch=batch)
    assert (record.broken() == set()) == (sees_sibling == (intent == "update"))


@pytest.mark.parametrize(
    ("tile", "at", "later_s", "broken"),
    [
        (B, 1, 0, set()),
        (A, 1, 0, {"Serialized"}),
        (BYTES, 1, 0, {"Serialized"}),
        (B, 3, 0, {"Visible"}),
        (B, 1, 0.6, {"Visible"}),
    ],
)
def test_commits_share_a_version_only_as_ranks_that_end_together(record, tile, at, later_s, broken):
    record.write(A, at=1, made=3)
    record.now += later_s - 1
    record.write(tile, at=at, made=3)
    assert record.broken() == broken


def test_a_staged_part_keeps_its_locks(record):
    with record.batch(at=1, made=7) as batch:
        record.write(A, at=1, made=3, batch=batch)
        record.write(A, at=4, made=5)
    assert record.broken() == {"Serialized"}


def test_a_stale_begin_is_caught_however_soon_it_follows(record):
    record.write(A, at=1, made=2)
    record.now -= 0.25 - 1e-6
    record.read((A, 0), at=1)
    assert record.broken() == {"Visible"}


def test_a_begin_may_not_be_older_than_one_that_had_returned(record):
    stamp = record.write(A, at=1, made=2, end_s=5)
    record.now -= 4
    record.read((A, stamp), at=2)
    assert record.broken() == set()
    record.read((A, 0), at=1)
    assert record.broken() == {"Visible"}


@pytest.mark.parametrize(("columns", "broken"), [(6, set()), (7, {"Serialized"})])
def test_holders_of_one_byte_take_turns(record, columns, broken):
    record.write(B, at=1, made=4, end_s=5)
    record.now -= 5
    record.write(Tile("grid", range(13, 14), range(columns, 30, 4)), at=2, made=3)
    assert record.broken() == broken


@pytest.mark.parametrize("result", ["Refused", "Unavailable", "aborted"])
def test_what_was_refused_never_appears(record, result):
    record.fault("kill", 5)
    stamp = record.write(A, at=1, result=result)
    record.read((A, 0), at=3)
    assert record.broken() == set()
    record.read((A, stamp), at=5)
    assert record.broken() == {"Refused"}


@pytest.mark.parametrize(
    ("result", "answers", "broken"),
    [
        ("OutcomeUnknown", ["committed", "committed"], set()),
        ("OutcomeUnknown", ["refused", "committed"], {"Outcome"}),
        ("OutcomeUnknown", [], {"Outcome"}),
        (None, ["NotFound"], {"Outcome"}),
        ("ok", ["refused"], {"Outcome"}),
        ("Refused", ["committed"], {"Outcome"}),
    ],
)
def test_outcome_is_final(record, result, answers, broken):
    record.fault("kill", 5)
    stamp = record.write(A, at=1, made=2, result=result)
    for answer in answers:
        record.outcome(stamp, answer)
    assert record.broken() == broken


@pytest.mark.parametrize(
    ("result", "answers", "broken"),
    [
        ("Refused", ["committed", "refused"], set()),
        ("Refused", ["refused", "committed"], {"Outcome"}),
        ("ok", ["refused"], {"Outcome"}),
    ],
)
def test_a_staged_part_is_refused_only_with_its_batch(record, result, answers, broken):
    record.fault("kill", 5)
    with record.batch(at=1, made=7, result=result) as batch:
        part = record.write(A, at=1, made=3, batch=batch)
    for answer in answers:
        record.outcome(part, answer)
    assert record.broken() == broken


@pytest.mark.parametrize(
    ("sights", "fine"),
    [
        ([(0, 0), (1, 1)], True),
        ([(1, 1), (1, 1)], True),
        ([(1, 1), (0, 0)], False),
        ([(1, 0), (1, 1)], False),
    ],
)
def test_a_commit_in_doubt_appears_once_and_whole(record, sights, fine):
    stamp = record.write(A, B, at=1, result=None)
    for version, (a, b) in enumerate(sights, 2):
        record.read((A, a * stamp), (B, b * stamp), at=version)
    record.outcome(stamp, "committed")
    assert (record.broken() == set()) == fine


def test_a_commit_in_doubt_is_visible_once_outcome_says_so(record):
    record.outcome(record.write(A, at=1, result=None), "committed")
    record.read((A, 0), at=5)
    assert record.broken() == {"Loud"}


def test_a_commit_in_doubt_cannot_land_on_the_next_holder(record):
    late = record.write(A, at=1, result=None)
    record.write(A, at=3, made=4)
    record.read((A, late), at=6)
    record.outcome(late, "committed")
    assert record.broken() == {"Saved or Visible"}


@pytest.mark.parametrize(("row", "broken"), [(5, set()), (2, {"Serialized"}), (6, {"Serialized"})])
def test_appends_leave_no_hole_and_never_overlap(record, row, broken):
    first = record.append(2, at=1, made=2, row=0)
    doubtful = record.append(3, at=2, result=None)
    record.outcome(doubtful, "committed")
    last = record.append(1, at=3, made=4, row=row)
    record.read_log((first, 2), (doubtful, 3), (last, 1), at=4)
    assert record.broken() == broken


def test_a_log_that_is_too_short_is_caught(record):
    first = record.append(2, at=1, made=2, row=0)
    record.append(1, at=2, made=3, row=2)
    record.read_log((first, 2), at=3)
    assert record.broken() == {"Saved or Visible"}


@pytest.mark.parametrize(
    ("kind", "node", "broken"),
    [("pause", 0, set()), ("pause", 1, {"Bounded"}), ("isolate", 0, {"Bounded"})],
)
def test_only_its_own_stopped_node_excuses_a_slow_end_call(record, kind, node, broken):
    record.fault(kind, node)
    record.write(A, at=1, made=2, end_s=10.1)
    assert record.broken() == broken


def test_an_end_call_that_never_returns_is_caught(record):
    record.outcome(record.write(A, at=1, result=None, end_s=12), "refused")
    record.add("exit", status="stopped")
    assert record.broken() == {"Bounded"}


@pytest.mark.parametrize(("probe", "promise"), [("pulse", "Progress"), ("ring", "Locks freed")])
@pytest.mark.parametrize(("down", "owed"), [((1, 2), True), ((0, 1), False), ((1, 2, 3), False)])
def test_the_others_go_on_while_two_are_down(record, probe, promise, down, owed):
    record.write(A, at=1, made=2, client=f"0-{probe}")
    record.fault("kill", *down)
    for _ in range(11):
        record.write(A, at=None, result="Unavailable", client=f"0-{probe}")
    record.write(A, at=3, made=4, client=f"0-{probe}")
    assert record.broken() == ({promise} if owed else set())


@pytest.mark.parametrize(
    ("down", "array", "broken"),
    [((1, 2), "grid", {"Saved"}), ((1, 2, 3), "grid", set()), ((1, 2, 3), "field", {"Loud"})],
)
def test_bytes_are_lost_only_beyond_two_losses(record, down, array, broken):
    record.fault("kill", *down)
    record.run(None, [("read", A)], result="RangeLost", lost=[f"history/{array}", 0, 8])
    assert record.broken() == broken


@pytest.mark.parametrize(("down", "broken"), [((1, 2), {"Unharmed"}), ((1, 2, 3), set())])
def test_two_other_losses_never_kill_a_program(record, down, broken):
    record.fault("kill", *down)
    record.run(1, [("read", A)], result=None)
    record.add("exit", status=-signal.SIGBUS)
    assert record.broken() == broken


@pytest.mark.parametrize(
    ("kind", "intent", "away_s", "broken"),
    [
        ("kill", "read", 5, {"Unharmed"}),
        ("wipe", "read", 5, {"Unharmed"}),
        ("kill", "read", 65, set()),
        ("kill", "update", 5, set()),
        ("isolate", "read", 5, set()),
    ],
)
def test_a_restart_of_its_own_node_never_kills_a_reader(record, kind, intent, away_s, broken):
    record.add("call", stamp=9, ranges=[[intent, A.encode()]], views=True)
    record.add("begun", stamp=9, id="t9", version=1)
    record.fault(kind, 0, seconds=away_s)
    record.now += away_s
    record.add("exit", status=-signal.SIGBUS)
    assert record.broken() == broken


@pytest.mark.parametrize(("second_fault_s", "broken"), [(20, {"Reads"}), (60, set())])
def test_a_read_may_not_go_on_failing_once_the_pool_is_whole(record, second_fault_s, broken):
    record.fault("isolate", 0, seconds=20)
    record.add("call", stamp=9, ranges=[["read", A.encode()]], views=False)
    record.add("begun", stamp=9, id="t9", version=1)
    record.now += 20
    record.fault("isolate", 0, seconds=second_fault_s)
    record.now += 40
    record.add("failed", stamp=9, result="Unavailable")
    assert record.broken() == broken


def test_a_healthy_pool_refuses_nothing(record):
    record.write(A, at=1, result="Refused")
    assert record.broken() == {"Unharmed"}


@pytest.mark.parametrize(("end_s", "broken"), [(15.5, set()), (16.5, {"Bounded"})])
def test_an_end_call_is_excused_only_the_time_that_its_program_was_frozen(record, end_s, broken):
    stamp = record.write(A, at=1, made=2, end_s=end_s)
    record.now -= 12
    record.add("freezing", stamp=stamp, seconds=6)
    assert record.broken() == broken


@pytest.mark.parametrize(
    ("result", "answer", "may_find"),
    [
        ("ok", None, {2}),
        ("Unavailable", None, {1}),
        ("OutcomeUnknown", "committed", {2}),
        ("OutcomeUnknown", "refused", {1}),
        (None, None, {1, 2}),
    ],
)
@pytest.mark.parametrize("found", [None, 1, 2])
def test_a_change_to_the_catalog_shows_if_it_happened(record, result, answer, may_find, found):
    record.fault("kill", 5)
    record.change({"board": 1})
    record.change({"board": 2}, result, id=answer and "t0")
    if answer:
        record.outcome(0, answer)
    record.look("board", found)
    assert record.broken() == (set() if found in may_find else {"Catalog"})


@pytest.mark.parametrize(("found", "fine"), [([1, 1], True), ([2, 2], True), ([1, 2], False)])
def test_a_change_in_which_its_client_died_is_settled_by_the_next(record, found, fine):
    record.change({"board": 1, "snapshot/1": 1})
    record.change({"board": 2}, None)
    record.change({"snapshot/1": None})
    for n in found:
        record.look("board", n)
    assert (record.broken() == set()) == fine


@pytest.mark.parametrize("listed", [False, True])
@pytest.mark.parametrize(
    ("made", "deleted", "fine"),
    [("ok", False, True), (None, False, True), ("ok", True, False), ("Unavailable", False, False)],
)
def test_clearing_up_hides_no_snapshot_that_should_not_exist(record, made, deleted, fine, listed):
    record.fault("kill", 5)
    record.change({"snapshot/1": 1}, made)
    if deleted:
        record.change({"snapshot/1": None})
    if listed:
        record.look("snapshot/", ["snapshot/1"])
    record.change({"snapshot/1": None})
    record.look("snapshot/", [])
    assert record.broken() == (set() if fine else {"Catalog"})


@pytest.mark.parametrize(("names", "fine"), [("a", True), ("b", True), ("ab", False), ("", False)])
def test_a_rename_is_seen_whole(record, names, fine):
    record.change({"array/a": 1})
    record.change({"array/a": None, "array/b": 1})
    record.now -= 1.5
    record.look("array/", [f"array/{name}" for name in names])
    assert (record.broken() == set()) == fine


@pytest.mark.parametrize(
    ("reads", "broken"),
    [
        ([(3, 1), (3, 1)], set()),
        ([(3, 2)], {"Saved or Visible"}),
        ([(1, 0)], {"Visible"}),
        ([(3, 1), (5, 2)], {"Catalog"}),
    ],
)
def test_a_snapshot_shows_the_moment_of_its_creation(record, reads, broken):
    record.write(A, at=1, made=2)
    record.change({"snapshot/1": 1})
    record.write(A, at=4, made=5)
    for version, writer in reads:
        record.read((A, writer), at=version, snapshot="shelves/s/1")
    assert record.broken() == broken


_axes = st.builds(range, st.integers(0, 40), st.integers(0, 90), st.integers(1, 7))


@given(_axes, _axes)
def test_tiles_overlap_when_they_share_an_element(a, b):
    columns = range(ARRAYS["grid"].columns)
    assert Tile("grid", a, columns).overlaps(Tile("grid", b, columns)) == bool(set(a) & set(b))


def test_a_record_may_be_torn_only_by_a_power_cut(tmp_path):
    def tear(log):
        with log.path.open("a") as file:
            file.write('{"e": "cal')

    tear(Log(tmp_path, 0, "client"))
    restarted = Log(tmp_path, 0, "client")
    assert [event["e"] for event in read_all(tmp_path)] == ["start", "start"]
    tear(restarted)
    restarted.add("trouble", what="swallowed")
    restarted.add("trouble", what="behind a damaged line")
    with pytest.raises(ValueError, match="damaged"):
        list(read_all(tmp_path))


def large_violations(*events):
    """Of events in the order of their times, all from one client of large.py's ocean."""
    common = {"node": 0, "client": "0-large-ocean"}
    history = History(common | {"t": 10.0 * at} | event for at, event in enumerate(events, 1))
    return [violation.split(":")[0] for violation in large.check(history)[0]]


@pytest.mark.parametrize("is_seen", [True, False])
@pytest.mark.parametrize("refused", ["part", "batch", None])
def test_a_ranks_part_shows_only_if_it_and_its_batch_commit(refused, is_seen):
    box, shape = [[0, 2], [0, 2], [0, 9]], (2, 2, 9)
    seen = crossing.values(5, shape) if is_seen else np.full(shape, crossing.FILL, "u4")
    ends = {"part": {"version": None}, "batch": {"version": 8}, refused: {"refused": True}}
    found = large_violations(
        {"e": "put", "id": "part", "box": box, "stamp": 5, "held": 3, "locked": True, "batch": "b"},
        {"e": "done", "id": "part", **ends["part"]},
        {"e": "put", "id": "b", "box": None},
        {"e": "done", "id": "b", **ends["batch"]},
        {"e": "read", "box": box, "version": 9, "crc": crossing.crc(seen), "called": 49},
    )
    assert found == ([] if is_seen == (refused is None) else ["Visible"])


@pytest.mark.parametrize(
    ("happened", "seen", "found"),
    [
        (True, "new", []),
        (True, "old", ["Visible"]),
        (False, "old", []),
        (False, "new", ["Visible"]),
        (None, "old", []),
        (None, "new", []),
        (None, "half", ["Visible"]),
    ],
)
def test_a_look_at_a_ledger_shows_its_last_whole_change(happened, seen, found):
    states = {"old": {"a": 1, "b": 1}, "new": {"a": 2, "b": 2}, "half": {"a": 2, "b": 1}}
    assert found == large_violations(
        {"e": "changing", "of": 0, "step": "append", "state": states["old"]},
        {"e": "changed", "of": 0, "happened": True},
        {"e": "changing", "of": 0, "step": "restore", "state": states["new"]},
        {"e": "start"} if happened is None else {"e": "changed", "of": 0, "happened": happened},
        {"e": "ledger", "of": 0, "state": states[seen], "called": 49},
    )


@pytest.mark.parametrize(("zeroed_rows", "broken"), [(0, set()), (1, {"Loud"}), (2, {"Loud"})])
def test_zeros_for_written_cells_are_told_from_those_of_unwritten_ones(zeroed_rows, broken):
    record = Record()
    written, both = Tile("field", range(2), range(10)), Tile("field", range(4), range(10))
    values = stamps.stored(record.write(written, at=1, made=2), both)
    values[2 - zeroed_rows :] = 0
    record.read((both, values), at=2)
    assert record.broken() == broken
