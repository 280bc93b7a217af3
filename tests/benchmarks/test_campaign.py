"""The campaign at small size: its answers, its restarts, and its command line."""

import json
import os
import re
import shutil
import signal
import subprocess
from functools import partial
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pytest
from sklearn.cluster import DBSCAN, KMeans

from standins import COMMAND, wait_until

SMALL = ["--field=32MiB", "--columns=128"]


def campaign(dir, *options):
    command = [COMMAND, "bench", "campaign", "--json", f"--dir={dir}", *SMALL, *options]
    report = json.loads(subprocess.check_output(command, timeout=600))
    assert report["correct"]
    assert report["answers"] == report["reference_answers"]
    assert report["answers"]["clusters"] > 1
    assert report["pool"]["oom_kills"] == 0
    assert os.listdir(dir) == []
    return report


class Ranks:
    """Starts ranks one by one, as a scheduler would, and keeps what they print."""

    def __init__(self, stand_ins, log, *workload):
        self.stand_ins, self.log, self.workload = stand_ins, log, [*SMALL, *workload]

    def start(self, job, size, *options):
        def command(rank):
            on_node = [COMMAND, "exec", f"--node={rank % 3}", "--"]
            team = [f"--rank={rank}", f"--size={size}"]
            return [*on_node, COMMAND, "bench", "rank", job, *team, *self.workload, *options]

        with self.log.open("a") as log:
            env = self.stand_ins.env
            return [subprocess.Popen(command(rank), env=env, stdout=log) for rank in range(size)]

    def run(self, job, size, *options):
        ranks = self.start(job, size, *options)
        try:
            assert [rank.wait(300) for rank in ranks] == [0] * size
        finally:
            for rank in ranks:
                rank.kill()

    def analyse(self):
        for job, size in [("clustering", 3), ("density", 7), ("sections", 2)]:
            self.run(job, size)

    def report(self, attempt=1):
        self.run("check", 4, f"--attempt={attempt}")
        return self.stand_ins.command("bench", "report", "--json", self.log, check=False)


def diffused(field):
    padded = np.pad(field, 1, mode="edge")
    sides = padded[:-2, 1:-1, 1:-1] + padded[2:, 1:-1, 1:-1]
    sides = sides + padded[1:-1, :-2, 1:-1] + padded[1:-1, 2:, 1:-1]
    return field + 0.1 * (sides + padded[1:-1, 1:-1, :-2] + padded[1:-1, 1:-1, 2:] - 6 * field)


def anomalous_cells(temperature):
    rows = len(temperature)
    latitude = (2 * np.arange(rows, dtype="f4") + 1) / rows - 1
    thermocline = 1 / (1 + (np.arange(256, dtype="f4") / 40) ** 2)
    climatology = 1.5 + 26 * (1 - latitude**2)[:, None, None] * thermocline
    return np.flatnonzero(np.abs(temperature - climatology) > 1)


def assert_scikit_learn_finds_these_points(temperature, points):
    cells, clusters = points[np.argsort(points[:, 0])].T
    np.testing.assert_array_equal(cells, anomalous_cells(temperature))
    places = np.column_stack(np.unravel_index(cells, temperature.shape))
    expected = DBSCAN(eps=1, min_samples=5).fit(places).labels_
    names, labels = np.unique(clusters, return_inverse=True)
    assert names[0] == -1, "the test needs some noise"
    assert len(names) > 3, "and several clusters"
    np.testing.assert_array_equal(labels - 1, expected)


def assert_scikit_learn_finds_these_masses(temperature, salinity, history):
    weights = [1, 4]
    samples = np.column_stack([temperature.ravel(), salinity.ravel()]).astype("f8") * weights
    first = history[0, :, :2] * weights
    means = KMeans(8, init=first, n_init=1, max_iter=len(history) - 1, tol=0).fit(samples)
    # The campaign sums in steps of 1/16384.
    np.testing.assert_allclose(history[-1, :, :2], means.cluster_centers_ / weights, atol=1e-4)
    assert history[-1, :, 2].sum() == temperature.size


