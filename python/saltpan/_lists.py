"""Reading a list of files, one a line, as editors and shells save it."""

import codecs
import os
from pathlib import Path

_MARKS = {
    codecs.BOM_UTF32_LE: "utf-32",
    codecs.BOM_UTF32_BE: "utf-32",
    codecs.BOM_UTF16_LE: "utf-16",
    codecs.BOM_UTF16_BE: "utf-16",
}


def read(path: str) -> list[str]:
    """Its names, without blank lines, or the spaces and byte order marks that no file has."""
    raw = Path(path).read_bytes()
    encoding = next((name for mark, name in _MARKS.items() if raw.startswith(mark)), None)
    text = raw.decode(encoding, "replace") if encoding else os.fsdecode(raw)
    if "\0" in text:
        raise ValueError(f"the list {path!r} is not text, or is UTF-16 with no byte order mark")
    lines = text.splitlines()
    names = [it if os.path.exists(it) else it.removeprefix("\ufeff").strip() for it in lines]
    if not any(names):
        raise ValueError(f"the list {path!r} is empty")
    return [*filter(None, names)]
