"""What a pool of just three failure domains takes, and can do without."""

import pytest

import saltpan
from operations.test_what_is_safe import site, status, stop, those
from standins import MIB, running, wait_until


@pytest.mark.open_bug("VOT4")
@pytest.mark.parametrize("racks", ["aaabbbc", "abcabca"], ids=["uneven", "control"])
def test_scratch_is_not_bounded_by_a_small_rack(second_user, racks):
    with running(7, "--flash", "100MiB") as nodes:
        nodes.command("down")
        for node, rack in enumerate(racks):
            config = nodes.dir / "conf" / f"node-{node}.toml"
            config.write_text(f'{config.read_text()}domain = "{rack}"\n')
        nodes.up()
        nodes.wait_for_health()
        code = """
            a = pool.create("work", (320, 1 << 17), "i8", scratch=True)
            try:
                for row in range(0, len(a), 20):
                    a[row : row + 20] = np.random.default_rng(row).integers(0, 2**63, (20, 1 << 17))
            except saltpan.NoSpace as error:
                print(error)
        """
        assert nodes.start(0, code, uid=second_user, imports="import numpy.random\n").finish() == ""


@pytest.mark.waits
@pytest.mark.open_bug("VOT5", raises=saltpan.Refused)
def test_commits_go_on_without_a_rack_that_hold_has_agreed_to():
    with site(9, lambda node: {"domain": f"r{node % 3}"}) as cluster:
        array = saltpan.connect(cluster.dir, node=0).open("a")
        if cluster.run(0, "hold", "--domain", "r2", "--for", "2h")[0] == 0:
            stop(cluster, 2, 5, 8)
            wait_until(lambda: len(those(status(cluster), "state", "down")) == 3, "the leases")
        array[:MIB] = 2
