"""What bfc7fe74, 406616a7 and 668aae01 stored comes whole through `saltpan upgrade`.

The makers in `formats` wrote the pools under those commits, and saved what they showed.
"""

import shutil
import subprocess
import time
from pathlib import Path

import pytest

import saltpan
from formats.releases import NODES, OldPool, check_contents, old_pool
from security import users
from security.users import ALICE, BOB, CAROL, acting
from standins import COMMAND

KILLED = ["bfc7fe74-killed", "406616a7-killed", "668aae01-killed"]
STOPPED = ["bfc7fe74-stopped", "668aae01-stopped"]


def seen(pool: saltpan.Pool, name: str, snapshot: str | None = None) -> set[float]:
    """Just after a start, the pool neither gives nor refuses a replaced array (SHR6)."""
    deadline = time.monotonic() + 30
    while True:
        try:
            return users.seen(pool, name, snapshot)
        except saltpan.Unavailable as error:
            if "who holds" not in str(error) or time.monotonic() > deadline:
                raise
        time.sleep(0.2)


def upgrade_and_start(old: OldPool) -> None:
    old.command("upgrade")
    old.up()


@pytest.mark.parametrize("archive", STOPPED + KILLED)
def test_a_pool_comes_through_whole_and_works_on(archive: str) -> None:
    with old_pool(archive) as old:
        assert "run `saltpan upgrade`" in old.refusal_of("up")
        before = old.flash()
        assert "No shard moves" in old.command("upgrade", "--dry-run").stdout
        assert old.flash() == before
        old.command("upgrade")
        assert "nothing to upgrade" in old.command("upgrade").stdout
        shards = {path: it for path, it in before.items() if "shards" in path.parts}
        assert shards.items() <= old.flash().items()
        marks = [path.read_text() for path in old.dir.glob("node-*/identity")]
        assert sum("(saltpan format 10)" in mark for mark in marks) == NODES
        old.up()
        check_contents(old)
        if archive.startswith("bfc7fe74"):
            # By later rules his append would have left it Alice's, and his chmod been refused.
            level = old.connect().open("team/gauges/level")
            assert (level.owner, level.mode) == (BOB, 0o660)
        else:
            assert old.connect().open("log")[:].tolist() == [0, 1, 2]

        old.wait_for_health()
        old.kill(0, 1, wipe=True)
        check_contents(old, 4)
        old.kill(*range(2, NODES))
        old.up()
        check_contents(old)
        old.connect().open("counts")[:10] = 7  # These were locked when it was killed.
        assert old.connect(3).open("counts")[9:11].tolist() == [7, 11]


@pytest.mark.parametrize("archive", STOPPED)
def test_each_machine_of_a_stopped_pool_needs_only_its_own_files(archive: str) -> None:
    with old_pool(archive) as old:
        for node in range(NODES):
            old.command("upgrade", "--config", old.config(node))
        old.up()
        check_contents(old)


@pytest.mark.parametrize("archive", ["bfc7fe74-killed", "668aae01-killed"])
def test_a_voter_that_crashed_amid_commits_needs_the_others(archive: str, tmp_path: Path) -> None:
    with old_pool(archive) as old:
        commands = [("upgrade", "--config", old.config(node)) for node in range(NODES)]
        unsure = [it for it in commands if old.command(*it, "--dry-run", check=False).returncode]
        assert unsure
        refusal = old.refusal_of(*unsure[0])
        assert "start and stop the pool again with" in refusal
        assert "empty this node's `dir`" in refusal
        assert f"commit {archive[:8]}" in refusal

        # Those that are done still have their checkpoints to give.
        for node, command in enumerate(commands):
            old.command(*command, check=False)
            old.command(*command, "--save-checkpoint", tmp_path / str(node))
        for command in unsure:
            old.command(*command, "--checkpoint", *tmp_path.iterdir())
        old.up()
        check_contents(old)


def test_it_may_be_killed_again_and_again_and_undone_before_the_first_start() -> None:
    page = (Path(__file__).parents[2] / "docs/upgrading.md").read_text()
    (way_back,) = (it[2:] for it in page.splitlines() if "mv directory-0.3 directory" in it)
    with old_pool("668aae01-killed") as old:

        def files() -> dict[Path, bytes]:
            return {path: it.rstrip(b"\0") for path, it in old.flash().items()}

        before = files()
        # Each attempt is killed as soon as it has begun on one more node.
        for node in range(NODES):
            with subprocess.Popen([COMMAND, "upgrade"], env=old.env) as upgrade:
                mark = old.dir / f"node-{node}/directory-0.3/identity"
                while not mark.exists() and upgrade.poll() is None:
                    pass
                upgrade.kill()
        old.command("upgrade")
        for folder in old.dir.glob("node-*"):
            subprocess.run(f"{way_back}; {way_back}", shell=True, cwd=folder)
        assert files() == before
        upgrade_and_start(old)
        check_contents(old)


def test_a_lost_mark_a_damaged_log_and_a_wiped_node_come_through() -> None:
    with old_pool("668aae01-stopped") as old:
        (old.dir / "node-0/identity").unlink()
        for log in old.dir.glob("node-1/directory/directory-log-*"):
            with log.open("r+b") as file:
                file.seek(2 * 4096)
                file.write(b"damage" * 1000)
        shutil.rmtree(old.dir / "node-2")
        assert "run `saltpan upgrade`" in old.refusal_of("node", "--config", old.config(0))
        upgrade_and_start(old)
        check_contents(old)


@pytest.mark.usefixtures("second_user")
def test_what_release_0_3_closed_stays_closed() -> None:
    """The snapshot `all` has these arrays as they were before an append. One was moved since."""
    with old_pool("668aae01-stopped") as old:
        upgrade_and_start(old)
        with acting(old, CAROL) as carol:
            assert not seen(carol, "gauges/level", "all")
            assert not seen(carol, "incoming/level", "all")
            assert seen(carol, "results/alice/t", "all") == {1}


@pytest.mark.usefixtures("second_user")
def test_what_was_replaced_under_format_8_is_closed_and_purged_with_its_successor() -> None:
    """The snapshot `all` has both arrays as they were before an append. One was moved since."""
    with old_pool("bfc7fe74-killed") as old:
        upgrade_and_start(old)
        with acting(old, CAROL) as carol:
            assert not seen(carol, "gauges/level", "all") | seen(carol, "incoming/level", "all")
        with acting(old, ALICE) as alice:
            assert seen(alice, "gauges/level", "all") == seen(alice, "incoming/level", "all") == {7}
            alice.chmod("gauges/level", 0o600)
            alice.purge("arrived/level")
        # So much in the log that the next start is from a later Raft snapshot.
        for letter in "abcdef":
            old.connect().open("counts").attrs["padding"] = letter * 900_000
        old.kill(*range(NODES))
        old.up()
        with acting(old, CAROL) as carol:
            assert not seen(carol, "gauges/level", "all")
            assert "incoming/level" not in carol.open_snapshot("all")


@pytest.mark.usefixtures("second_user")
def test_what_was_replaced_under_format_9_is_closed_with_its_successor() -> None:
    with old_pool("406616a7-killed") as old:
        upgrade_and_start(old)
        with acting(old, CAROL) as carol:
            assert not seen(carol, "gauges/level", "all")
        with acting(old, ALICE) as alice:
            assert seen(alice, "gauges/level", "all") == {7}
            alice.chmod("gauges/level", 0o600)
        with acting(old, CAROL) as carol:
            assert not seen(carol, "gauges/level", "all")
