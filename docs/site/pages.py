"""A MkDocs hook that makes the site from the repository's files, where they are.

The documents link to source files and folders, as a reader of the repository expects. Each of those
becomes a page too, which search leaves out.
"""

import posixpath
import re
from pathlib import Path

import promise_index
import reference
from mkdocs.structure.files import File

ROOT = Path(__file__).parents[2]
DOCUMENTS = ["*.md", "docs/*.md", "journal/*.md", "tests/README.md"]
LINK = re.compile(r"\]\((?!https?:|#)([^)#\s]+)")
UNSEARCHED = "---\nsearch: {exclude: true}\n---\n"
# The journal is history. It should not hide the manuals.
SEARCHED_LAST = "---\nsearch: {boost: 0.2}\n---\n"
MOST_SHOWN_BYTES = 200_000
# The site shows what is generated from these, in their place.
GENERATED = {
    promise_index.SOURCE: promise_index.page,
    reference.COMMANDS: reference.commands,
    reference.SETTINGS: reference.settings,
}


def on_files(files, config):
    """Add the documents, and all that they link to."""
    due = [str(path.relative_to(ROOT)) for pattern in DOCUMENTS for path in ROOT.glob(pattern)]
    added = set()

    def relink(source, link):
        target = posixpath.normpath(posixpath.join(posixpath.dirname(source), link[1]))
        if not (ROOT / target).exists():
            return link[0]
        due.append(target)
        return "](" + posixpath.relpath(_address(target), posixpath.dirname(source))

    while due:
        name = due.pop()
        if (address := _address(name)) in added:
            continue
        added.add(address)
        if not address.endswith(".md"):
            files.append(File.generated(config, address, abs_src_path=str(ROOT / name)))
            continue
        text = _page(name)
        if name.endswith(".md") or name == promise_index.SOURCE or (ROOT / name).is_dir():
            text = LINK.sub(lambda link, source=address: relink(source, link), text)
        files.append(File.generated(config, address, content=text))
    return files


def _address(name):
    path = ROOT / name
    if path.is_dir():
        return (
            _address(f"{name}/README.md") if (path / "README.md").exists() else f"{name}/index.md"
        )
    is_served_as_it_is = path.suffix in (".md", ".png", ".svg", ".html", ".gz", ".xz")
    return name if is_served_as_it_is or path.stat().st_size > MOST_SHOWN_BYTES else f"{name}.md"


def _page(name):
    path = ROOT / name
    if name in GENERATED:
        return GENERATED[name]()
    if (path / "README.md").exists():
        return _page(f"{name}/README.md")
    if path.is_dir():
        names = sorted(each.name for each in path.iterdir() if each.name[0] not in "._")
        # Links to its folders would bring in the whole repository.
        items = [f"{each}/" if (path / each).is_dir() else f"[{each}]({each})" for each in names]
        return f"{UNSEARCHED}# {name}\n\n" + "".join(f"- {item}\n" for item in items)
    if path.suffix == ".md":
        return SEARCHED_LAST * name.startswith("journal/") + path.read_text()
    return f"{UNSEARCHED}# {name}\n\n``````{path.suffix[1:]}\n{path.read_text()}\n``````\n"
