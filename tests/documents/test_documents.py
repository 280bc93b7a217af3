"""The documents' snippets and the Python examples run, and all that the documents point at exists.

A document's Python snippets are one program, attached to a node of a fresh pool. Lines of its
shell snippets that work on arrays are run in their turn.
"""

import codeop
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from standins import COMMAND, StandIns

ROOT = Path(__file__).parents[2]
FENCE = re.compile(r"^( *)```(\w+)\n(.*?)^\1```", re.MULTILINE | re.DOTALL)
RUNNABLE = re.compile(
    r"^saltpan (?:import|export|ls|mv|truncate|restore --snapshot)\b.*", re.MULTILINE
)
README = ROOT / "README.md"
MANUALS = [
    README,
    *sorted(ROOT.glob("docs/*.md")),
    ROOT / "bench/README.md",
    ROOT / "crates/README.md",
]
PAGES = [
    *MANUALS,
    ROOT / "CHANGELOG.md",
    ROOT / "CONTRIBUTING.md",
    *sorted(ROOT.glob("journal/*.md")),
]
DOCUMENTS = [page for page in MANUALS if "```python" in page.read_text()]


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


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda path: path.name)
def test_the_snippets_can_be_pasted_into_an_interactive_python(document):
    # There only an empty line ends a block, and any empty line does.
    for _, language, body in FENCE.findall(document.read_text()):
        typed = []
        for line in [*body.splitlines(), ""] if language == "python" else []:
            typed.append(line)
            if codeop.compile_command("\n".join(typed), document.name):
                typed.clear()
        assert not typed


@pytest.mark.parametrize("example", sorted(ROOT.glob("examples/*.py")), ids=lambda path: path.name)
def test_the_example_runs(stand_ins, example):
    print(stand_ins.command("exec", "--node", 1, "--", sys.executable, example).stdout)


def shell_blocks(document):
    return [body for _, language, body in FENCE.findall(document.read_text()) if language == "sh"]


def test_the_readme_and_then_the_guide_run_on_one_pool(public_dir):
    # The tests are already inside `make test` and after `pip install`, and test_campaign.py runs
    # the demo. So make only says what it would do.
    readme = re.sub("(?m)^(pip|python3 -m venv) .*", "", "".join(shell_blocks(README)))
    readme = readme.replace("make ", f"make --dry-run -C {ROOT} ")
    stand_ins = StandIns(public_dir / "readme-pool")
    env = stand_ins.env | {"USER": f"{public_dir.name}/readme"}

    def follow(script, document):
        options = {"cwd": public_dir, "env": env, "capture_output": True, "text": True}
        done = subprocess.run(["sh", "-ec", script], input=program_of(document), **options)
        assert done.returncode == 0, done.stderr
        return done.stdout

    guide = ROOT / "docs/guide.md"
    try:
        assert "\n14.039" in follow(readme, README)
        follow(shell_blocks(guide)[0], guide)
        for page in ("xarray", "files", "mpi"):
            follow("saltpan exec --node 0 -- python", ROOT / f"docs/{page}.md")
    finally:
        stand_ins.command("down", check=False)


def test_the_mpi_pages_job_runs_on_several_ranks(stand_ins, public_dir):
    page = ROOT / "docs/mpi.md"
    (public_dir / "job.py").write_text(program_of(page))
    [command] = re.findall("(?m)^mpiexec .*", shell_blocks(page)[0])
    subprocess.run(command, shell=True, cwd=public_dir, env=stand_ins.env, check=True)


@pytest.mark.parametrize("page", MANUALS, ids=lambda page: str(page.relative_to(ROOT)))
def test_every_command_and_option_exists(page):
    # Many need root, real machines or an hour, so this is all that can be checked of them.
    commands = re.findall(r"(?m)(?:^ *|\"|-- )saltpan ([a-z][^#\"\n]*)", code_of(page))
    for command in commands:
        words = command.partition(" -- ")[0].split()
        verb = words[: 2 if words[0] in ("bench", "snapshot") else 1]
        if re.match(r"(doubts|upgrade) [a-z]", command):
            verb = words[:2]
        if re.match(r"bench site [a-z]", command):
            verb = words[:3]
        usage = subprocess.check_output([COMMAND, *verb, "--help"], text=True)
        options = {word.partition("=")[0] for word in words if word.startswith("--")}
        # The prose at the end of the help names other commands' options too.
        listed = " ".join(re.findall(r"(?m)^ +-\S.*?(?=  |$)", usage))
        assert options <= set(re.findall(r"--[\w-]+", listed)), command


def code_of(page):
    text = page.read_text()
    return "\n".join(shell_blocks(page) + re.findall("`([^`\n]*)`", FENCE.sub("", text)))


def anchors_of(page):
    headings = re.findall(r"(?m)^#+ (.*)", FENCE.sub("", page.read_text()))
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_every_link_resolves(page):
    prose = re.sub("`[^`]*`", "", FENCE.sub("", page.read_text()))
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose):
        target = page.parent / path if path else page
        assert target.exists(), path
        assert not anchor or anchor in anchors_of(target), f"{path}#{anchor}"


def test_the_map_of_the_code_names_every_crate_and_only_files_that_exist():
    text = (ROOT / "docs/architecture.md").read_text()
    for crate in ROOT.glob("crates/saltpan-*"):
        assert f"`{crate.name.removeprefix('saltpan-')}`" in text
    notes = (ROOT / "crates/README.md").read_text()
    for crate, file in re.findall(r"(?<!\[)`(?!crates/)(\w+)/([\w/]+\.rs)`", text + notes):
        assert (ROOT / f"crates/saltpan-{crate}/src/{file}").exists()


def test_the_known_issues_are_the_bugs_whose_tests_are_expected_to_fail():
    marked = set()
    for file in [*ROOT.glob("tests/**/*.py"), *ROOT.glob("crates/**/*.rs")]:
        marked |= set(re.findall(r'(?:open_bug\(\s*"|Known issue )([A-Z]+\d+b?)', file.read_text()))
    known_issues = README.read_text().partition("\n## Known issues")[2]
    assert set(re.findall(r"(?m)^\| ([A-Z]+\d+b?) \|", known_issues)) == marked


def test_the_examples_of_teams_are_right_on_several_ranks(stand_ins, pool):
    diffusion, kmeans = ROOT / "examples/diffusion.py", ROOT / "examples/kmeans.py"
    assert (
        diffusion.read_text().rpartition('"""')[2].strip()
        in (ROOT / "docs/tutorial.md").read_text()
    )
    for example in diffusion, kmeans:
        stand_ins.command("run", "--ranks", 4, "--", sys.executable, example)
    x = np.zeros((512, 512))
    x[250:262, 250:262] = 100
    for _ in range(20):
        x[1:-1, 1:-1] = (
            x[2:, 1:-1] + x[:-2, 1:-1] + x[1:-1, 2:] + x[1:-1, :-2] + x[1:-1, 1:-1]
        ) / 5
    np.testing.assert_array_equal(pool.open("plate")[:], x)
    np.testing.assert_allclose(pool.open("kmeans/centres")[:], [[0, 0], [6, 0], [0, 6]], atol=0.02)
