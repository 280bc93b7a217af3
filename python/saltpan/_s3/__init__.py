"""`s3://` as a source or a target, through boto3, with the user's own credentials.

Nodes have no part in this. boto3 is optional, and is imported at the first request.
"""

from saltpan._s3.client import S3Error, in_parallel
from saltpan._s3.path import Facts, Location, Ranged, S3Path, located
from saltpan._s3.writing import (
    MOST_PARTS,
    NewPrefix,
    check_free,
    new_prefix,
    put_file,
    scratch_folder,
)

__all__ = [
    "MOST_PARTS",
    "Facts",
    "Location",
    "NewPrefix",
    "Ranged",
    "S3Error",
    "S3Path",
    "check_free",
    "in_parallel",
    "located",
    "new_prefix",
    "put_file",
    "scratch_folder",
]
