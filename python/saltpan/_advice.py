"""Users' text in messages. A shell takes each name in a suggested command or option as it is."""

import shlex
import unicodedata


def command(start: str, *names: str, then: str = "") -> str:
    """`start`, the names, and `then` any further options, in backticks."""
    words = [shlex.join(names), then]
    if any(name.startswith("-") for name in names):
        words = [then, "--", shlex.join(names)]
    return f"`{' '.join(filter(None, [start, *words]))}`"


def option(flag: str, value: object) -> str:
    """An option with its value, in backticks."""
    text = str(value)
    return f"`{flag}{'=' if text.startswith('-') else ' '}{shlex.quote(text)}`"


def printable(text: object) -> str:
    """With control characters escaped, so that it cannot steer a terminal or forge a line."""
    return "".join(repr(it)[1:-1] if unicodedata.category(it) == "Cc" else it for it in str(text))
