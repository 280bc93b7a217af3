"""Whom the kernel kills when a stand-in's memory runs out."""

import signal
import time

import pytest

from standins import MIB, StandIns, noise, wait_until
from views.test_large_nodes import stopped_thread


@pytest.fixture
def capped(start_pool) -> StandIns:
    stand_ins = start_pool(1)
    if "saltpan" not in stand_ins.run(0, "print(open('/proc/self/cgroup').read())"):
        pytest.skip("the kernel does not cap these stand-ins")
    return stand_ins


@pytest.mark.open_bug("KN13", shows="rarely")
def test_a_node_outlives_programs_that_are_killed_for_memory(capped: StandIns) -> None:
    code = """
        spilled, objects = np.ones(300 << 20, "u1"), []
        while True:
            objects.append(b"x" * (1000 + len(objects) % 2))
    """
    for _ in range(30):
        assert capped.start(0, code).wait(120) == -signal.SIGKILL
        assert capped.command("ls", check=False).returncode == 0


@pytest.mark.open_bug("KN15", shows="often")
@pytest.mark.parametrize("each_kib", [32, 96 << 10], ids=["small", "control"])
def test_allocations_on_a_full_cache_wait_for_a_late_governor(
    capped: StandIns, each_kib: int
) -> None:
    code = f"""
        input("ready\\n")
        arrays = [np.ones({each_kib} << 10, "u1") for _ in range((96 << 10) // {each_kib})]
    """
    program = capped.start(0, code)
    program.hear()
    filler = capped.connect().create("filler", (160, MIB), "u1")
    filler[:] = noise(0, MIB)

    def is_full() -> bool:
        assert all(filler[at : at + 20].any() for at in range(0, 160, 20))
        return capped.total("memory_used_bytes") > 190 * MIB

    wait_until(is_full, "the cache to fill")
    with stopped_thread(capped.status()["nodes"][0]["pid"], "memory-governor"):
        program.tell()
        time.sleep(1.5)
    assert program.wait(60) == 0
