"""What several files of tests share."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import saltpan
from history.cluster import Cluster
from saltpan.housekeeping import _manifest
from standins import NOBODY

_ROOT = os.environ.get("SALTPAN_TEST_DIR", "/var/tmp")


@contextlib.contextmanager
def machines(
    size: int, flash: str = "2GiB", settings_of_nodes: dict[int, dict] | None = None
) -> Iterator[Cluster]:
    """A pool that has been founded on node 0, with no node started."""
    with tempfile.TemporaryDirectory(prefix="saltpan-test-", dir=_ROOT) as dir:
        os.chmod(dir, 0o755)
        cluster = Cluster(Path(dir), size, None, None, ["256MiB"], "striped", settings_of_nodes)
        for config in Path(dir, "conf").iterdir():
            text = config.read_text().replace('"2GiB"', f'"{flash}"')
            config.write_text(text.replace('"32MiB"', '"0B"'))
        try:
            yield cluster
        finally:
            cluster.stop()
            for log in sorted(Path(dir, "log").iterdir()):
                print(log.name, *log.read_text().splitlines()[-5:], sep="\n")


@contextlib.contextmanager
def as_user(uid: int = NOBODY) -> Iterator[None]:
    """Connections made in here are an ordinary user's."""
    own = os.geteuid()
    os.seteuid(own or uid)
    try:
        yield
    finally:
        os.seteuid(own)


def read_once_available(dir: Path, node: int, name: str, seconds: float = 30) -> np.ndarray:
    deadline = time.monotonic() + seconds
    while True:
        try:
            return saltpan.connect(dir, node=node).open(name)[:]
        except saltpan.Unavailable:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def ends_within(program, seconds: float) -> str:
    try:
        program.wait(seconds)
    except subprocess.TimeoutExpired:
        pytest.fail(f"the program was still running after {seconds} s")
    return program.finish()


@contextlib.contextmanager
def editing_manifest(folder: Path) -> Iterator[dict]:
    """A backup's manifest, to change as its owner can. It is saved with the right checksum."""
    path = folder / "manifest.json"
    del (manifest := json.loads(path.read_text()))["checksum"]
    yield manifest
    path.write_text(json.dumps(manifest | {"checksum": _manifest._checksum(manifest)}))
