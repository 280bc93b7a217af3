"""The record checker's judge, on small records that are written by hand."""

import json

import pytest

from tests.record.judge.calls import Judge
from tests.record.log import Record
from tests.record.mutations import slow_end_call

_GONE = 'array "rake" has no version 7 any more; begin again, or keep versions with a snapshot'
_LULL = {"lull": 50, "t": 70, "slowed": 1}
_OTHER_ROWS = "so its update range now means other rows; run it again"
_TWO_LENGTHS = f'array "shelf/a" had another length for one part than for another, {_OTHER_ROWS}'


@pytest.fixture
def judge(tmp_path):
    """Returns the kinds of violation in a record of these lines."""

    def run(*lines):
        (tmp_path / "records").mkdir()
        (tmp_path / "records/all.jsonl").write_text("\n".join(map(json.dumps, lines)))
        return [f"{promise}: {kind}" for promise, kind, _ in Judge(Record(tmp_path)).found]

    return run


def call(number, kind, t0, **facts):
    usual = {"op": number, "kind": kind, "role": "raker", "life": 1, "node": 0, "result": "ok"}
    return usual | {"t0": t0, "t1": t0 + 1} | facts


def refused_assignment(number):
    refusal = {"result": "Refused", "error": "`saltpan unlock` broke its locks"}
    return call(number, "assign", 60, effects=[["field#1", "stamp", [[0, 1, 1]] * 4]], **refusal)


def outage(node, at, away_s=1, **facts):
    return [{"ended": node, "t0": at, "t1": at + 0.1} | facts, {"started": node, "t": at + away_s}]


_DEATHS = {
    "a written view, after a crash": ("comb", outage(0, 20), True),
    "a written view, after a clean stop": ("comb", outage(0, 20, is_clean=True), False),
    "a written view, after another's crash": ("comb", outage(1, 20), False),
    "a written view, after an earlier crash": ("comb", outage(0, 2), False),
    "a read view, after a crash": ("field", outage(0, 20), False),
    "its node stayed away": ("field", outage(0, 20, 65), True),
    "the directory was rebuilt": ("field", [*outage(0, 20), {"rebuilt": 1, "t": 20.5}], True),
    "room was short": ("field", [*outage(0, 20), {"gauge": 0, "flash": 0.9, "t": 21}], True),
}


@pytest.mark.parametrize(("name", "lines", "is_due"), _DEATHS.values(), ids=_DEATHS)
def test_a_restart_excuses_only_the_deaths_that_are_documented(judge, name, lines, is_due):
    view = call(1, "txn", 10, t1=99, view=True, intents=[["field#1", "read"], ["comb#2", "write"]])
    text = f'cannot reach bytes 0..8 of array "{name}"'
    found = judge(*lines, view, {"died": 1, "role": "raker", "code": -7, "t": 90, "text": text})
    assert [each.split(":")[0] for each in found] == ["37"] * (not is_due)


@pytest.mark.parametrize(
    "changed",
    [
        {},
        {"target": "1.1.2"},
        {"target": "0.1.3"},
        {"locked": "comb"},
        {"t0": 62},
        {"said": "committed"},
        {"target": "0.1.4"},
    ],
    ids=str,
)
def test_an_assignment_is_refused_only_by_one_who_can_have_meant_it(judge, changed):
    assignment = refused_assignment(1)
    meddling = call(2, "meddle", 60.5, target="0.1.2", locked="field") | changed
    other = call(3, "txn", 60, id="0.1.3")
    ended = "transaction 0.1.4 has ended, or its node has lost its lease"
    unbegun = call(4, "txn", 40, t1=61, result="Unavailable", error=ended)
    found = judge(_LULL, assignment, meddling, other, unbegun)
    assert found == ["60: Refused in a whole pool"] * bool(changed)


@pytest.mark.parametrize(("second_target", "unexplained"), [("0.1.2", 1), ("0.1.3", 0)])
def test_one_broken_lock_explains_one_refusal(judge, second_target, unexplained):
    lines = [refused_assignment(1), refused_assignment(2) | {"t1": 60.6}]
    lines += [call(3, "meddle", 60.5, target="0.1.2", locked="field")]
    lines += [call(4, "meddle", 60.7, target=second_target, locked="field")]
    assert judge(_LULL, *lines) == ["60: Refused in a whole pool"] * unexplained


