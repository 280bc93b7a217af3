"""Making a delayed write once, however often Dask runs it."""

import contextlib
import secrets
import time
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from saltpan._hidden import KEPT_S, RESUMABLE_PREFIX
from saltpan._receipt_tables import origin_of
from saltpan._revision import Revision
from saltpan.errors import AlreadyExists, Error, NotFound, NotRepeatable, Refused, Unavailable
from saltpan.pool import Pool


class Written(NamedTuple):
    """A variable as a delayed write found it."""

    name: str
    id: int
    origin: int

    def heir(self, pool: Pool) -> int:
        """Its id, or that of the array which an append has rewritten it as."""
        with contextlib.suppress(NotFound):
            if origin_of(now := pool._connection().open(self.name)) == self.origin:
                return now.id
        return self.id


class Receipt:
    """The array that says that a delayed write has been made."""

    def __init__(self, pool: Pool, id: str | None = None) -> None:
        self.name = RESUMABLE_PREFIX + (id or secrets.token_hex(16))
        self._pool, self._expires_at = pool, time.time() + KEPT_S
        self._planned_at = pool._connection().version()
        self.written: Sequence[Written] = ()
        """The variables of the write. The receipt vouches only while they keep their rows."""

    def is_made(self) -> bool:
        """Whether the write has been made. Raises if that may have been taken back since."""
        if is_there := self.exists():
            with Revision(self._pool) as revision:
                for each in self.written:
                    revision.expect(each.heir(self._pool), truncation=self._planned_at)
                revision.commit()
        return is_there

    def once(self, write: Callable[[], object], is_harmless: Callable[[], bool]) -> None:
        """Make a write that commits only while the receipt is absent. If it is there, all is done.

        Once a receipt could have expired, `is_harmless` must show from the arrays themselves that
        the write would neither double nor revert anything.
        """
        if self.is_made():
            return
        if self.may_have_expired() and not is_harmless() and not self.exists():
            raise self.doubt()
        with self.excusing():
            write()

    def exists(self) -> bool:
        """Whether the write is known to have been made."""
        return self.name in self._pool

    def may_have_expired(self) -> bool:
        """Whether its absence proves nothing any more.

        The pool says so by its own count of time. This process's clock can only add to the doubt.
        """
        day_old = self._pool._connection().day_old_version()
        return day_old >= self._planned_at or time.time() > self._expires_at

    def doubt(self) -> Error:
        """What to raise if it may have expired, and the write may not be harmless."""
        return Error(
            "this delayed write is a day old and its dataset has changed, so it may have been "
            "made already; look, and call `write_dataset` again if it is missing"
        )

    @contextlib.contextmanager
    def excusing(self) -> Iterator[None]:
        """The block may fail because another run of the write has gone first. Then all is done."""
        try:
            yield
        except (AlreadyExists, NotFound, NotRepeatable, Refused, Unavailable, ValueError):
            if not self.is_made():
                raise
