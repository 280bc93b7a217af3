"""The check of a job's variables does not read back an array that has spilled."""

import pytest

from jobs.launching import python, restartable

_PROGRAM = """
    import resource
    def faults():
        used = resource.getrusage(resource.RUSAGE_THREAD)
        return used.ru_minflt + used.ru_majflt
    for step in team.once():  # The first loop imports modules, which has faults of its own.
        pass
    table = np.ones((400, 2**17))
    table.flags.writeable = sys.argv[1] == "writable"
    first = faults()
    table.sum()
    second = faults()
    for step in team.steps(8):
        table[step.number].sum()
    print((faults() - second) / (second - first))
"""


@pytest.mark.parametrize("case", ["writable", "control"])
def test_steps_that_use_a_row_do_not_sweep_the_array(stand_ins, case):
    with restartable(stand_ins, 1, [*python(_PROGRAM), case]) as job:
        sweeps = float(job.finish())
    print(sweeps)
    assert sweeps < 4
