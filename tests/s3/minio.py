"""MinIO, the S3 server of the tests. It listens only on loopback."""

import os
import shutil
import socket
import subprocess
from pathlib import Path
from typing import Any

import boto3
from botocore.config import Config

MINIO = shutil.which("minio", path=Path(__file__).parents[2] / "target/minio/bin")
KEY_ID, SECRET = "dummy-key-id", "dummy-secret-key"
CREDENTIALS = f"[default]\naws_access_key_id = {KEY_ID}\naws_secret_access_key = {SECRET}\n"


def reserve_port() -> socket.socket:
    """While it is bound, no other program is given the port. The server can still listen on it."""
    reserved = socket.socket()
    reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reserved.bind(("127.0.0.1", 0))
    return reserved


def start(root: str | Path, port: int, *prefix: str, **options: Any) -> subprocess.Popen[bytes]:
    env = {"MINIO_ROOT_USER": KEY_ID, "MINIO_ROOT_PASSWORD": SECRET, "HOME": str(root)}
    env |= dict.fromkeys(("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"), "off")
    # Otherwise it takes gigabytes for buffers, and a thread for each core.
    env |= {"MINIO_CI_CD": "on", "GOMAXPROCS": "2", "MINIO_API_REQUESTS_MAX": "256"}
    command = [MINIO, "server", "--quiet", "--address", f"127.0.0.1:{port}", f"{root}/objects"]
    return subprocess.Popen([*prefix, *command], env=env, **options)


def client(endpoint: str) -> Any:
    return boto3.Session().client(
        "s3",
        "us-east-1",
        endpoint_url=endpoint,
        aws_access_key_id=KEY_ID,
        aws_secret_access_key=SECRET,
        config=Config(request_checksum_calculation="when_required", proxies={}),
    )


def environment(endpoint: str) -> dict[str, str]:
    """With these, boto3 looks nowhere else for a server or for keys."""
    return {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_ACCESS_KEY_ID": KEY_ID,
        "AWS_SECRET_ACCESS_KEY": SECRET,
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_MAX_ATTEMPTS": "2",
        "no_proxy": "127.0.0.1",
    }
