import os
import secrets
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from s3 import minio, server
from s3.server import BUCKET, Request, Server
from standins import NOBODY, StandIns, running


@pytest.fixture(scope="package")
def _server() -> Iterator[Server]:
    if not minio.MINIO:
        pytest.skip("the tests of S3 need MinIO, which `make build-minio` gets with micromamba")
    with server.running() as started:
        yield started


@pytest.fixture(autouse=True)
def s3(_server: Server, monkeypatch: pytest.MonkeyPatch) -> Iterator[Server]:
    """The server, which this process and those that it starts use."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    for name, value in _server.env.items():
        monkeypatch.setenv(name, value)
    _server.requests.clear()
    yield _server
    _server.answer = Request.forward


@pytest.fixture(scope="package")
def keys() -> Iterator[Path]:
    """The nodes' credentials file."""
    with tempfile.NamedTemporaryFile("w") as file:
        file.write(minio.CREDENTIALS)
        file.flush()
        yield Path(file.name)


@pytest.fixture(scope="package")
def _with_archives(_server: Server, keys: Path) -> Iterator[StandIns]:
    options = ["--set", f'archives.cold.users=["{NOBODY}"]']
    for name in ("cold", "closed"):
        options += ["--archive", f"{name}=s3://{BUCKET}/{name}"]
        options += ["--set", f"archives.{name}.endpoint={_server.endpoint}"]
        options += ["--set", f"archives.{name}.credentials={keys}"]
    with running(3, *options) as stand_ins:
        yield stand_ins


@pytest.fixture
def stand_ins(_with_archives: StandIns) -> Iterator[StandIns]:
    """Three nodes with no arrays. Beside operators, NOBODY may use `cold`, and none `closed`."""
    yield _with_archives
    _with_archives.end_programs()
    pool = _with_archives.connect()
    for name in (*pool.list(), *pool.list_groups()):
        if "/" not in name:
            pool.delete(name, recursive=True)


@pytest.fixture
def prefix() -> str:
    """An empty one under the archive `cold`."""
    return f"s3://{BUCKET}/cold/{secrets.token_hex(4)}"