@pytest.mark.parametrize(
    ("harm", "node", "at", "read", "is_due"),
    [
        pytest.param("kill", 0, 20, {}, True, id="its node ended, and it does not wait"),
        pytest.param("restart", 0, 20, {}, False, id="its node was back within the wait"),
        pytest.param("kill", 1, 20, {}, False, id="another node ended"),
        pytest.param("kill", 0, 2, {}, False, id="its node had ended before"),
        pytest.param("kill", 0, 90, {}, False, id="its node ended afterwards"),
        pytest.param("pause", 0, 20, {}, False, id="its node was paused"),
        pytest.param("kill", 0, 20, {"snapshot": 7}, False, id="it has a name"),
        pytest.param("kill", 0, 20, {"error": "no leader"}, False, id="another error"),
    ],
)
def test_a_snapshot_loses_its_version_only_with_its_own_node(judge, harm, node, at, read, is_due):
    harms = [{"kind": harm, "node": node, "t": at}]
    lines = [{"episode": "pair", "harms": harms, "beyond": False, "t0": at, "t1": at + 2}]
    lines += outage(node, at, wait_s=0 if harm == "kill" else 60) * (harm != "pause")
    lines += [{"lull": 50, "t": 70, "slowed": 1}]
    facts = {"snapshot": True, "since": 10, "result": "Unavailable", "error": _GONE} | read
    found = judge(*lines, call(1, "txn", 60, **facts))
    assert found == [] if is_due else "60: Unavailable in a whole pool" in found


@pytest.mark.parametrize(
    ("target", "at", "is_due"),
    [("0.1.2", 60.5, True), ("0.1.3", 60.5, False), ("0.1.2", 62, False)],
    ids=["by its id", "another's id", "afterwards"],
)
def test_a_wait_for_locks_ends_early_only_if_somebody_ended_it(judge, target, at, is_due):
    error = "transaction 0.1.2 has ended, or its node has lost its lease; begin again"
    waiter = call(1, "txn", 60, result="Unavailable", error=error)
    found = judge({"lull": 50, "t": 70, "slowed": 1}, waiter, call(2, "meddle", at, target=target))
    assert found == ["60: Unavailable in a whole pool"] * (not is_due)


def part(number, t0, rows, key="shelf#1"):
    """An update of the rows from 20 to 30, in an array of this length."""
    past_ends = [[key, "shelf/a", [20, 30, 1], rows - 20]]
    return call(number, "txn", t0, part_of=1, tq=t0, tb=t0 + 0.5, past_ends=past_ends)


def change(t0, way="append", key="shelf#1"):
    return call(4, "txn", t0, effects=[[key, way, [[0, 4, 1]]]])


_CHANGES = {
    "it grew": ({}, True),
    "it shrank": ({"second": part(3, 20, 21), "change": change(15, "cut")}, True),
    "the first got no rows": ({"first": part(2, 10, 20)}, True),
    "one length": ({"second": part(3, 20, 23)}, False),
    "one part": ({"second": call(3, "txn", 20, part_of=1)}, False),
    "two ranges of one part": (
        {
            "first": part(2, 15, 23) | {"past_ends": part(2, 15, 20)["past_ends"] * 2},
            "second": call(3, "txn", 20, part_of=1),
        },
        False,
    ),
    "a part was not staged": ({"second": part(3, 20, 27) | {"result": "Abort"}}, False),
    "another batch's part": ({"second": part(3, 20, 27) | {"part_of": 5}}, False),
    "two arrays": ({"second": part(3, 20, 27, "shelf#2")}, False),
    "another array grew": ({"change": change(15, key="shelf#2")}, False),
    "it was cut instead": ({"change": change(15, "cut")}, False),
    "it grew before both": ({"change": change(5)}, False),
    "it grew after both": ({"change": change(25)}, False),
    "the append failed": ({"change": change(15) | {"result": "Abort"}}, False),
    "another name": ({"error": _TWO_LENGTHS.replace("shelf/a", "shelf/b")}, False),
    "unknown words": ({"error": f"something happened, {_OTHER_ROWS}"}, False),
}


@pytest.mark.parametrize(("changed", "is_due"), _CHANGES.values(), ids=_CHANGES)
def test_a_batch_is_refused_for_two_lengths_only_if_its_parts_saw_two(judge, changed, is_due):
    usual = {"first": part(2, 10, 23), "change": change(15), "second": part(3, 20, 27)}
    *calls, error = (usual | {"error": _TWO_LENGTHS} | changed).values()
    names = {"shelf/a": "shelf#1", "shelf/b": "shelf#2"}
    look = call(6, "forget", 0, before=names, after=names, looked=1)
    batch = call(1, "batch", 2, t1=30, version=0, result="Refused", error=error)
    other = call(5, "batch", 2, version=0)
    found = judge(look, batch, other, *calls)
    assert [each.split(":")[0] for each in found] == ["16"] * (not is_due)


