"""A real S3 server on loopback, behind a relay that counts requests and can spoil them."""

import contextlib
import http.client
import os
import re
import shutil
import socket
import ssl
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import boto3
import psutil
from botocore.config import Config

from standins import wait_until

MINIO = shutil.which("minio", path=Path(__file__).parents[2] / "target/minio/bin")
KEY_ID, SECRET = "dummy-key-id", "dummy-secret-key"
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
        """With these, boto3 looks nowhere else for a server or for keys."""
        return {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ACCESS_KEY_ID": KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_MAX_ATTEMPTS": "2",
            "no_proxy": "127.0.0.1",
        }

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
        # While it is bound, no other program is given the port. The server can still listen on it.
        reserved = stack.enter_context(socket.socket())
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        port = reserved.getsockname()[1]
        env = {"MINIO_ROOT_USER": KEY_ID, "MINIO_ROOT_PASSWORD": SECRET, "HOME": root}
        env |= dict.fromkeys(("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"), "off")
        # Otherwise it takes gigabytes for buffers, and a thread for each core.
        env |= {"MINIO_CI_CD": "on", "GOMAXPROCS": "2", "MINIO_API_REQUESTS_MAX": "256"}
        command = [MINIO, "server", "--quiet", "--address", f"127.0.0.1:{port}", f"{root}/objects"]
        process = stack.enter_context(subprocess.Popen(command, env=env))
        stack.callback(process.kill)
        server = Server(psutil.Process(process.pid), port)

        def is_ready() -> bool:
            assert process.poll() is None, "MinIO has ended"
            with contextlib.suppress(OSError):
                return Request("GET", "/minio/health/cluster", {}, b"", port).forward()[0] == 200
            return False

        wait_until(is_ready, "MinIO to start", 120)
        server.client = boto3.Session().client(
            "s3",
            "us-east-1",
            endpoint_url=f"http://127.0.0.1:{port}",
            aws_access_key_id=KEY_ID,
            aws_secret_access_key=SECRET,
            config=Config(request_checksum_calculation="when_required", proxies={}),
        )
        server.client.create_bucket(Bucket=BUCKET)
        server.endpoint = stack.enter_context(relaying(server))
        yield server
