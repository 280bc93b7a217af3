"""When an export is refused for a private array beside or above what it was asked for."""

from functools import partial

import pytest

from saltpan import PermissionDenied
from saltpan.transfer.export import export_dataset
from support import as_user


@pytest.mark.parametrize("mode", [0o600, 0o644], ids=["closed", "control"])
def test_what_is_left_out_need_not_be_readable(stand_ins, tmp_path, second_user, mode):
    pool = stand_ins.connect()
    pool.create("ocean/time", (3,), "f4", dims=("time",), mode=mode)
    pool.create("ocean/forecast/sst", (5,), "f4", dims=("time",), mode=0o644)
    with as_user(second_user):
        theirs = stand_ins.connect()
    exported = export_dataset(theirs, "ocean/forecast", tmp_path / "out.nc", jobs=1)
    assert exported == ["ocean/forecast/sst"]


@pytest.mark.parametrize(
    ("naming", "named", "is_refused"),
    [
        *[(0o664, 0o600, True), (0o666, 0o660, True), (0o664, 0o640, True), (0o644, 0o600, True)],
        *[(0o666, 0o644, False), (0o660, 0o640, False), (0o600, 0o600, False)],
    ],
)
@pytest.mark.parametrize("by", ["attribute", "dimension", "sibling"])
def test_what_others_can_name_is_exported_only_if_they_may_read_it(
    pool, tmp_path, by, naming, named, is_refused
):
    """FEA4."""
    name, dim = "d/v", "secret" if by == "dimension" else "x"
    if by == "sibling":
        pool.create("d/secret", 3, dims=["x"], mode=named)
        pool.create("d/other", 3, dims=["x"], attrs={"coordinates": "secret"}, mode=naming)
    else:
        pool.create("d/secret", 3, dims=["secret"], attrs={"bounds": "edges"}, mode=named)
        pool.create("d/edges", (3, 2), dims=["secret", "nv"], mode=named)
    attrs = {"bounds": "secret"} if by == "attribute" else {}
    pool.create(name, 3, dims=[dim], attrs=attrs, mode=0o644 if by == "sibling" else naming)
    for n, (top, variables) in enumerate([(name, None), ("d", ["v"])]):
        export = partial(export_dataset, pool, top, tmp_path / f"{n}.nc", variables=variables)
        if is_refused:
            with pytest.raises(PermissionDenied, match="refers to 'd/secret', which is closed"):
                export()
        else:
            assert "d/secret" in export()
    assert "d/secret" in export_dataset(pool, "d", tmp_path / "both.nc", variables=["v", "secret"])


@pytest.mark.parametrize("snapshot", [None, "monday"])
@pytest.mark.parametrize("mode", [0o600, 0o644], ids=["closed", "control"])
@pytest.mark.parametrize(
    "move", [("d/secret", "d/edges"), ("d/bait", "d/pub/bait"), ("d/baits", "d/pub/baits")], ids=str
)
def test_a_colleagues_move_brings_no_private_array_into_an_export(
    stand_ins, pool, tmp_path, second_user, move, mode, snapshot
):
    """SVT2. They move what is named, what names it, or a group above that."""
    for name in "d", "d/pub", "d/baits":
        pool.create_group(name, mode=0o777)
    pool.create("d/secret", 3, dims=["secret"], mode=mode)
    pool.create("d/time", 3, dims=["time"], attrs={"bounds": "edges"}, mode=0o644)
    pool.create("d/pub/sst", 3, dims=["time"], mode=0o644)
    for name in "d/bait", "d/baits/bait":
        pool.create(name, 3, dims=["secret"], mode=0o644)
    stand_ins.run(0, f"pool.move{move}", uid=second_user)
    pool.create_snapshot("monday", "d")
    export = partial(export_dataset, pool, "d/pub", tmp_path / "out.nc", snapshot=snapshot)
    if mode == 0o644:
        assert {"d/secret", "d/edges"} & {*export()}
    else:
        with pytest.raises(PermissionDenied, match="which is closed to some"):
            export()