@pytest.mark.parametrize(("seconds", "is_late"), [(0.9, False), (1.1, True)])
def test_a_node_has_a_second_to_miss_its_files(judge, seconds, is_late):
    found = judge({"unnoticed_s": seconds, "t0": 10, "t": 12, "slowed": 1})
    assert found == ["68: deleted files were found late"] * is_late


_REWRITES = {
    "an append": ({}, True),
    "an append in doubt": ({"result": "OutcomeUnknown"}, True),
    "a region": ({"way": "region"}, False),
    "another dataset's append": ({"name": "days"}, False),
    "a refused append": ({"result": "Refused", "error": "no leader", "t0": 49.5, "t1": 61}, False),
    "an earlier append": ({"t0": 55, "t1": 56}, False),
    "a later append": ({"t0": 62, "t1": 63}, False),
}


@pytest.mark.parametrize("lulls", [[_LULL], []], ids=["whole pool", "amid faults"])
@pytest.mark.parametrize(("changed", "is_due"), _REWRITES.values(), ids=_REWRITES)
def test_a_region_loses_its_arrays_only_to_a_rewrite(judge, changed, is_due, lulls):
    error = "a variable of 'casts' was replaced or deleted meanwhile, so nothing was changed"
    region = call(1, "dataset", 60, name="casts", way="region", result="Refused", error=error)
    append = call(2, "dataset", 49.5, t1=61, name="casts", way="xarray") | changed
    assert judge(*lulls, region, append) == ["24: missed what was there"] * (not is_due)


_APPENDS = {
    "it was staged": ({}, {}, True),
    "it ended later": ({"te": 22, "t1": 23}, {}, False),
    "it was aborted": ({"result": "Abort"}, {}, False),
    "another batch's": ({"part_of": 5}, {}, False),
    "to another array": ({"intents": [["shelf#2", "append"]]}, {}, False),
    "it only wrote": ({"intents": [["shelf#1", "write"]]}, {}, False),
    "the range was within the array": ({}, {"past_ends": []}, False),
    "another name": ({}, {"past_ends": [["shelf#1", "shelf/b", [20, 30, 1], 3]]}, False),
    "other words": ({}, {"error": "bad value"}, False),
}


@pytest.mark.parametrize(("append", "refused", "is_due"), _APPENDS.values(), ids=_APPENDS)
def test_a_part_is_turned_down_only_for_rows_that_were_staged(judge, append, refused, is_due):
    error = (
        'this batch has appended to array "shelf/a", and a part\'s range cannot reach those rows'
    )
    batches = [call(n, "batch", 2, t1=30, version=0, result="Abort") for n in (1, 5)]
    first = call(2, "txn", 10, part_of=1, te=10.5, intents=[["shelf#1", "append"]]) | append
    second = part(3, 20, 23) | {"result": "ValueError", "error": error} | refused
    assert judge(*batches, first, second) == ["24: raised ValueError"] * (not is_due)


_MISSES = {
    "it was staged": ({}, {}, True),
    "it ended later": ({"te": 22, "t1": 23}, {}, False),
    "it was aborted": ({"result": "Abort"}, {}, False),
    "it had some rows": ({"past_ends": [["shelf#1", "shelf/a", [20, 30, 1], 3]]}, {}, False),
    "to another array": ({}, {"intents": [["shelf#2", "append"]]}, False),
}


@pytest.mark.parametrize(("missed", "refused", "is_due"), _MISSES.values(), ids=_MISSES)
def test_an_append_is_turned_down_only_for_rows_that_a_part_missed(judge, missed, refused, is_due):
    error = 'this batch has named rows beyond the end of array "shelf/a", and cannot reach'
    batch = call(1, "batch", 2, t1=30, version=0, result="Abort")
    first = part(2, 10, 20) | {"te": 10.5} | missed
    second = call(3, "txn", 20, part_of=1, intents=[["shelf#1", "append"]]) | refused
    second |= {"result": "ValueError", "error": error}
    assert judge(batch, first, second) == ["24: raised ValueError"] * (not is_due)


_STOP = {"stopped": "", "t0": 10, "t1": 13}, {"forced": 0, "t0": 5, "t1": 14}


@pytest.mark.parametrize(
    ("t0", "result", "found"),
    [
        (11, "ok", ["89: served before a forced recovery was accepted"]),
        (11, "InDoubt", []),
        (15, "ok", []),
        (15, "InDoubt", ["89: InDoubt although nothing was in doubt"]),
    ],
)
def test_users_are_stopped_from_a_forced_recovery_until_it_is_accepted(judge, t0, result, found):
    assert judge(*_STOP, call(1, "txn", t0, result=result, version=0)) == found


