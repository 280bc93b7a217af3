"""Data at rest, which drains and repairs must move: stored before the day, and checked after it."""

from saltpan.pool import Pool
from saltpan_site_day import log, reference, tiling
from saltpan_site_day.plan import GROUP, PIECE_BYTES, PIECE_SIDE, Plan

NAME = f"{GROUP}/archive"


def store(pool: Pool, plan: Plan, pieces: range) -> None:
    """Write these pieces. Their values are those of a user who does not exist."""
    archive = pool.open(NAME)
    for piece in pieces:
        with archive.write(piece) as cells:
            for rows, box in tiling.bands(tiling.whole(PIECE_SIDE)):
                cells[rows] = reference.field(PIECE_SIDE, plan.users, piece, 0, box)


def check(pool: Pool, plan: Plan, pieces: range) -> None:
    """Compare every byte of these pieces with the reference."""
    archive = pool.open(NAME)
    for piece in pieces:
        with archive.read(piece, pattern="sequential") as cells:
            for rows, box in tiling.bands(tiling.whole(PIECE_SIDE)):
                expected = reference.field(PIECE_SIDE, plan.users, piece, 0, box)
                reference.check(f"piece {piece} of the archive", cells[rows], expected)
    log.emit("archive-checked", bytes=len(pieces) * PIECE_BYTES)
