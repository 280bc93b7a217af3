"""Writing so that nothing unfinished looks whole.

An object appears whole or not at all. A prefix has no rename, so it gets its bulk first, and last
the small files by which a reader knows it: a store's metadata, or a backup's manifest.
"""

import base64
import contextlib
import hashlib
import io
import math
import os
import secrets
import tempfile
from collections.abc import Iterator
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import Any, Self

from saltpan import _unfinished
from saltpan._s3.client import S3Error, calling, in_parallel
from saltpan._s3.path import Ranged, S3Path

MOST_PARTS = 10_000
_PART_BYTES = 32 << 20
_CLAIM, _WRITER = ".saltpan-unfinished", "saltpan-writer"


def scratch_folder() -> contextlib.AbstractContextManager[Path]:
    """A private one under `$TMPDIR`. Those that killed processes have left are removed."""
    return _unfinished.folder_for(Path(tempfile.gettempdir(), "saltpan-s3"))


class Upload:
    """One object, in numbered parts, which any thread may send. All but the last have 5 MiB.

    It appears if the block succeeds. With `is_new`, it then raises unless its name is free.
    """

    def __init__(self, path: S3Path, count: int, *, is_new: bool = False) -> None:
        self._path, self._count, self._tags = path, count, dict[int, str]()
        self._condition = {"IfNoneMatch": "*"} if is_new else {}
        self._metadata = {_WRITER: secrets.token_hex(16)}
        self._upload: dict[str, str] = {}

    def __enter__(self) -> Self:
        if self._count > 1:
            with calling(self._path) as client:
                made = client.create_multipart_upload(**self._path.address, Metadata=self._metadata)
            self._upload = self._path.address | {"UploadId": made["UploadId"]}
        return self

    def send(self, number: int, body: Any) -> None:
        """A part, from a binary file that is at its start."""
        digest = hashlib.file_digest(body, partial(hashlib.md5, usedforsecurity=False)).digest()
        body.seek(0)
        content = {"Body": body, "ContentMD5": base64.b64encode(digest).decode()}
        if not self._upload:
            with self._appearing() as client:
                extra = self._condition | {"Metadata": self._metadata}
                client.put_object(**self._path.address, **content, **extra)
            return
        with calling(self._path) as client:
            sent = client.upload_part(**self._upload, PartNumber=number + 1, **content)
        self._tags[number] = sent["ETag"]

    def __exit__(self, raised: type[BaseException] | None, *_: object) -> None:
        if not self._upload:
            return
        with contextlib.ExitStack() as unless_done:
            unless_done.callback(self._abort)
            if raised is None:
                parts = [{"PartNumber": n + 1, "ETag": self._tags[n]} for n in range(self._count)]
                with self._appearing() as client:
                    client.complete_multipart_upload(
                        **self._upload, MultipartUpload={"Parts": parts}, **self._condition
                    )
                unless_done.pop_all()

    def is_there(self) -> bool:
        """Whether the object that has its name now is this one."""
        found = (self._path.head() or {}).get("Metadata", {})
        return {key.lower(): value for key, value in found.items()} == self._metadata

    @contextlib.contextmanager
    def _appearing(self) -> Iterator[Any]:
        try:
            with calling(self._path) as client:
                yield client
        except S3Error as error:
            # If an answer was lost, boto3 has sent the request again, and met its own object.
            if error.status in (404, 409, 412) and self.is_there():
                return
            if error.status == 412:
                raise FileExistsError(
                    f"{str(self._path)!r} was made meanwhile; pick another name"
                ) from None
            raise

    def _abort(self) -> None:
        with contextlib.suppress(S3Error), calling(self._path) as client:
            client.abort_multipart_upload(**self._upload)


def put_file(file: Path, path: S3Path, *, is_new: bool = False) -> None:
    """Upload a local file."""
    size = file.stat().st_size
    part_bytes = max(_PART_BYTES, math.ceil(size / MOST_PARTS))
    starts = range(0, max(size, 1), part_bytes)
    with open(file, "rb") as opened, Upload(path, len(starts), is_new=is_new) as upload:

        def send(number: int) -> None:
            def read(start: int, stop: int) -> bytes:
                return os.pread(opened.fileno(), stop - start, starts[number] + start)

            part = Ranged(str(file), min(part_bytes, size - starts[number]), read)
            upload.send(number, io.BufferedReader(part, 1 << 20))

        in_parallel(send, range(len(starts)))


class NewPrefix:
    """One that this process has claimed.

    Attributes:
        last: A local folder. What is left in it is uploaded at the end, the outermost files last.
    """

    def __init__(self, path: S3Path, last: Path) -> None:
        self.path, self.last, self.sent = path, last, set[str]()

    @contextlib.contextmanager
    def uploading(self, name: str, count: int) -> Iterator[Upload]:
        """An object of the bulk, in so many parts."""
        with Upload(self.path / name, count) as upload:
            yield upload
        self.sent.add(name)

    def put(self, name: str, data: bytes) -> None:
        """An object of the bulk."""
        with self.uploading(name, 1) as upload:
            upload.send(0, io.BytesIO(data))


@contextlib.contextmanager
def new_prefix(path: S3Path) -> Iterator[NewPrefix]:
    """Claim an empty prefix, and finish it if the block succeeds. Otherwise empty it again."""
    check_free(path)
    with Upload(path / _CLAIM, 1, is_new=True) as claim:
        claim.send(0, io.BytesIO(b"saltpan is writing here, or was killed while it did.\n"))
    with scratch_folder() as scratch:
        prefix = NewPrefix(path, scratch / "last")
        try:
            # Another writer may have begun and finished since the first look.
            if any(name != _CLAIM for name, _ in path.objects()):
                raise FileExistsError(f"{str(path)!r} was made meanwhile; pick another name")
            prefix.last.mkdir()
            yield prefix
            found = {name for name, _ in path.objects()}
            if not claim.is_there() or found != {_CLAIM, *prefix.sent}:
                raise OSError(f"another program changed {str(path)!r} while it was written")
        except BaseException:
            with contextlib.suppress(S3Error):
                if claim.is_there():
                    in_parallel(_delete, [path / name for name in prefix.sent])
                    _delete(path / _CLAIM)
            raise
        # From here on nothing is deleted, since a request that has failed may still take effect.
        _put_last(prefix)
    with contextlib.suppress(S3Error):  # It is whole, also for a user who may not delete.
        _delete(path / _CLAIM)


def check_free(path: S3Path) -> None:
    """Raises unless it has no object."""
    if (path / _CLAIM).head():
        raise FileExistsError(
            f"{str(path)!r} is being written, or its writer was killed; pick another name, or "
            f"delete it, as `aws s3 rm --recursive {path}/` does"
        )
    if path.exists():
        raise FileExistsError(f"{str(path)!r} exists; pick another name, or delete it")


def _put_last(prefix: NewPrefix) -> None:
    """A group appears after its members. Of one folder's files, Zarr 2's marks come last."""

    def turn(name: Path) -> tuple[int, bool]:
        return -len(name.parts), name.name in (".zarray", ".zgroup", ".zmetadata")

    names = [it.relative_to(prefix.last) for it in prefix.last.rglob("*") if it.is_file()]
    for _, together in groupby(sorted(names, key=turn), turn):
        in_parallel(lambda it: put_file(prefix.last / it, prefix.path / str(it)), [*together])


def _delete(path: S3Path) -> None:
    with calling(path) as client:
        client.delete_object(**path.address)
