"""Random programs, each restarted at every step and between its loops."""

import os
import random
import textwrap

import pytest

from jobs.restarting import trials

SEEDS = int(os.environ.get("SALTPAN_PROGRAM_SEEDS", 2))
PROGRAMS_PER_SEED = 5

START = """u, v = (pool.create(f"{home}/{it}", 1, "f8") for it in "uv")
total = team.state["total"] = np.zeros(1)
count = team.state.get("count", 0)
day, scale, seen, first = 0, 1.0, [], u
"""
END = 'moment()\nresult([u[0], v[0], total[0], count, day, seen, team.state.get("sum")])'
ADD = "with step.transaction(u.update()) as (y,):\n    y += "

# Of each pair, the first keeps the rules of docs/jobs.md and the second may break them.
IN_STEPS = (
    [
        ADD + "scale * (step.number + 1)",
        ADD + "total + count",
        "half = step.number / 2\n" + ADD + "half",
        "total += 3",
        'count = team.state["count"] = count + 1',
        'team.state["sum"] = team.state.get("sum", 0) + u[0]',
    ],
    ["day += 1", "u, v = v, u", "seen.append(step.number)", "scale *= 2", ADD + "first[0]"],
)
BETWEEN = (
    ["scale += 1", "half = 9", "seen.append(len(u))", "moment()"],
    [
        "seen.append(total[0])",
        "seen.append(u[0])",
        'seen.append(team.state["total"][0])',
        "first = pool.snapshot(home)[u.name]",
        'total = team.state["total"] = np.ones(1)',
        "total += 1",
        "scale = total[0]",
    ],
)
ENDINGS = (
    ["", "if step.number:\n    step.finish()", "if step.number:\n    step.finish()\n    break"],
    ["step.finish()\nday = 7", "step.finish()\nmoment()\nwith team.repeatable():\n    v[0] = 5"],
)
AROUND = (["", "", "for year in range(2):", "if scale:"], ['if "sum" not in team.state:'])


def generate(draw: random.Random, risk: float) -> str:
    def pick(choices: tuple[list[str], list[str]]) -> str:
        return draw.choice(choices[draw.random() < risk])

    def block(head: str, *lines: str) -> str:
        return f"{head}\n" + textwrap.indent("\n".join(lines), "    " * bool(head))

    parts = [START]
    for _ in range(draw.randint(1, 3)):
        body = [pick(IN_STEPS) for _ in range(draw.randint(1, 3))]
        head = f"for step in team.steps({draw.randint(1, 3)}):"
        parts.append(
            block(pick(AROUND), pick(BETWEEN), block(head, "moment()", *body, pick(ENDINGS)))
        )
    program = "\n".join([*parts, END])
    return draw.choice([program, block("def main():", program) + "\nmain()"])


@pytest.mark.parametrize("seed", range(SEEDS))
@pytest.mark.parametrize("risk", [0, 0.3], ids=["control", "risky"])
def test_only_a_program_that_breaks_a_rule_is_refused_and_none_is_wrong(
    stand_ins, pool, risk, seed
):
    draw, refusals, restarts = random.Random(seed), 0, 0
    programs = [generate(draw, risk) for _ in range(PROGRAMS_PER_SEED)]
    for program, trial in zip(programs, trials(stand_ins, *programs), strict=True):
        print(program, trial, sep="\n")
        refusals, restarts = refusals + len(trial.refusals()), restarts + len(trial.endings)
        assert risk or not (refusals or trial.warnings)
    print(f"{refusals} of {restarts} restarts were refused")
    assert refusals < restarts
