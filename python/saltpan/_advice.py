"""The commands and options that messages suggest. A shell takes each name in them as it is."""

import shlex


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
