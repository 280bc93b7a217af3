"""A node refuses any format but its own, untouched, and says what to do."""

import pytest

from formats.releases import old_pool

STEPS = ["commit 1a7b8c16", "saltpan upgrade"]


@pytest.mark.parametrize(
    ("archive", "nodes", "advice"),
    [
        ("0.1", 5, ["saltpan 0.1 wrote it", "saltpan export"]),
        ("817c83f-killed", 6, STEPS),
        ("1b35f8d7-killed", 6, STEPS),
    ],
)
def test_a_pool_of_an_earlier_release_is_refused_untouched(archive, nodes, advice):
    with old_pool(archive, nodes) as pool:
        for command in [("up",), ("node", "--config", pool.config(0)), ("rebuild-directory",)]:
            refusal = pool.refusal_of(*command)
            assert all(each in refusal for each in advice), refusal
        assert advice[0] in pool.refusal_of("upgrade")

        # Its files are refused also without the mark that names their format.
        for mark in pool.dir.glob("node-*/identity"):
            mark.unlink()
        for command in [("up",), ("node", "--config", pool.config(0)), ("upgrade",)]:
            pool.refusal_of(*command)


def test_a_format_that_was_never_released_is_refused_by_both_releases():
    """REC22. f799dc8 wrote it in format 6, whose rules then changed under the same mark."""
    with old_pool("0.2-early-format-6") as pool:
        before = pool.flash()
        refusals = [pool.refusal_of(command) for command in ("up", "upgrade")]
        refusals += [pool.under_0_2(it, check=False).stderr for it in ("up", "checkpoint")]
        assert all("`saltpan backup` and `restore`" in each for each in refusals), refusals
        assert pool.flash() == before
