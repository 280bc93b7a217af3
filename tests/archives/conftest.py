import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from standins import StandIns, running


@pytest.fixture(scope="package")
def _with_archive() -> Iterator[tuple[StandIns, Path]]:
    with tempfile.TemporaryDirectory(prefix="saltpan-test-", dir="/var/tmp") as root:
        os.chmod(root, 0o755)
        with running(3, "--archive", f"files=file://{root}") as stand_ins:
            yield stand_ins, Path(root)


@pytest.fixture
def stand_ins(_with_archive: tuple[StandIns, Path]) -> Iterator[StandIns]:
    """Three nodes with an archive and no arrays. Tests take turns on them."""
    yield (stand_ins := _with_archive[0])
    stand_ins.end_programs()
    pool = stand_ins.connect()
    for name in pool.list_snapshots():
        pool.delete_snapshot(name)
    for name in (*pool.list(), *pool.list_groups()):
        if "/" not in name:
            pool.delete(name, recursive=True)


@pytest.fixture
def folder(_with_archive: tuple[StandIns, Path]) -> Iterator[Path]:
    """An empty one under their archive, which anyone may read."""
    with tempfile.TemporaryDirectory(dir=_with_archive[1]) as own:
        os.chmod(own, 0o755)
        yield Path(own)
