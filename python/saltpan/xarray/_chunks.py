"""Having Dask write its chunks now, where nobody sees them until the caller commits."""

from __future__ import annotations

import contextlib
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from saltpan._dask import once_a_batch_is_free
from saltpan._revision import Revision
from saltpan.array import Array
from saltpan.batch import Batch
from saltpan.errors import NotFound, Refused
from saltpan.pool import Pool
from saltpan.xarray._coding import Codec
from saltpan.xarray._labels import Place
from saltpan.xarray._values import Write

_LOCKED_AT_ONCE = 1024


@dataclass(frozen=True)
class Target:
    """An array as Dask writes to it: each chunk is encoded where it was computed.

    A chunk is a part of `batch`, or else its array is hidden. A task that Dask has given up may
    wake at any time. By then the batch has ended, or the array is gone or fails its `fence`, and so
    the task cannot commit.
    """

    array: Array
    codec: Codec
    fence: Revision
    batch: str | None = None

    def __setitem__(self, index: Any, values: Any) -> None:
        write = self.array.pool.transaction(self.array.write(index), batch=self.batch)
        write._is_fenced = True
        if self.batch is None:
            self.fence.attach(write)
        self.array._assign(write, self.codec.encode(np.asanyarray(values)))


def store_chunks(chunked: Sequence[Write], batch: str | None) -> None:
    """Compute Dask arrays into their places. Those of visible arrays become parts of `batch`."""
    if not chunked:
        return
    import dask.array

    targets: Any = []
    for each in chunked:
        each.expect(fence := Revision(each.array.pool))
        own_batch = None if each.is_staged else batch
        targets.append(Target(each.array, each.source.codec, fence, own_batch))
    sources: Any = [each.source.chunks() for each in chunked]
    regions: Any = [each.index or None for each in chunked]
    dask.array.store(sources, targets, lock=False, regions=regions)


@contextlib.contextmanager
def open_batch(
    pool: Pool, revision: Revision, writes: Iterable[Write], stripes: Sequence[Place] = ()
) -> Iterator[str]:
    """A batch that locks all its regions first, so that two such writes take turns."""
    with contextlib.ExitStack() as stack:

        def begin() -> Batch:
            stack.enter_context(revision.carried_by(batch := pool.batch()))
            return batch

        batch = once_a_batch_is_free(begin)
        regions = {it.array._id: it.array.write(it.index) for it in writes if not it.is_staged}
        regions |= {it.array._id: it.array.write(it.index) for it in stripes}
        # In one order, so that writes which need several transactions for that cannot deadlock.
        ranges = [regions[id] for id in sorted(regions)]
        # A region of more runs than one range may have is locked a chunk at a time instead.
        too_many = contextlib.nullcontext() if stripes else contextlib.suppress(ValueError)
        try:
            for start in range(0, len(ranges), _LOCKED_AT_ONCE):
                part = ranges[start : start + _LOCKED_AT_ONCE]
                with too_many, pool.transaction(*part, batch=batch).copying():
                    pass
            yield batch._id
        except NotFound as error:
            if error.reason != "no_batch":
                raise
            # The caller named no batch. It has ended unpublished, as when its node loses its lease.
            raise Refused("the write was given up, so nothing was changed; run it again") from error
