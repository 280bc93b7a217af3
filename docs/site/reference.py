"""Makes the references of the command and the settings, from `--help` and the doc comments."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).parents[2]
COMMANDS = "crates/saltpan-cli/help"
SETTINGS = "crates/saltpan-node/src/config.rs"
ARCHIVES = "crates/saltpan-node/src/archives.rs"
# bench/README.md describes the benchmarks.
UNLISTED = {"help", "bench"}
# A field's doc comment, then any plain comments and attributes, then its name.
FIELD = re.compile(r"((?:    ///.*\n)+)(?:    (?://|#\[).*\n)*    pub (\w+):")


def commands() -> str:
    """Markdown with the help of every subcommand of the `saltpan` that is on the path."""
    head = "# Commands\n\nThis page is generated from each command's `--help`.\n"
    return "\n".join([head, *_helps(["saltpan"])])


def _helps(words: list[str]) -> Iterator[str]:
    text = subprocess.check_output([*words, "--help"], text=True)
    yield f"{'#' * max(len(words), 2)} {' '.join(words)}\n\n```text\n{text}```\n"
    listed = text.partition("\nCommands:\n")[2].partition("\n\n")[0]
    for name in re.findall(r"(?m)^  (\S+)", listed):
        if name not in UNLISTED:
            yield from _helps([*words, name])


def settings() -> str:
    """Markdown with every key of a node's configuration file."""
    return "\n".join(
        [
            f"# Settings\n\nThis page is generated from `{SETTINGS}`.\n",
            *_keys(SETTINGS, "Config", "node.toml"),
            *_keys(ARCHIVES, "Archive", "`[archives.NAME]`"),
        ]
    )


def _keys(source: str, struct: str, title: str) -> Iterator[str]:
    pattern = rf"(?m)((?:^///.*\n)+)(?:#\[.*\n)*pub struct {struct} {{\n((?:.*\n)*?)}}"
    [(about, body)] = re.findall(pattern, (ROOT / source).read_text())
    yield f"## {title}\n\n{_prose(about)}"
    for comment, key in FIELD.findall(body):
        yield f"### `{key}`\n\n{_prose(comment)}"


def _prose(comment: str) -> str:
    return re.sub(r"(?m)^ */// ?", "", comment)
