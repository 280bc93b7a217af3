"""The receipts of an array's keys in a backup: a file beside the array's own."""

import hashlib
from pathlib import Path
from typing import Any

from saltpan._inheritance import Receipts
from saltpan._receipt_tables import RECORD_BYTES, Scope
from saltpan._s3 import Location
from saltpan.housekeeping._npy_files import open_file


def save(receipts: Receipts, beside: Path) -> dict[str, Any] | None:
    """Returns what the manifest is to say of them, if there are any."""
    if not receipts.records:
        return None
    (file := beside.with_suffix(".keys")).write_bytes(receipts.records)
    checksum = hashlib.sha256(receipts.records).hexdigest()
    return {"file": file.name, "checksum": checksum, "scopes": [*receipts.scopes]}


def load(entry: dict[str, Any] | None, folder: Location, author: int) -> Receipts:
    """The receipts that `save` has described so."""
    if entry is None:
        return Receipts()
    with open_file(folder, entry["file"], author) as file:
        records = file.read()
    if len(records) % RECORD_BYTES or hashlib.sha256(records).hexdigest() != entry["checksum"]:
        raise OSError(f"{entry['file']!r}, the keys of an array of the backup, is damaged")
    return Receipts(Scope.all_of(entry["scopes"]), records)
