"""Views that keep old versions never stop an ordinary user from reading, deleting or rewriting."""

import pytest

from standins import MIB, NOBODY, noise, wait_until


def kept_bytes(stand_ins):
    return sum(user["old_version_bytes"] for user in stand_ins.status()["users"].values())


def test_an_old_version_is_counted_as_it_is_stored(start_pool, unprivileged):
    stand_ins = start_pool(4, "--flash", "64MiB")
    code = """
        field, other = pool.create("field", (250, 1 << 18), "f4"), pool.create("other", 10, "u1")
        def fill(value):
            with field.write() as y:
                y[:] = value
        fill(1)
        with field.read() as x:
            fill(2)
        input("overwritten\\n")
        other[:] = 7
        assert (other[:] == 7).all() and (field[3] == 2).all() and (x[3] == 1).all()
        fill(3)
        with pool.batch() as batch, pool.transaction(other.write(), batch=batch):
            pass
    """
    program = stand_ins.start(0, code, uid=unprivileged)
    program.hear()
    wait_until(lambda: kept_bytes(stand_ins) >= 250 * MIB, "the view to be charged")
    assert stand_ins.status()["health"] == "healthy"
    program.tell()
    program.finish()


def test_a_user_who_keeps_too_much_can_still_read_and_delete(start_pool, second_user):
    stand_ins = start_pool(3)
    stand_ins.command("quota", NOBODY, "1MiB")
    field = stand_ins.connect().create("field", 80 * MIB, "u1")
    field[:] = noise(0, 80 * MIB)
    stand_ins.command("chmod", "644", "field")
    code = """
        field, own = pool.open("field"), pool.create("own", 10, "u1")
        own[:] = 7
        with field.read() as x:
            input("open\\n")
        assert (own[:] == 7).all() and (field[:100] == 2).all() and x[:100].std() > 0
        try:
            own[:] = 8
        except saltpan.NoSpace as error:
            print(error)
        pool.delete("own")
    """
    program = stand_ins.start(0, code, uid=second_user)
    program.hear()
    field[:] = 2
    wait_until(lambda: "old versions" in str(stand_ins.status()["problems"]), "the limit")
    program.tell()
    assert "drop views" in program.finish()


@pytest.mark.parametrize("intent", ["write", "update"])
def test_ranks_rewrite_their_slabs_while_their_last_views_are_bound(
    start_pool, unprivileged, intent
):
    ranks, slab_bytes = 8, 38 * MIB  # With parity, 40% of the flash.
    stand_ins = start_pool(ranks, "--flash", "128MiB", "--set", "layout=striped")
    stand_ins.run(0, f"pool.create('field', {(ranks, slab_bytes)}, 'u1')", uid=unprivileged)
    code = f"""
        field, rank = pool.open("field"), int(sys.argv[1])
        for sweep in range(4):
            with field.{intent}(rank) as y:
                dice = np.random.default_rng([sweep, rank])
                for block in y.reshape(-1, 1 << 20):
                    block[:] = np.frombuffer(dice.bytes(len(block)), "u1")
            input("barrier\\n")
    """
    programs = [stand_ins.start(rank, code, rank, uid=unprivileged) for rank in range(ranks)]
    for sweep in range(4):
        for program in programs:
            program.hear()
        if sweep:
            wait_until(lambda: kept_bytes(stand_ins) > 3 * slab_bytes, "the views to be charged")
        for program in programs:
            program.tell()
    field = stand_ins.connect().open("field")
    for rank, program in enumerate(programs):
        program.finish()
        assert (field[rank] == noise([3, rank], slab_bytes)).all()
