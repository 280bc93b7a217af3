"""One boto3 client for each process, and its errors as `OSError`."""

import contextlib
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache
from typing import Any, TypeVar

_T = TypeVar("_T")
_R = TypeVar("_R")

REQUESTS_AT_ONCE = 8
_CONNECTIONS, _CONNECT_S = 64, 10
_MAKING = threading.Lock()


class S3Error(OSError):
    """A request has failed.

    It is never a `FileNotFoundError` or a `PermissionError`, which readers take for an unwritten
    chunk or pass over.

    Attributes:
        status: HTTP's, or 0 if no answer came.
    """

    status = 0


@contextlib.contextmanager
def calling(url: object) -> Iterator[Any]:
    """The client. Its errors in the block name `url`."""
    from botocore.exceptions import BotoCoreError, ClientError, NoCredentialsError
    from urllib3.exceptions import HTTPError

    try:
        settings = frozenset(it for it in os.environ.items() if it[0].startswith("AWS_"))
        with _MAKING:
            client = _client(os.getpid(), settings)
        yield client
    except ClientError as error:
        status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode", 0)
        said = error.response.get("Error", {})
        why = f"the server answers {said.get('Code', status)}: {said.get('Message')}".rstrip(".")
        if status in (401, 403):
            why += "; check your credentials, and what they allow"
        failure = S3Error(f"{str(url)!r}: {why}")
        failure.status = status
        raise failure from None
    except NoCredentialsError:
        raise S3Error(
            f"{str(url)!r} needs your credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY "
            "or AWS_PROFILE, or for a public bucket AWS_NO_SIGN_REQUEST=YES"
        ) from None
    except (BotoCoreError, HTTPError) as error:
        raise S3Error(f"{str(url)!r}: {error}") from None


@lru_cache(1)
def _client(_pid: int, settings: frozenset[tuple[str, str]]) -> Any:
    """A forked process must not share its parent's connections."""
    import boto3
    from botocore import UNSIGNED
    from botocore.config import Config

    is_unsigned = dict(settings).get("AWS_NO_SIGN_REQUEST", "").upper() in ("YES", "TRUE", "1")
    config = Config(
        connect_timeout=_CONNECT_S,
        max_pool_connections=_CONNECTIONS,
        retries={"mode": "standard"},
        signature_version=UNSIGNED if is_unsigned else None,
        # Many servers lack the newer checksums. Uploads carry an MD5, which all know.
        request_checksum_calculation="when_required",
        response_checksum_validation="when_required",
    )
    return boto3.Session().client("s3", config=config)


def in_parallel(request: Callable[[_T], _R], items: Sequence[_T]) -> list[_R]:
    """The results in order. After an error, no further request begins."""
    if len(items) < 2:
        return [*map(request, items)]
    with ThreadPoolExecutor(REQUESTS_AT_ONCE) as threads:
        return [*threads.map(request, items)]