def test_the_answers_are_those_of_numpy_and_scikit_learn(stand_ins, pool, tmp_path):
    ranks = Ranks(stand_ins, tmp_path / "log", "--sweeps=1")
    ranks.run("load", 2)
    ranks.run("stencil", 5)
    ranks.analyse()

    def array(name):
        return pool.open(f"campaign/{name}")[:]

    temperature, salinity = array("b/temperature"), array("b/salinity")
    np.testing.assert_array_equal(temperature, diffused(array("a/temperature")))
    np.testing.assert_array_equal(salinity, diffused(array("a/salinity")))
    density = 27 - 0.2 * (temperature - 10) + 0.8 * (salinity - 35)
    np.testing.assert_array_equal(array("sections"), density[:, ::32])
    assert_scikit_learn_finds_these_points(temperature, array("points"))

    longer = Ranks(stand_ins, tmp_path / "log", "--read-only", "--sweeps=10", "--prefix=longer")
    longer.run("load", 1)
    longer.run("clustering", 3)
    history = pool.open("longer/water-masses")[:]
    assert_scikit_learn_finds_these_masses(array("a/temperature"), array("a/salinity"), history)


def test_one_wrong_bit_in_any_result_fails_the_check(stand_ins, pool, tmp_path):
    ranks = Ranks(stand_ins, tmp_path / "log", "--sweeps=2")
    for job, size in [("reference", 3), ("load", 2), ("stencil", 6)]:
        ranks.run(job, size)
    ranks.analyse()
    assert json.loads(ranks.report().stdout)["correct"]

    names = ["a/temperature", "a/salinity", "water-masses", "sections", "points"]
    for name in names:
        with pool.open(f"campaign/{name}").update(np.s_[-1:]) as last:
            last.view("u1").flat[-8] ^= 1
    done = ranks.report(attempt=2)
    report = json.loads(done.stdout)
    assert done.returncode != 0
    assert not report["correct"]
    for answer in ["temperature", "salinity", "water_masses", "sections", "points"]:
        assert report["answers"][answer] != report["reference_answers"][answer]


@pytest.mark.parametrize("variant", [[], ["--scratch"]], ids=["saved", "scratch"])
def test_a_job_killed_again_and_again_resumes_with_any_number_of_ranks(
    stand_ins, tmp_path, variant
):
    ranks = Ranks(stand_ins, tmp_path / "log", "--sweeps=45", *variant)
    ranks.run("reference", 2)
    ranks.run("load", 4)
    for attempt, (size, sweep) in enumerate([(6, 3), (4, 12), (7, 21)]):
        running = ranks.start("stencil", size, f"--attempt={attempt}")
        # The first rank to end a sweep is then a sweep ahead of the others.
        mark = f'"sweep":{sweep},'
        wait_until(lambda m=mark: m in ranks.log.read_text().partition('"stencil"')[2], mark)
        for rank in running:
            rank.kill()
            rank.wait()
    ranks.log.write_text(ranks.log.read_text().partition('{"job":"stencil"')[0])
    ranks.run("stencil", 5, "--attempt=last")
    ranks.analyse()
    ranks.run("density", 3, "--attempt=again")
    report = json.loads(ranks.report().stdout)
    assert report["correct"]
    assert report["stencil_sweeps"][0]["sweep"] > 10


def test_an_attempt_cannot_be_mistaken_for_an_earlier_one(stand_ins, tmp_path):
    ranks = Ranks(stand_ins, tmp_path / "log")
    ranks.run("load", 1)
    again = stand_ins.command("bench", "rank", "load", "--rank=0", "--size=1", *SMALL, check=False)
    assert again.returncode != 0
    assert "--attempt" in again.stderr


