"""Zarr on an erasure-coded MinIO: a peer whose saved data, like the pool's, survives two losses.

Each node has a server with one drive, in the same memory cap as its Dask worker. It needs `curl`,
`minio`, as from conda-forge's `minio-server`, and the package `obstore`.
"""

import contextlib
import functools
import os
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import zarr

from .caps import NODE_VARIABLE, Caps
from .stores import CompressedZarr

BUCKET, USER, PASSWORD = "campaign", "campaign", "not-a-secret"
HOST = os.environ.get("BASELINE_MINIO_HOST", "127.0.0.1")
"""In a container, MinIO wants another local address, as of a network namespace of its own."""
START_LIMIT_S = 60
SETTLE_S = 20
"""A server is healthy once it has a quorum, and finds the other drives at its next look."""
SIGNED = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{USER}:{PASSWORD}"]
SIGNED += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
SERVER_ENVIRONMENT = {
    "MINIO_ROOT_USER": USER,
    "MINIO_ROOT_PASSWORD": PASSWORD,
    "MINIO_STORAGE_CLASS_STANDARD": "EC:2",
    "MINIO_BROWSER": "off",
    "MINIO_UPDATE": "off",
    # Its setting for tests, in which the drives may be folders of one disk.
    "MINIO_CI_CD": "1",
}


@functools.cache
def _bucket(port: int) -> Any:
    from obstore.store import S3Store

    keys = {"access_key_id": USER, "secret_access_key": PASSWORD, "region": "us-east-1"}
    return S3Store(
        BUCKET, endpoint=f"http://{HOST}:{port}", client_options={"allow_http": True}, **keys
    )


class OwnServer(zarr.storage.ObjectStore):
    """In a worker, it asks the server of the worker's node."""

    def __init__(self, ports: list[int], read_only: bool = False) -> None:
        port = ports[int(os.environ.get(NODE_VARIABLE, 0))]
        super().__init__(_bucket(port), read_only=read_only)
        self.ports = ports

    def with_read_only(self, read_only: bool = False) -> "OwnServer":
        return OwnServer(self.ports, read_only)

    def __reduce__(self) -> tuple[type, tuple[list[int], bool]]:
        return OwnServer, (self.ports, self.read_only)


class ZarrOnMinio(CompressedZarr):
    """Each chunk is synced when its write returns. A sweep is still neither atomic nor isolated."""

    def __init__(self, ports: list[int]) -> None:
        self.store = OwnServer(ports)
        zarr.create_group(self.store)

    @classmethod
    @contextlib.contextmanager
    def opened(cls, dir: Path, caps: Caps) -> Iterator["ZarrOnMinio"]:
        ports = _free_ports(len(caps.groups))
        drives = [f"http://{HOST}:{port}{dir}/{port}" for port in ports]
        with contextlib.ExitStack() as running:
            for node, port in enumerate(ports):
                command = ["minio", "server", "--quiet", f"--address={HOST}:{port}", *drives]
                environment = os.environ | SERVER_ENVIRONMENT | {"HOME": str(dir.parent)}
                server = subprocess.Popen(
                    caps.on_node(node) + command, env=environment, stdout=subprocess.DEVNULL
                )
                running.enter_context(server)
                running.callback(server.kill)
            for port in ports:
                _curl(f"http://{HOST}:{port}/minio/health/cluster")
            time.sleep(SETTLE_S)
            _curl(f"http://{HOST}:{ports[0]}/{BUCKET}", "--request", "PUT", *SIGNED)
            yield cls(ports)


def _curl(url: str, *options: str) -> None:
    """Tries until the server is ready."""
    patient = ["--retry", str(START_LIMIT_S), "--retry-delay", "1", "--retry-all-errors"]
    command = ["curl", "--silent", "--fail", "--noproxy", "*", *patient, *options, url]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def _free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as held:
        sockets = [held.enter_context(socket.create_server((HOST, 0))) for _ in range(count)]
        return [each.getsockname()[1] for each in sockets]
