"""A node refuses any format but its own, untouched, and says what to do. That advice works."""

import json

import pytest

from formats.contents import values_of
from formats.releases import old_pool, unpack
from saltpan.transfer import import_dataset

STEPS = ["commit 1a7b8c16", "saltpan upgrade"]


@pytest.mark.parametrize(
    ("archive", "nodes", "advice"),
    [
        ("0.1", 5, ["saltpan 0.1 wrote it", "saltpan export"]),
        ("8be4673-exports", 6, ["start the pool with that version", "saltpan export"]),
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


@pytest.mark.parametrize("commit", ["baf96ba", "8be4673"])
def test_what_formats_1_and_2_exported_is_imported_whole(pool, tmp_path, commit):
    unpack(f"{commit}-exports", tmp_path)
    expected, found = json.loads((tmp_path / "expected.json").read_text()), {}
    for path in (tmp_path / "exports").iterdir():
        import_dataset(pool, path, path.name)
        found[path.name] = values_of(pool.open, pool.list(path.name))
    assert len(found) == 10
    for file, arrays in expected.items():
        assert found[file] == arrays, file
    for model in ("model.nc", "model.zarr"):
        assert pool.open_group(model).attrs["title"] == "Modèle"
        assert pool.open_group(f"{model}/meta").attrs["note"] == "only attributes"
        assert pool.open(f"{model}/surface/sst").dims == ("time", "y")
