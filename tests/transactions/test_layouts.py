"""Where each layout puts a writer's bytes, and how a job finds them."""

import numpy as np
import pytest

from standins import MIB, noise, wait_until

SLAB = 48 * MIB
REWRITE = """
    rank, slab = pool.node, int(sys.argv[1])
    own = np.s_[rank * slab : (rank + 1) * slab]
    while input() != "stop":
        with pool.open("field").update(own) as cells:
            cells += np.uint8(1)
        print("done")
"""


def load_noise(stand_ins, slabs):
    field = stand_ins.connect().create("field", (slabs * SLAB,), "u1")
    for rank in range(slabs):
        field[rank * SLAB : (rank + 1) * SLAB] = noise(rank, SLAB)
    return field


def sweep(ranks):
    for rank in ranks:
        rank.tell()
    for rank in ranks:
        rank.hear()


def per_stored_byte(stand_ins, work, *names):
    before = [stand_ins.total(name) for name in ("extents_stored_bytes", *names)]
    work()
    stored, *rest = np.subtract(
        [stand_ins.total(name) for name in ("extents_stored_bytes", *names)], before
    )
    return [amount / stored for amount in rest]


def check(field, slabs, sweeps):
    for rank in range(slabs):
        expected = noise(rank, SLAB) + np.uint8(sweeps)
        np.testing.assert_array_equal(field[rank * SLAB : (rank + 1) * SLAB], expected)


def test_ranks_that_rewrite_their_slabs_keep_them_and_survive_two_losses(start_pool):
    stand_ins = start_pool(8, "--set", "layout=local")
    field = load_noise(stand_ins, 8)
    ranks = [stand_ins.start(node, REWRITE, SLAB) for node in range(8)]
    sweep(ranks)
    sweep(ranks)
    assert min(stand_ins.counters("shard_cache_bytes")) > SLAB * 3 // 4
    stand_ins.kill(3, 6, wipe=True)
    check(field, 8, sweeps=2)
    wait_until(lambda: stand_ins.status()["nodes"][3]["state"] == "down", "the losses to show")
    wait_until(lambda: stand_ins.status()["under_protected_bytes"] == 0, "repair", 120)
    stand_ins.kill(1, 2, wipe=True)
    check(field, 8, sweeps=2)


@pytest.mark.parametrize(
    ("layout", "sent", "flash"),
    [
        ("local", 7 / 6, 13 / 6),
        ("striped", 7 / 6, 8 / 6),
        ("copies", 2, 3),
    ],
)
def test_what_each_layout_costs_a_lone_rank(start_pool, layout, sent, flash):
    stand_ins = start_pool(8, "--set", f"layout={layout}")
    field = load_noise(stand_ins, 1)
    rank = [stand_ins.start(0, REWRITE, SLAB)]
    sweep(rank)
    counters = "data_sent_bytes", "flash_written_bytes"
    costs = per_stored_byte(stand_ins, lambda: sweep(rank), *counters)
    assert costs == pytest.approx([sent, flash], rel=0.03)
    check(field, 1, sweeps=2)


