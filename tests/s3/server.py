"""A real S3 server on loopback, behind a relay that counts requests and can spoil them."""

import contextlib
import http.client
import re
import ssl
import tempfile
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import psutil

from s3 import minio
from standins import wait_until

BUCKET = "data"
_SWEEP = re.compile(r"prefix=[^&]*\.saltpan-[0-9a-f]{16}%2F(&|$)")
"""Nodes look for unused stores at any time. No test sees or spoils that."""

Answer = tuple[int, dict[str, str], bytes]


@dataclass
class Request:
    method: str
    target: str
    headers: dict[str, str]
    """By their names in lower case."""
    body: bytes
    port: int
    answered_bytes: int = 0

    @property
    def key(self) -> str:
        return unquote(self.target.partition("?")[0]).removeprefix(f"/{BUCKET}").lstrip("/")

    def forward(self) -> Answer:
        """What the real server answers."""
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port)) as server:
            server.request(self.method, self.target, self.body or None, self.headers)
            answer = server.getresponse()
            return answer.status, dict(answer.getheaders()), answer.read()


def refusal(status: int, code: str, more: str = "") -> Answer:
    return status, {}, f"<Error><Code>{code}</Code><Message>{more}</Message></Error>".encode()


@dataclass
class Server:
    process: psutil.Process
    port: int
    endpoint: str = ""
    """The relay's."""
    client: Any = None
    """It goes around the relay."""
    requests: list[Request] = field(default_factory=list)
    answer: Callable[[Request], Answer | None] = Request.forward
    """Tests replace it. With None, the relay hangs up."""

    @property
    def env(self) -> dict[str, str]:
        return minio.environment(self.endpoint)

    def put(self, source: Path, url: str) -> str:
        """Upload a file or a folder."""
        for file in filter(Path.is_file, [source, *source.rglob("*")]):
            key = Path(key_of(url), file.relative_to(source))
            self.client.put_object(Bucket=BUCKET, Key=str(key), Body=file.read_bytes())
        return url

    def get(self, url: str, target: Path) -> Path:
        """Download an object, or those of a prefix."""
        for name in self.names(url) or [""]:
            (file := target / name).parent.mkdir(parents=True, exist_ok=True)
            found = self.client.get_object(Bucket=BUCKET, Key=str(Path(key_of(url), name)))
            file.write_bytes(found["Body"].read())
        return target

    def names(self, url: str) -> list[str]:
        """The objects under a prefix."""
        prefix = f"{key_of(url)}/"
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=prefix)
        return [it["Key"].removeprefix(prefix) for page in pages for it in page.get("Contents", ())]

    def delete(self, url: str) -> None:
        self.client.delete_object(Bucket=BUCKET, Key=key_of(url))

    def fetched_bytes(self) -> int:
        return sum(it.answered_bytes for it in self.requests if "range" in it.headers)


def key_of(url: str) -> str:
    return url.removeprefix(f"s3://{BUCKET}/")


class _Relay(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def _relay(self) -> None:
        server: Server = self.server.s3
        headers = {name.lower(): value for name, value in self.headers.items()}
        headers.pop("expect", None)
        body = self.rfile.read(size := int(headers.get("content-length", 0)))
        request = Request(self.command, self.path, headers, body, server.port)
        if _SWEEP.search(self.path):
            answer = request.forward()
        else:
            server.requests.append(request)
            answer = server.answer(request) if len(body) == size else None
        request.body = b""
        if answer is None:
            self.close_connection = True
            return
        status, headers, body = answer
        request.answered_bytes = len(body)
        self.send_response_only(status)
        for name, value in ({"Content-Length": str(len(body))} | headers).items():
            if name != "Transfer-Encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = _relay  # noqa: N815


class _Relays(ThreadingHTTPServer):
    request_queue_size = 256
    s3: Server

    def handle_error(self, *_: object) -> None:
        """Clients are killed, and give up."""


@contextlib.contextmanager
def relaying(server: Server, tls: ssl.SSLContext | None = None) -> Iterator[str]:
    """The endpoint of a new relay."""
    with _Relays(("127.0.0.1", 0), _Relay) as relay:
        relay.s3 = server
        if tls:
            relay.socket = tls.wrap_socket(relay.socket, True, do_handshake_on_connect=False)
        threading.Thread(target=relay.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield f"http{'s' * bool(tls)}://127.0.0.1:{relay.server_port}"
        finally:
            relay.shutdown()


@contextlib.contextmanager
def running() -> Iterator[Server]:
    with contextlib.ExitStack() as stack:
        root = stack.enter_context(
            tempfile.TemporaryDirectory(prefix="saltpan-test-", dir="/var/tmp")
        )
        port = stack.enter_context(minio.reserve_port()).getsockname()[1]
        process = stack.enter_context(minio.start(root, port))
        stack.callback(process.kill)
        server = Server(psutil.Process(process.pid), port)

        def is_ready() -> bool:
            assert process.poll() is None, "MinIO has ended"
            with contextlib.suppress(OSError):
                return Request("GET", "/minio/health/cluster", {}, b"", port).forward()[0] == 200
            return False

        wait_until(is_ready, "MinIO to start", 120)
        server.client = minio.client(f"http://127.0.0.1:{port}")
        server.client.create_bucket(Bucket=BUCKET)
        server.endpoint = stack.enter_context(relaying(server))
        yield server