def test_the_whole_campaign_reports_by_phase(public_dir):
    report = campaign(public_dir, "--nodes=4", "--sweeps=4")
    assert {"stencil", "clustering", "density", "sections"} <= report["phases_s"].keys()
    assert [sweep["sweep"] for sweep in report["stencil_sweeps"]] == [1, 2, 3, 4]
    assert 0 < report["barrier_wait"]["worst_ratio"] <= 1
    assert report["pool"]["counters"]["stencil"]["flash_written_bytes"] > 4 * (32 << 20)


def test_the_campaign_resumes_after_two_nodes_and_their_ranks_are_killed(public_dir):
    report = campaign(public_dir, "--kill-two")
    assert len(report["pool"]["losses"]["nodes"]) == 2
    assert report["pool"]["losses"]["resumed_at_sweep"] > 15
    assert [report["stencil_sweeps"][at]["ranks"] for at in (0, -1)] == [16, 12]


def test_the_campaign_with_a_batch_for_each_sweep_survives_two_losses(public_dir):
    report = campaign(public_dir, "--batches", "--kill-two")
    assert report["pool"]["losses"]["resumed_at_sweep"] > 15
    assert report["pool"]["counters"]["stencil"]["batches"] > 15


def test_the_campaign_runs_under_mpiexec(public_dir):
    report = campaign(public_dir, "--nodes=3", "--sweeps=12", "--scratch", "--mpiexec")
    assert {sweep["ranks"] for sweep in report["stencil_sweeps"]} == {6}


def test_a_campaign_that_is_killed_leaves_nothing_behind(public_dir):
    def processes():
        mark = os.fsencode(public_dir)
        files = [*Path("/proc").glob("[0-9]*/cmdline"), *Path("/proc").glob("[0-9]*/environ")]
        return subprocess.run(["grep", "-lsaF", mark, *files], capture_output=True).stdout.split()

    command = [COMMAND, "bench", "campaign", f"--dir={public_dir}", "--nodes=3", "--sweeps=300"]
    with subprocess.Popen([*command, *SMALL], stderr=subprocess.PIPE, text=True) as running:
        assert any("stencil" in line for line in running.stderr)
        assert processes()
        running.send_signal(signal.SIGKILL)
    wait_until(lambda: not os.listdir(public_dir) and not processes(), "the clean-up")


def as_make_demo_builds_it(folder: Path) -> Path:
    """RLS3. A command that has beside it only what that target builds, and no Python package."""
    products = {
        "saltpan-cli": (COMMAND, "saltpan"),
        "saltpan-bench": (Path(COMMAND).with_name("saltpan-bench"), "saltpan-bench"),
        "saltpan-preload": (find_spec("saltpan._preload").origin, "libsaltpan_preload.so"),
    }
    make = ["make", "--dry-run", "--directory", Path(__file__).parents[2], "demo"]
    for crate in re.findall(r" -p (\S+)", subprocess.check_output(make, text=True)):
        shutil.copy(products[crate][0], folder / products[crate][1])
    return folder / "saltpan"


def test_the_demo(public_dir, tmp_path, request):
    command = as_make_demo_builds_it(tmp_path)
    request.addfinalizer(partial(os.umask, os.umask(0)))  # Its pool must be closed all the same.
    done = subprocess.run([command, "demo", f"--dir={public_dir}"], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert "after sweep 10, killing nodes" in done.stderr
    assert "is drained; switching it off" in done.stderr
    assert "resumed at sweep" in done.stdout
    assert "all right, to the bit" in done.stdout
    assert os.listdir(public_dir) == []


@pytest.mark.parametrize("fault", ["--kill-two", "--drain-one", "--restart-all"])
def test_a_team_gives_the_reference_answers_through_a_fault(public_dir, fault):
    options = "--nodes=5", "--ranks-per-node=1", "--sweeps=40"
    report = campaign(public_dir, "--team", fault, *options)
    assert {sweep["ranks"] for sweep in report["stencil_sweeps"]} == {5}
    if fault != "--restart-all":
        assert report["pool"]["losses"]["resumed_at_sweep"] > 20
