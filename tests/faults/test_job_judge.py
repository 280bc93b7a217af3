"""The judge of a job's record, on a small record that is spoilt in one way at a time."""

import errno
from pathlib import Path
from typing import Any

import pytest

from tests.record.jobs.judge import Judge
from tests.record.jobs.programs import CALM, DISTURBED, OUTPUTS
from tests.record.log import Record


def outputs(made: list[list[int]]) -> dict[str, Any]:
    return {"logged": sorted(made), "files": {f"{way}-0": sorted(made) for way in OUTPUTS}}


@pytest.fixture
def record(tmp_path: Path) -> Record:
    """One rank makes steps at 10, 20 and 30 s. Its node is drained, and a file is read at 21 s."""
    record = Record(tmp_path)
    events = record.events
    for name in (CALM, DISTURBED):
        who = {"job": name, "rank": 0, "pid": 7, "born": 0}
        for step in range(3):
            events["began"].append({"began": step, "t": 10 * step + 10} | who)
            events["offered"].append({"offered": step, "answer": [step], "t": 10 * step + 15} | who)
        events["finished"].append({"finished": 2} | who)
        made = [[step, 0, 7] for step in range(3)]
        audit = {"audit": name, "steps": 4, "made": made, "counts": [3], "field": 1}
        events["audit"].append(audit | outputs(made))
    events["world"].append({"world": [[2, 0]], "step": 2})
    events["exits"].append({"exits": [0, -9], "is_due": True, "t": 40})
    events["looked"].append(
        {"looked": "npy", "node": 0, "t0": 21, "opened": 22, "t1": 39, "counts": [1]}
    )
    harms = [{"kind": "restart", "node": 0, "t": 20}]
    drain = {"episode": "patient-drain", "harms": harms, "beyond": False, "t0": 19, "t1": 39}
    events["episode"].append(drain)
    return record


def test_a_right_record_passes(record: Record) -> None:
    assert Judge(record).found == []


def test_a_restart_may_repeat_an_unsaved_step_and_a_reader_must_not_see_it(record: Record) -> None:
    first, second, _ = (each for each in record.events["began"] if each["job"] == DISTURBED)
    first.update(every=2, saves=False)
    second.update(every=2, saved=0)
    assert [kind for _, kind, _ in Judge(record).found] == ["a reader saw an unsaved step"]
    record.events["looked"].clear()
    record.events["began"].append(first | {"born": 22, "t": 40})
    assert Judge(record).found == []


def test_the_judge_does_not_take_a_jobs_word_that_a_due_step_was_unsaved(record: Record) -> None:
    first, second, _ = (each for each in record.events["began"] if each["job"] == DISTURBED)
    first["saves"], second["saved"] = False, 0
    record.events["looked"].clear()
    record.events["began"].append(first | {"born": 22, "t": 40})
    assert {kind for _, kind, _ in Judge(record).found} == {
        "a step that was due did not save",
        "a restart repeated a committed step",
    }


@pytest.mark.parametrize(
    ("event", "change", "complaint"),
    [
        ("began", {"began": 0, "born": 29}, "a restart repeated a committed step"),
        ("began", {"began": 1}, "a drain cost a step"),
        ("began", {"began": 4}, "a committed step is gone"),
        ("offered", {"answer": [9]}, "a step's answer is not the calm run's"),
        ("finished", {"finished": 1}, "a rank's last state is wrong"),
        ("audit", {"made": [[0, 0, 7], [1, 0, 7]]}, "a step's rows are not there once"),
        ("audit", {"made": [[1, 0, 7], [0, 0, 7], [2, 0, 7]]}, "steps are out of order"),
        ("audit", {"made": [[0, 0, 7], [1, 0, 8], [2, 0, 7]]}, "a part that no rank finished"),
        ("audit", {"counts": [3, 4]}, "a step's updates were not made once"),
        ("audit", {"field": 2}, "the saved field is not the calm run's"),
        ("audit", {"logged": [[0, 0, 7], [1, 0, 7]]}, "the log is not of the committed steps"),
        ("audit", {"files": outputs([[0, 0, 7], [1, 0, 6], [2, 0, 7]])["files"]}, "a file is not"),
        ("audit", {"files": {}}, "a file is not of the committed steps"),
        ("world", {"world": [[1, 0]]}, "the MPI world is not the team"),
        ("exits", {"exits": [0, 1]}, "a job did not see itself through"),
        ("exits", {"is_due": False}, "a job did not see itself through"),
        ("looked", {"counts": [1, 2], "opened": 26}, "a reader saw no single step"),
        ("looked", {"t0": 31, "opened": 32}, "a reader saw an old step"),
        ("looked", {"counts": [2]}, "a reader saw a step that was still open"),
        ("looked", {"error": "", "errno": errno.EIO, "node": 1}, "failed on an unharmed node"),
        ("looked", {"error": "", "errno": errno.ENOENT}, "a read failed with the wrong error"),
    ],
)
def test_each_wrong_record_is_noticed(
    record: Record, event: str, change: dict[str, Any], complaint: str
) -> None:
    record.events[event][-1].update(change, **outputs(change["made"]) if "made" in change else {})
    [kind] = {kind for _, kind, _ in Judge(record).found}
    assert complaint in kind