@pytest.mark.parametrize("stop", [_STOP, ()], ids=["control", "nobody"])
def test_a_restart_without_proof_must_stop_the_users(judge, stop):
    found = judge(*stop, {"unproved": [1, 2], "t0": 4, "t1": 15})
    assert found == ["89: a forced recovery stopped nobody"] * (not stop)


def episode(t0, t1, kind, node=0):
    harms = [{"kind": kind, "node": node, "t": t0}]
    return {"episode": "pair", "harms": harms, "beyond": False, "t0": t0, "t1": t1, "mended": t1}


def write(number, t0, name="field", **facts):
    return call(number, "assign", t0, effects=[[f"{name}#1", "stamp", [[0, 1, 1]] * 4]], **facts)


_ARCHIVED = call(2, "freeze", 10, name="field")
_CHANGES = {
    "a write meanwhile": ([_ARCHIVED, write(3, 60.5)], True),
    "a second archiving": ([call(2, "freeze", 60.5, name="field")], True),
    "no change": ([_ARCHIVED], False),
    "an earlier write": ([_ARCHIVED, write(3, 55)], False),
    "a later write": ([_ARCHIVED, write(3, 62)], False),
    "a write to another array": ([_ARCHIVED, write(3, 60.5, "comb")], False),
    "a refused write": ([_ARCHIVED, write(3, 45, t1=60.5, result="Refused", error="")], False),
    "no earlier store": ([write(3, 60.5)], False),
}


@pytest.mark.parametrize(("lines", "is_due"), _CHANGES.values(), ids=_CHANGES)
def test_archiving_may_leave_bytes_on_other_files_only_after_a_change(judge, lines, is_due):
    error = "8 bytes of 'field' still rest on other files or stores"
    freezing = call(1, "freeze", 60, name="field", result="Unavailable", error=error)
    kinds = ["140: archiving blamed a change that nobody made", "60: Unavailable in a whole pool"]
    assert judge(_LULL, freezing, *lines) == kinds * (not is_due)


@pytest.mark.parametrize(
    ("facts", "outage_at", "complaints"),
    [
        ({"result": "Unavailable", "error": "s3://shaky/a: refused"}, 59, []),
        ({"result": "Unavailable", "error": "s3://shaky/a: refused"}, 52, ["60"]),
        ({"result": "Unavailable", "error": "s3://steady/a: refused"}, 59, ["60"]),
        ({"result": "Unavailable", "error": "no leader"}, 59, ["60"]),
        ({"result": "RangeLost", "error": "s3://shaky/a is gone"}, 59, ["60", "146"]),
        ({"own_error": "refused"}, 59, []),
        ({"own_error": "refused"}, 52, ["148"]),
    ],
)
def test_an_outage_of_s3_excuses_only_the_calls_that_meet_it(judge, facts, outage_at, complaints):
    outage = {"outage": "kill", "t0": outage_at, "t1": outage_at + 5}
    found = judge(_LULL, outage, call(1, "graze", 60, **facts))
    assert [each.split(":")[0] for each in found] == complaints


@pytest.mark.parametrize(
    ("recalled", "harm", "complaints"),
    [
        (3, episode(20, 25, "kill"), []),
        (0, episode(20, 25, "kill"), ["122"]),
        (2, episode(20, 25, "kill"), ["122"]),
        (0, episode(20, 25, "wipe", node=1), ["122"]),
        (0, episode(20, 25, "wipe"), []),
        (6, episode(20, 25, "wipe"), ["123"]),
        (0, episode(12, 25, "kill"), []),
        (0, episode(20, 45, "kill"), []),
    ],
)
def test_a_jobs_record_goes_only_with_its_disk_or_a_crash_at_its_end(
    judge, recalled, harm, complaints
):
    job = call(1, "job", 10, commits=3)
    recall = call(2, "recall", 40, node=2, of_job=1, recalled=recalled)
    assert [each.split(":")[0] for each in judge(job, recall, harm, *outage(0, 20))] == complaints


def test_the_mutation_of_a_slow_end_call_avoids_a_paused_node_and_a_starved_machine(tmp_path):
    """RCK8."""
    record = Record(tmp_path)
    for number, t0 in (1, 20), (2, 60):
        record.ops[number] = write(number, t0, te=t0, cv=number) | {"kind": "txn"}
    record.events["episode"].append(episode(15, 25, "pause"))
    record.events["starved"].append({"starved": 4, "t": 58})
    slow_end_call(record)
    assert [kind for _, kind, _ in Judge(record).found] == ["an end call took over 10 s"]
