"""How many processes an import should have on this machine, judged before any is started."""

import contextlib
from collections.abc import Sequence

from saltpan._memory import process_limit_bytes
from saltpan._s3 import Location, S3Path
from saltpan.transfer import _decomposition, _kinds, _tasks
from saltpan.transfer._formats import Reader
from saltpan.transfer._mosaic import open_bytes, open_files_bytes

_FILES_FOR_A_PROCESS, _DATA_FOR_A_PROCESS = 4, 64 << 20
_PROCESS_BYTES, _BASE_BYTES = 64 << 20, 40 << 20
"""The least that is allowed for a process, and its part of that without any open file."""
_S3_PROCESS_BYTES = 192 << 20
"""With boto3, h5py, and the bytes that are on their way."""
_SAMPLED_FILES = 64


def useful_processes(paths: Sequence[Location], reader: Reader, along: Sequence[str]) -> int:
    """As many as have work, and fit in memory with the files that each keeps open."""
    local = [each for each in paths if not isinstance(each, S3Path)]
    if len(local) < len(paths):
        return min(len(paths) // _FILES_FOR_A_PROCESS, process_limit_bytes() // _S3_PROCESS_BYTES)
    sample = [each for each in local[:: len(paths) // _SAMPLED_FILES + 1] if each.is_file()]
    file_bytes = sum(each.stat().st_size for each in sample) // max(len(sample), 1)
    total_bytes = file_bytes * len(paths)
    busy = max(len(paths) // _FILES_FOR_A_PROCESS, total_bytes // _DATA_FOR_A_PROCESS)
    held_bytes = 0
    if busy > 1 and sample and _kinds.is_hdf5(path := sample[len(sample) // 2]):
        # The import itself says what is wrong with a file.
        with contextlib.suppress(OSError, ValueError), reader.open(path) as dataset:
            has_rows = len(along) > 1 or bool(_decomposition.of(dataset).extents)
            count = _tasks.most_files(total_bytes, file_bytes, has_rows=has_rows)
            held_bytes = min(min(count, len(paths)) * open_bytes(path, dataset), open_files_bytes())
    # On a small node, nearly half of the memory is the node's own, the leader's or code.
    return min(busy, process_limit_bytes() // max(_PROCESS_BYTES, _BASE_BYTES + 2 * held_bytes))
