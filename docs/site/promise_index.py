"""Makes the index of promises from tests/promises.toml, with a link to each test."""

import functools
import re
import tomllib
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).parents[2]
SOURCE = "tests/promises.toml"
HEAD = f"""# Promises and their tests

This page is generated from `{SOURCE}`. *Record* says whether
[the recorded check](README.md#the-recorded-check) reaches a promise while nodes fail. History,
crossing and large are loads of [the history checker](README.md#the-history-checker). See also
[the simulation](README.md#the-simulation) and [the gaps](README.md#what-no-test-reaches).
"""
TEST = re.compile(r"(\S+)::(\w+)")


def page() -> str:
    """Markdown, with links from tests/. Raises `LookupError` for a test that does not exist."""
    return "\n".join([HEAD, *_lines()]) + "\n"


def _lines() -> Iterator[str]:
    for topic, promises in tomllib.loads((ROOT / SOURCE).read_text()).items():
        yield f"## {topic}\n"
        for number, promise in promises.items():
            yield f"**{number}. {promise['says']}** {promise.get('note', '')}\n"
            yield f"- *Record:* {promise['record']}"
            if "tests" in promise:
                yield f"- *Tests:* {_links(promise['tests'])}"
            for says, tests in promise.get("details", {}).items():
                yield f"- {says} *Tests:* {_links(tests)}"
            yield ""


def _links(tests: list[str]) -> str:
    return TEST.sub(lambda it: f"[`{it[2]}`](../{locate(it[1], it[2])})", "; ".join(tests))


def locate(place: str, name: str) -> Path:
    """The file of a test, from the root. `place` is a crate, or a file under tests/."""
    if name not in (tests := _functions(place)):
        raise LookupError(f"{SOURCE} names {place}::{name}, which does not exist")
    return tests[name].relative_to(ROOT)


@functools.cache
def _functions(place: str) -> dict[str, Path]:
    files = [*ROOT.glob(f"crates/saltpan-{place}/**/*.rs"), *ROOT.glob(f"tests/{place}")]
    defined = re.compile(r"(?:fn |def test_)(\w+)\(")
    return {name: it for it in files if it.is_file() for name in defined.findall(it.read_text())}
