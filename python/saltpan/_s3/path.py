"""Naming, listing and reading objects."""

import fnmatch
import glob
import io
import itertools
import os
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path, PurePosixPath
from typing import Any, NamedTuple, Self

from saltpan._s3.client import S3Error, calling

_SCHEME = "s3://"
_READ_TRIES = 3


class Facts(NamedTuple):
    """An object's fingerprint. The tag has no quotes."""

    etag: str
    size: int
    modified_s: int

    @classmethod
    def of(cls, answer: Any, size: int) -> Self:
        """From an answer to HEAD, or an entry of a listing."""
        return cls(answer["ETag"].strip('"'), size, int(answer["LastModified"].timestamp()))


@dataclass(frozen=True, order=True)
class S3Path:
    """An object, or the prefix of some. Its key is as it was written: nothing is unescaped."""

    bucket: str
    key: str

    def __str__(self) -> str:
        return f"{_SCHEME}{self.bucket}/{self.key}".removesuffix("/")

    def __truediv__(self, name: str) -> "S3Path":
        return S3Path(self.bucket, "/".join(filter(None, (self.key, name))))

    @property
    def name(self) -> str:
        """Its last part."""
        return self.key.rpartition("/")[2] or self.bucket

    @property
    def stem(self) -> str:
        """That without its suffix."""
        return PurePosixPath(self.name).stem

    @property
    def parent(self) -> "S3Path":
        """All but its last part."""
        return S3Path(self.bucket, self.key.rpartition("/")[0])

    @property
    def address(self) -> dict[str, str]:
        """As boto3 takes it."""
        return {"Bucket": self.bucket, "Key": self.key}

    def head(self) -> Any:
        """What the server says of the object, or None if there is none."""
        try:
            with calling(self) as client:
                return client.head_object(**self.address) if self.key else None
        except S3Error as error:
            if error.status == 404:
                return None
            raise

    def facts(self) -> Facts | None:
        """Those of the object, if there is one."""
        return (found := self.head()) and Facts.of(found, found["ContentLength"])

    def objects(self) -> Iterator[tuple[str, Facts]]:
        """All under the prefix, each by the rest of its key. Markers of folders are left out."""
        start = len(prefix := f"{self.key}/" * bool(self.key))
        for page in self._pages(Prefix=prefix):
            for each in (it for it in page.get("Contents", ()) if not it["Key"].endswith("/")):
                yield each["Key"][start:], Facts.of(each, each["Size"])

    def names(self, starting: str = "") -> Iterator[str]:
        """Those of the objects and prefixes right under this one."""
        start = len(prefix := f"{self.key}/" * bool(self.key))
        for page in self._pages(Prefix=prefix + starting, Delimiter="/"):
            keys = [it["Key"] for it in page.get("Contents", ())]
            keys += [it["Prefix"] for it in page.get("CommonPrefixes", ())]
            yield from filter(None, (key[start:].rstrip("/") for key in keys))

    def exists(self) -> bool:
        """Whether it is an object, or has any under it."""
        return self.head() is not None or next(self.objects(), None) is not None

    def matching(self) -> list["S3Path"]:
        """What it stands for as a shell's pattern, in order. A name that exists is only itself."""
        if not glob.has_magic(self.key) or self.exists():
            return [self]
        parts = self.key.split("/")
        plain = [*itertools.takewhile(lambda part: not glob.has_magic(part), parts)]
        found = {S3Path(self.bucket, "/".join(plain))}
        for part in parts[len(plain) :]:
            start = re.split(r"[*?[]", part)[0]
            found = {
                folder / name
                for folder in found
                for name in folder.names(start)
                if fnmatch.fnmatchcase(name, part) and name.startswith(".") <= part.startswith(".")
            }
        return sorted(found)

    def read(self, facts: Facts, start: int, stop: int) -> bytes:
        """Some bytes of the object, up to its end. Raises unless it still has these facts."""
        if start >= (stop := min(stop, facts.size)):
            return b""
        changed = S3Error(f"{str(self)!r} changed while it was read; try again once it is whole")
        asked = {"Range": f"bytes={start}-{stop - 1}", "IfMatch": f'"{facts.etag}"'}
        for tries in itertools.count(1):
            answer = None
            try:
                with calling(self) as client:
                    answer = client.get_object(**self.address, **asked)
                    data: bytes = answer["Body"].read()
                break
            except S3Error as error:
                if error.status in (404, 412, 416):
                    raise changed from None
                if answer is None or tries == _READ_TRIES:  # boto3 repeats all but a broken body.
                    raise
        # Some servers pass over those headers.
        if answer is None or answer["ETag"].strip('"') != facts.etag or len(data) != stop - start:
            raise changed
        return data

    def open(self) -> "Ranged":
        """The object as it is now."""
        if (facts := self.facts()) is None:
            raise FileNotFoundError(f"there is no object {str(self)!r}")
        return Ranged(str(self), facts.size, lambda start, stop: self.read(facts, start, stop))

    def _pages(self, **asked: str) -> Iterator[Any]:
        with calling(self) as client:
            yield from client.get_paginator("list_objects_v2").paginate(Bucket=self.bucket, **asked)


Location = Path | S3Path


def located(path: "str | os.PathLike[str] | S3Path") -> Location:
    """Text that begins with `s3://` is on S3, and all else is a local path."""
    if isinstance(path, S3Path):
        return path
    if not (isinstance(path, str) and path.startswith(_SCHEME)):
        return Path(path)
    bucket, _, key = path.removeprefix(_SCHEME).removesuffix("/").partition("/")
    if not re.fullmatch(r"[\w.-]+", bucket, re.ASCII):  # It may have keys, so it is not repeated.
        raise ValueError("a place on S3 is written s3://BUCKET/KEY, with no host or credentials")
    if key and not {"", ".", ".."}.isdisjoint(key.split("/")):
        raise ValueError(f"{path!r} has a part that is empty, `.` or `..`; is a variable unset?")
    return S3Path(bucket, key)


class Ranged(io.RawIOBase):
    """A file whose reads are calls of `read_span(start, stop)`, which any thread may make too."""

    def __init__(self, name: str, size: int, read_span: Callable[[int, int], bytes]) -> None:
        self.name, self.size, self.read_span, self._at = name, size, read_span, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._at = offset + (0, self._at, self.size)[whence]
        return self._at

    def readall(self) -> bytes:
        return self.read(max(0, self.size - self._at)) or b""

    def readinto(self, buffer: Any) -> int:
        view = memoryview(buffer).cast("B")
        stop = min(self.size, self._at + len(view))
        data = self.read_span(self._at, stop) if self._at < stop else b""
        view[: len(data)] = data
        self._at += len(data)
        return len(data)
