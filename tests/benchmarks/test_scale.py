"""The experiments on scale at small size, and a map that outgrows the voters."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from standins import COMMAND, MIB, noise, wait_until


def bench(dir, *arguments):
    """Runs an experiment, which checks its own answers, and returns its figures."""
    command = [COMMAND, "bench", *arguments, "--json", f"--dir={dir}"]
    report = json.loads(subprocess.check_output(command, timeout=600))
    assert report["failures"] == []
    assert os.listdir(dir) == []
    return report["figures"]


@pytest.mark.parametrize("way", [[], ["--last-moment"], ["--batch"]])
def test_hazard_10_a_storm_commits_and_is_spread_evenly(tmp_path, way):
    figures = bench(tmp_path, "storm", "--writers=64", "--each=2MiB", *way)
    assert figures["committed"] == 64
    assert figures["busiest_over_mean"] <= 1.25


def test_a_small_scale_model_is_right_on_slabs_as_a_batch_and_on_tiles(public_dir):
    figures = bench(public_dir, "scale", "--side=5", "--stripes=1024")
    assert len(figures["stripes_written"]) == 5
    assert min(figures["stripes_written"]) >= 1024


def test_the_map_has_an_entry_for_each_writer_however_much_it_writes(start_pool):
    stand_ins = start_pool(8)
    mibs = int(os.environ.get("SALTPAN_SLAB_MIB", "64"))
    stand_ins.connect().create("a", (8, mibs, MIB), "u1")
    code = """
        rank = int(sys.argv[1])
        with saltpan.connect().open("a").write(rank) as y:
            for row in range(len(y)):
                y[row] = np.frombuffer(np.random.default_rng([rank, row]).bytes(1 << 20), "u1")
    """
    for program in [stand_ins.start(rank, code, rank) for rank in range(8)]:
        program.finish()
    entries = stand_ins.status()["map_entries"]
    print(f"{entries} map entries for 8 writers of {mibs} MiB")
    assert entries <= 16
    np.testing.assert_array_equal(stand_ins.connect().open("a")[5, 33], noise([5, 33], MIB))


def test_a_sweep_that_leaves_land_as_it_was_does_not_fragment_the_map(stand_ins, pool):
    array, ocean = pool.create("a", (128, 720, 1440), "u4"), np.ones((720, 1), "u4")
    array[:], ocean[:60], ocean[300:304] = 1, 0, 0
    with array.update() as y:
        for plane in y:
            plane += ocean
    # Starting may cost 130 entries, at any size. Each plane has two gaps, and four blocks.
    assert stand_ins.status()["map_entries"] <= 200
    assert array[:, :, 7][:, [0, 100, 302]].tolist() == [[1, 2, 1]] * 128


def test_the_threads_of_a_writer_on_a_large_node_do_not_fragment_the_map(start_pool):
    stand_ins, block = start_pool(3, memory="16GiB"), noise(1, MIB) & 3
    array = stand_ins.connect().create("a", (8, 384, MIB), "u1")
    with array.write() as y, ThreadPoolExecutor(8) as threads:
        for row in range(384):  # In step, which is the worst that threads can do.
            list(threads.map(np.add, [block] * 8, range(row % 200, row % 200 + 8), y[:, row]))
    # A thread's first rows come in growing pieces, which are 5 to 30 entries at any size.
    assert stand_ins.status()["map_entries"] <= 8 * 48
    expected = (block[5] + np.add.outer(range(8), np.arange(384) % 200)).astype("u1")
    np.testing.assert_array_equal(array[:, :, 5], expected)
    del y
    for thread in range(8):
        array[thread, :16] = 0
    wait_until(lambda: stand_ins.status()["map_entries"] <= 8 * 20, "few entries beyond those")


def test_lookups_run_over_a_map_of_tiny_stripes(tmp_path):
    options = ["--stripes=1000", "--writers=16", "--clients=2", "--seconds=1"]
    assert bench(tmp_path, "directory", *options)["lookups_per_s"] > 0


def test_a_storm_survives_the_leader_and_another_voter(tmp_path):
    figures = bench(tmp_path, "storm", "--writers=32", "--last-moment", "--kill-two")
    assert figures["committed"] >= 24
    assert figures["kill_to_repaired_s"] > 0


def test_lookups_stay_on_the_node_and_begins_are_fresh(tmp_path):
    options = ["--nodes=7", "--entries=500", "--clients=3", "--seconds=2", "--kill-two"]
    figures = bench(tmp_path, "directory", *options)
    assert figures["map_entries"] >= 500
    assert figures["lookups_share_at_a_voter"] < 0.5


def test_hazard_14_readers_of_a_hot_range_serve_each_other(tmp_path):
    # With three copies and no relay, each holder would send it more than four times.
    figures = bench(tmp_path, "hot", "--nodes=16", "--range=4MiB", "--set=data_shards=1")
    assert figures["most_sent_by_one_node_over_size"] < 4


def test_an_idle_node_sends_little_but_heartbeats(tmp_path):
    figures = bench(tmp_path, "control", "--rounds=10", "--settle-s=2", "--idle-s=3")
    assert figures["idle_node_messages_per_s"] < 10


def test_workers_are_started_one_by_one_and_summarized(stand_ins, tmp_path):
    def worker(node):
        team = [f"--worker={node}", "--workers=3", "--prefix=by-hand"]
        on_node = [COMMAND, "exec", f"--node={node}", "--"]
        with open(tmp_path / f"{node}.log", "w") as log:
            command = [*on_node, COMMAND, "bench", "hot", "--range=1MiB", *team]
            return subprocess.Popen(command, env=stand_ins.env, stdout=log)

    assert [each.wait(300) for each in [worker(node) for node in range(3)]] == [0, 0, 0]
    logs = sorted(tmp_path.iterdir())
    report = json.loads(stand_ins.command("bench", "summarize", "--json", *logs).stdout)
    assert report["latencies"]["whole_read"]["count"] == 3
    partial = stand_ins.command("bench", "summarize", *logs[:2], check=False)
    assert partial.returncode != 0
    assert "only 2 of 3 workers" in partial.stderr


def test_hazard_7_tiles_of_short_runs_kill_nobody(start_pool):
    stand_ins = start_pool(5)
    code = """
        a = pool.create("tiles", (50, 1000, 1600), "i4")
        tiles = [np.s_[:, y:y + 100, x:x + 200] for y in range(0, 1000, 100)
                 for x in range(0, 1600, 200)]
        for number, tile in enumerate(tiles):
            a[tile] = number + 1
        print(all((a[tile] == number + 1).all() for number, tile in enumerate(tiles)))
    """
    assert stand_ins.run(0, code) == "True"
    assert stand_ins.total("oom_kills") == 0
    assert max(stand_ins.counters("memory_peak_bytes")[1:]) < 128 << 20


def test_hazard_7_columns_of_the_most_runs_are_compacted_as_fast_as_they_come(start_pool):
    code = """
        expected = np.full(65_536 * 24, 7, "f4")
        a = pool.create("columns", expected.shape, "f4")
        a[:] = expected
        for column in range(0, 10, 2):
            with a.write(np.s_[column::24]) as y:  # With a step, or it would be one tile.
                y[:] = expected[column::24] = np.arange(len(y)) + column
        assert np.array_equal(a[:], expected)
    """
    start_pool(5).run(0, code)


def test_hazard_7_a_map_that_cannot_shrink_is_refused_before_it_kills_a_voter(start_pool):
    stand_ins = start_pool(5)
    code = """
        a = pool.create("combs", (100, 100_000), "u1")
        try:
            for row in range(100):
                a[row, ::2] = 1  # With a step, since a range without one is a single tile.
        except saltpan.NoSpace as error:
            print(error)
        assert a[0].sum() == 50_000
        pool.delete("combs")
        pool.create("again", (100_000,), "u1")[::2] = 1
    """
    assert "more pieces than the directory has memory for" in stand_ins.run(0, code)
    assert stand_ins.total("oom_kills") == 0
    assert max(stand_ins.counters("memory_peak_bytes")[1:]) < 128 << 20


def test_a_new_version_costs_a_reader_only_the_pages_of_the_map_that_changed(start_pool):
    stand_ins = start_pool(3)
    array = stand_ins.connect(0).create("a", (10_000, 1 << 20), "u1")
    expected = np.arange(10_000) % 251 + 1
    # Entries that are far apart, so that compaction leaves them alone.
    for first in range(0, 10_000, 2000):
        rows = [array.write(np.s_[row, :1]) for row in range(first, first + 2000)]
        with array.pool.transaction(*rows).copying() as transaction:
            for place in range(2000):
                transaction.write_from([expected[first + place]], range=place)
    reader = stand_ins.connect(1).open("a")

    def pages_fetched_to_read_it() -> int:
        before = stand_ins.counters("map_pages_fetched")[1]
        assert np.array_equal(reader[:, 0], expected)
        return stand_ins.counters("map_pages_fetched")[1] - before

    assert pages_fetched_to_read_it() >= 9
    for rows in [5], [3000, 3001], [9999, 0, 7000]:
        for row in rows:
            array[row, 0] = expected[row] = 255
        with array.write(rows[0] + 1 if rows[0] < 9999 else 1):
            expected[rows[0] + 1 if rows[0] < 9999 else 1] = 0
        assert 1 <= pages_fetched_to_read_it() <= len(rows)


def test_a_reader_that_is_thousands_of_changes_behind_keeps_the_rest_of_the_map(start_pool):
    stand_ins = start_pool(3)
    array = stand_ins.connect(0).create("a", (3000, 1 << 20), "u1")

    def write(rows: range, value: int) -> None:
        with array.pool.transaction(*(array.write(np.s_[r, :1]) for r in rows)).copying() as txn:
            for place in range(len(rows)):
                txn.write_from([value], range=place)

    write(range(3000), 1)
    reader = stand_ins.connect(1).open("a")
    assert (reader[:, 0] == 1).all()
    with reader.read(pattern="random") as old:
        for first in range(0, 1600, 16):
            write(range(first, first + 16), 2)
        with reader.read(pattern="random") as new:
            before = stand_ins.counters("map_pages_fetched")[1]
            assert all(new[row, 1 << 19] == 0 for row in range(0, 3000, 7))
            assert stand_ins.counters("map_pages_fetched")[1] == before
            assert all((old[row, 0], new[row, 0]) == (1, 2) for row in range(0, 1600, 7))


def test_points_in_transactions_of_their_own_share_pages_of_the_map(stand_ins, pool):
    pool.create("a", 8 * MIB, "u1")[:] = 7
    array, before = stand_ins.connect(1).open("a"), stand_ins.total("map_pages_fetched")
    assert all(array[place] == 7 for place in np.random.default_rng(0).integers(8 * MIB, size=500))
    assert stand_ins.total("map_pages_fetched") - before < 40
