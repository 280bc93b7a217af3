"""Pools that earlier releases wrote, and the command of release 0.2."""

import fcntl
import json
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from formats.contents import contents_of
from standins import _ROOT, StandIns

FORMATS = Path(__file__).parent
LAST_RELEASE = FORMATS.parents[1] / "target/last-release/saltpan"
NODES = 6


class OldPool(StandIns):
    """Stand-ins that either release may run."""

    def under_0_2(self, *args: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        command = [LAST_RELEASE, *map(str, args)]
        done = subprocess.run(command, env=self.env, capture_output=True, text=True, timeout=300)
        assert not check or done.returncode == 0, f"0.2's {args} failed: {done.stderr}"
        return done

    def start_under_0_2(self, *args: object) -> list[dict[str, Any]]:
        """Returns the status of each node."""
        self.under_0_2("up", *args)
        nodes = json.loads(self.under_0_2("status", "--json").stdout)["nodes"]
        self._pids |= {node["id"]: node["pid"] for node in nodes}
        return nodes

    def start_and_stop(self) -> None:
        """The first step of an upgrade."""
        self.under_0_2("up")
        self.under_0_2("down")

    def config(self, node: int) -> Path:
        return self.dir / f"conf/node-{node}.toml"

    def flash(self) -> dict[Path, bytes]:
        files = (path for path in self.dir.glob("node-*/**/*") if path.is_file())
        return {path: path.read_bytes() for path in files}

    def refusal_of(self, *args: object) -> str:
        """What this release says to a command that must fail and change nothing."""
        before, done = self.flash(), self.command(*args, check=False)
        assert done.returncode != 0, done.stdout
        assert self.flash() == before
        return done.stderr


def plain(value):
    return json.loads(json.dumps(value))


def check_contents(old, node=0):
    expected, pool = json.loads((old.dir / "expected.json").read_text()), old.connect(node)
    for part, found in plain(contents_of(pool)).items():
        assert found == expected["contents"][part], part
    assert {id: pool.outcome(id) for id in expected["outcomes"]} == expected["outcomes"]


def unpack(archive: str, into: Path) -> None:
    command = ["tar", "xf", FORMATS / f"{archive}.tar.xz", "--no-same-owner"]
    subprocess.run(command, cwd=into, check=True)


@contextmanager
def old_pool(archive: str | None = None, nodes: int = NODES) -> Iterator[OldPool]:
    """A stopped pool from an archive, or else a place for a new one."""
    assert LAST_RELEASE.exists(), "release 0.2 is not built; run `make build-last-release`"
    with ExitStack() as stack:
        parent = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=_ROOT)))
        parent.chmod(0o755)
        pool = OldPool(parent / "pool")
        if archive:
            # Pools from one archive have one id, so they would share their cgroups.
            fcntl.flock(stack.enter_context(open(FORMATS / f"{archive}.tar.xz")), fcntl.LOCK_EX)
        stack.callback(pool._stop)
        stack.callback(lambda: print(pool.log_tails()))  # Shown if the test fails.
        if archive:
            # Only its configuration stays.
            pool.under_0_2("up", "--nodes", nodes)
            pool.under_0_2("down")
            subprocess.run(["rm", "-r", *pool.dir.glob("node-*")], check=True)
            unpack(archive, pool.dir)
        yield pool
