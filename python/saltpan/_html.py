"""How arrays, groups, pools and snapshots look in a notebook.

Names and attributes come from other users, so every text is escaped. Colours are inherited, so that
light and dark themes both work.
"""

import contextlib
import math
import pwd
from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime
from html import escape
from itertools import groupby, islice
from typing import Any

from saltpan import _encoding, _native
from saltpan.account import format_bytes

_MAX_ROWS = 100
_MAX_CHARACTERS = 300
_STYLE = """<style>
.saltpan { font-size: 13px; line-height: 1.5; max-width: 56em; overflow-x: auto }
.saltpan header { padding: 2px 0 4px; margin-bottom: 4px; border-bottom: 1px solid #8886 }
.saltpan summary { cursor: pointer; padding: 2px 0 }
.saltpan .dim { opacity: .7; margin-left: .6em }
.saltpan table { margin: 2px 0 6px !important; table-layout: auto !important; color: inherit }
.saltpan details table { margin-left: 1.1em !important }
.saltpan tr { background: none !important }
.saltpan :is(td, th) { padding: 1px 1.4em 1px 0 !important; text-align: left !important;
  vertical-align: top !important; border: 0; overflow-wrap: anywhere }
.saltpan th { font-weight: normal !important; opacity: .7; white-space: nowrap !important }
</style>"""


def array(name: str, facts: Mapping[str, object], attrs: Mapping[str, object]) -> str:
    """One array: a table of facts, and its attributes in a section that folds."""
    return _page("saltpan.Array", name, _facts(facts, attrs))


def group(
    info: _native.GroupInfo, attrs: Mapping[str, object], arrays: Sequence[_native.ArrayInfo]
) -> str:
    """One group: its owner and attributes, and the arrays under it."""
    body = _facts({"Owner": ownership(info.owner, info.mode)}, attrs)
    return _page("saltpan.Group", info.name, body + _sections(arrays))


def listing(kind: str, title: str, arrays: Sequence[_native.ArrayInfo]) -> str:
    """Many arrays, in a section for each dataset."""
    return _page(kind, f"{title}: {_totals(arrays)}", _sections(arrays))


def date(when: datetime) -> str:
    """In the local time zone, as `saltpan ls` shows it."""
    return f"{when.astimezone():%Y-%m-%d %H:%M}"


def ownership(uid: int, mode: int) -> str:
    """An owner, by name if the system knows one, and a mode."""
    owner = str(uid)
    with contextlib.suppress(KeyError):
        owner = pwd.getpwuid(uid).pw_name
    return f"{owner}, mode {mode:03o}"


def _facts(facts: Mapping[str, object], attrs: Mapping[str, object]) -> str:
    body = _table([[key, value] for key, value in facts.items()])
    if attrs:
        rows = _table([[key, value] for key, value in attrs.items()])
        body += _section("Attributes", str(len(attrs)), rows, is_open=len(attrs) <= 10)
    return body


def _sections(arrays: Sequence[_native.ArrayInfo]) -> str:
    by_folder = groupby(sorted(arrays, key=_folder), _folder)
    datasets = [(folder, list(members)) for folder, members in by_folder]
    body = ""
    for folder, members in datasets[:_MAX_ROWS]:
        rows = _table([_row(each, folder) for each in members])
        body += _section(f"{folder}/", _totals(members), rows, is_open=len(arrays) <= 20)
    if len(datasets) > _MAX_ROWS:
        body += f"and {len(datasets) - _MAX_ROWS} more datasets"
    return body


def _folder(info: _native.ArrayInfo) -> str:
    return info.name.rpartition("/")[0]


def _row(info: _native.ArrayInfo, folder: str) -> list[object]:
    dtype = _encoding.decode_dtype(info.dtype, info.item_bytes)
    size, modified = format_bytes(_size(info)), date(datetime.fromtimestamp(info.modified_s))
    return [info.name.removeprefix(f"{folder}/"), tuple(info.shape), dtype, size, modified]


def _size(info: _native.ArrayInfo) -> int:
    return math.prod(info.shape) * info.item_bytes


def _totals(arrays: Sequence[_native.ArrayInfo]) -> str:
    size, written = sum(map(_size, arrays)), sum(each.written_bytes for each in arrays)
    count = f"{len(arrays):,} array{'s' * (len(arrays) != 1)}"
    return f"{count}, {format_bytes(size)}, {format_bytes(written)} written"


def _page(kind: str, title: str, body: str) -> str:
    header = f"<header><b>{kind}</b><span class='dim'>{_text(title)}</span></header>"
    return f"{_STYLE}<div class='saltpan'>{header}{body}</div>"


def _section(title: str, note: str, body: str, *, is_open: bool) -> str:
    summary = f"<summary>{_text(title)}<span class='dim'>{_text(note)}</span></summary>"
    return f"<details{' open' * is_open}>{summary}{body}</details>"


def _table(rows: Sequence[Iterable[Any]]) -> str:
    more = [[f"and {len(rows) - _MAX_ROWS} more"]] * (len(rows) > _MAX_ROWS)
    lines = (
        f"<tr><th>{_text(first)}</th>{''.join(f'<td>{_text(cell)}</td>' for cell in rest)}</tr>"
        for first, *rest in [*islice(rows, _MAX_ROWS), *more]
    )
    return f"<table><tbody>{''.join(lines)}</tbody></table>"


def _text(value: object) -> str:
    text = str(value)
    return escape(text if len(text) <= _MAX_CHARACTERS else f"{text[:_MAX_CHARACTERS]}…")
