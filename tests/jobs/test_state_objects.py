"""The objects in `team.state` go on after a restart as they would have without one."""

from collections import Counter, namedtuple

import numpy as np
import pytest

from saltpan._team_state import State

Pair = namedtuple("Pair", "u v")


def run(program, steps, saved=None):
    """What the steps return, and the last commit. `program` sets up a state, and gives its step."""
    state = State(saved)
    step = program(state.values)
    state.enter_loop()
    if saved:
        state.restore(saved)
    return [step() for _ in range(steps)], state.dumps()


def check_restarts(program):
    results, saved = [], None
    for steps in (1, 2, 1):
        more, saved = run(program, steps, saved)
        results += more
    assert results == run(program, 4)[0]


@pytest.mark.parametrize(
    "holding",
    [list, tuple, Pair._make, lambda both: [{"fields": both}]],
    ids=["list", "tuple", "named tuple", "nested"],
)
def test_a_name_for_an_item_of_a_sequence_gets_its_committed_value(holding):
    def program(state):
        u, v = np.zeros(2), Counter()
        state["fields"] = holding((u, v))

        def step():
            u[:] += 1
            v.update("aab")
            return u.tolist(), dict(v), repr(state["fields"])

        return step

    check_restarts(program)


def test_two_keys_for_one_array_stay_one_array():
    def program(state):
        state["current"], state["a"] = None, np.zeros(2)

        def step():
            if state["current"] is None:
                state["current"] = state["a"]
            state["current"] += 1
            return state["a"].tolist()

        return step

    check_restarts(program)


def test_buffers_that_trade_places_keep_their_values():
    def program(state):
        buffers = state["buffers"] = [np.zeros(2), np.zeros(2)]

        def step():
            buffers[1][:] = buffers[0] + 1
            buffers.reverse()
            return repr(buffers)

        return step

    check_restarts(program)


def test_an_item_that_a_step_replaced_stays_as_it_was():
    def program(state):
        state["path"] = [start := np.ones(2)]

        def step():
            state["path"][0] = state["path"][0] + start
            return repr(state["path"])

        return step

    check_restarts(program)


def test_a_generator_does_not_spawn_the_same_children_again():
    def program(state):
        draw = state["draw"] = np.random.default_rng(1)
        return lambda: (draw.random(), draw.spawn(1)[0].random())

    check_restarts(program)


def test_objects_that_pickle_by_reduction_go_on():
    def program(state):
        seeds = state["seeds"] = np.random.SeedSequence(1)
        state["inputs"] = [iter([3, 4, 5, 6, 7])]
        return lambda: (seeds.spawn(1)[0].spawn_key, next(state["inputs"][0]))

    check_restarts(program)


def test_an_aborted_step_does_not_overwrite_what_it_put_in():
    state = State(None)
    state.values.update(best=np.zeros(2))
    state.enter_loop()
    at_start = state.dumps()
    state.values["best"] = mine = np.ones(2)
    state.restore(at_start)
    assert (state.values["best"].tolist(), mine.tolist()) == ([0, 0], [1, 1])