def test_a_slab_that_stays_in_memory_is_not_cached_on_flash(start_pool):
    stand_ins = start_pool(8)
    load_noise(stand_ins, 1)
    rank = [stand_ins.start(1, REWRITE.replace("pool.node", "0"), SLAB // 4)]
    sweep(rank)
    (flash,) = per_stored_byte(
        stand_ins, lambda: [sweep(rank) for _ in range(8)], "flash_written_bytes"
    )
    assert flash < 1.4


def test_data_that_is_only_loaded_is_striped(start_pool):
    stand_ins = start_pool(8)
    (flash,) = per_stored_byte(stand_ins, lambda: load_noise(stand_ins, 1), "flash_written_bytes")
    assert flash == pytest.approx(8 / 6, rel=0.03)


def test_cached_shards_give_way_to_saved_data(start_pool):
    stand_ins = start_pool(8, "--flash", "64MiB", "--set", "layout=local")
    pool = stand_ins.connect()
    slabs = [pool.create(f"slab{node}", (12 * MIB,), "u1") for node in range(8)]
    for node in range(8):
        stand_ins.connect(node).open(f"slab{node}")[:] = noise(node, 12 * MIB)
    assert min(stand_ins.counters("shard_cache_bytes")) > 9 * MIB
    for node in range(8):  # Each node then holds 48 MiB.
        stand_ins.connect(node).create(f"more{node}", (24 * MIB,), "u1")[:] = noise(9, 24 * MIB)
    assert stand_ins.total("shard_cache_bytes") == 0
    stand_ins.wait_for_health()
    stand_ins.kill(1, 2, wipe=True)
    for node in range(8):
        np.testing.assert_array_equal(slabs[node][:], noise(node, 12 * MIB))


@pytest.mark.parametrize(
    ("nodes", "returns", "is_wide"), [(8, True, False), (16, False, False), (16, False, True)]
)
def test_repair_on_nearly_full_flash_writes_only_what_was_lost(start_pool, nodes, returns, is_wide):
    """Wide stripes are under-protected only after two losses, and then get one shard back."""
    flash_mib, options = (88, []) if is_wide else (94, ["--set", "data_shards=6"])
    stand_ins = start_pool(nodes, "--flash", f"{flash_mib}MiB", "--set", "layout=striped", *options)
    lost = [3, 15] if is_wide else [3]
    part = 6 * MIB
    field = stand_ins.connect().create("field", (10 * nodes, part), "u1")
    for node in range(nodes):
        for row in range(node, 10 * nodes, nodes):
            stand_ins.connect(node).open("field")[row] = noise(row, part)
    used = stand_ins.counters("flash_used_bytes")
    assert sum(used) > 0.85 * nodes * flash_mib * MIB
    before = stand_ins.counters("shards_received_bytes")
    stand_ins.kill(*lost, wipe=True)
    wait_until(lambda: stand_ins.status()["under_protected_bytes"], "the loss to show")
    if returns:
        stand_ins.up()
    wait_until(lambda: stand_ins.status()["under_protected_bytes"] == 0, "repair", 120)
    kept = sum(before) - sum(before[node] for node in lost)
    assert stand_ins.total("shards_received_bytes") - kept < 1.1 * used[3]
    stand_ins.kill(1, 2, wipe=True)
    for row in range(10 * nodes):
        np.testing.assert_array_equal(field[row], noise(row, part))


def test_sixteen_nodes_keep_large_data_with_three_parities_by_default(start_pool):
    stand_ins, data = start_pool(16, "--set", "layout=striped"), noise(0, 6 * MIB)
    stand_ins.connect().create("field", data.size, "u1")[:] = data
    status = stand_ins.status()
    assert sum(status["held_bytes"].values()) == pytest.approx(1.25 * data.size, rel=0.01)
    others = [node["id"] for node in status["nodes"] if not node["voter"]]
    holders = [node for node in others if status["held_bytes"][str(node)]]
    stand_ins.kill(*holders[:3], wipe=True)
    np.testing.assert_array_equal(stand_ins.connect(holders[3]).open("field")[:], data)


def test_locate_names_the_nodes_that_hold_a_range(start_pool):
    stand_ins = start_pool(4)
    pool = stand_ins.connect()
    rows = pool.create("rows", (4, 2 * MIB), "u1", scratch=True)
    for node in range(3):
        stand_ins.connect(node).open("rows")[node] = noise(node, 2 * MIB)
    assert rows.locate(1) == {1: 2 * MIB}
    assert rows.locate(np.s_[1:, : MIB // 2]) == {1: MIB // 2, 2: MIB // 2}
    assert rows.locate(3) == {}
    assert sum(rows.locate().values()) == 6 * MIB

    lines = stand_ins.command("locate", "rows", "--parts", 4).stdout.splitlines()
    assert [line.split() for line in lines[1:]] == [
        [f"{node}:{node + 1}", str(node), "127.0.0.1", "100%"] for node in range(3)
    ]
    hosts = stand_ins.command("locate", "rows", "--parts", 4, "--hosts").stdout.split()
    assert hosts == ["127.0.0.1"] * 4


def test_locate_finds_data_that_was_written_as_tiles(start_pool, unprivileged):
    stand_ins = start_pool(4)
    code = """
        field = pool.create("field", (8, 1024, 1024), "u1", scratch=True)
        for node in range(2):
            own = saltpan.connect(os.environ["SALTPAN_POOL"], node=node).open("field")
            own[:, :, 512 * node : 512 * (node + 1)] = 1
        for where in np.s_[:], np.s_[:, :, :512], np.s_[2, 10:20, 500:600], np.s_[:, :, 1::4]:
            print(sorted(field.locate(where).items()))
    """
    assert stand_ins.run(0, code, uid=unprivileged).splitlines() == [
        str([(0, 4 * MIB), (1, 4 * MIB)]),
        str([(0, 4 * MIB)]),
        str([(0, 120), (1, 880)]),
        str([(0, MIB), (1, MIB)]),
    ]
