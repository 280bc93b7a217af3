"""Every Python snippet in the documents runs, and so does every Python example.

A document's snippets are one program, attached to a node of a fresh pool. Lines of its shell
snippets that import, export or list are run in their turn.
"""

import re
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
FENCE = re.compile(r"^( *)```(\w+)\n(.*?)^\1```", re.MULTILINE | re.DOTALL)
RUNNABLE = re.compile(r"^saltpan (?:import|export|ls)\b.*", re.MULTILINE)
DOCUMENTS = [
    path
    for path in [*ROOT.glob("README.md"), *sorted(ROOT.glob("docs/**/*.md"))]
    if "```python" in path.read_text()
]


def program_of(document):
    steps = []
    for indent, language, body in FENCE.findall(document.read_text()):
        if language == "python":
            steps.append(re.sub(f"(?m)^{indent}", "", body))
        elif language == "sh":
            run = "__import__('subprocess').run({!r}, shell=True, check=True)"
            steps += map(run.format, RUNNABLE.findall(body))
    return "\n".join(steps)


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda path: path.name)
def test_the_snippets_run(start_pool, public_dir, monkeypatch, document):
    stand_ins = start_pool(3)
    monkeypatch.chdir(public_dir)
    Path("snippets.py").write_text(program_of(document))
    print(stand_ins.run(0, "os.execv(sys.executable, [sys.executable, 'snippets.py'])"))
    assert stand_ins.total("oom_kills") == 0
    if document.name == "tutorial.md":
        assert Path("water-masses.png").stat().st_size > 10_000


@pytest.mark.parametrize("example", sorted(ROOT.glob("examples/*.py")), ids=lambda path: path.name)
def test_the_example_runs(stand_ins, example):
    print(stand_ins.command("exec", "--node", 1, "--", sys.executable, example).stdout)
