"""A file for each processor, as FMS, MOM, NEMO, ROMS and MITgcm write them."""

import re
import warnings

import numpy as np
import pytest
import xarray as xr

from saltpan.pool import STAGING_PREFIX
from saltpan.transfer import (
    _formats,
    _joining,
    _mosaic,
    _sizing,
    export_dataset,
    import_dataset,
    import_files,
)
from standins import COMMAND
from transfer.archives import ocean, save, spans, stored, tiles, without


def model_run(model, **sizes):
    return ocean(**sizes).drop_vars(["x", "y"]) if model == "nemo" else ocean(**sizes)


@pytest.mark.parametrize("model", ["fms", "nemo"])
@pytest.mark.parametrize("flags", ["", "--along time", "--along y --along x --along time"])
def test_tiles_say_where_they_lie(stand_ins, pool, tmp_path, model, flags):
    whole = model_run(model)
    paths = save(tmp_path, *tiles(whole, model, halo=1)[::-1], format="NETCDF3_64BIT")
    assert stand_ins.command("import", *paths, "run", *flags.split()).stderr == ""
    xr.testing.assert_identical(stored(pool), whole)
    export_dataset(pool, "run", tmp_path / "out.nc")
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "out.nc", decode_times=False), whole)


@pytest.mark.parametrize("model", ["fms", "nemo"])
def test_land_that_the_model_left_out_reads_as_missing_in_every_type(pool, tmp_path, model):
    whole = model_run(model)
    for dtype in ("i1", "u1", "i4", "i8"):
        whole[dtype] = ("y", "x"), np.zeros((6, 8), dtype)
    import_files(pool, save(tmp_path, *tiles(whole, model, land=[2])), "run")
    expected = without(whole.astype(float), y=slice(3, 6), x=slice(0, 3))
    xr.testing.assert_equal(stored(pool), expected)
    assert pool.open("run/i1").dtype == "i1"


def test_a_value_is_never_taken_for_the_mark_of_land(pool, tmp_path):
    whole = ocean().assign(code=(("y", "x"), np.full((6, 8), -127, "i1")))
    paths = save(tmp_path, *tiles(whole, "fms", land=[0]))
    with pytest.raises(OSError, match="--attr code:_FillValue=N"):
        import_files(pool, paths, "run")
    import_files(pool, paths, "run", attrs={"code": {"_FillValue": 9}})
    np.testing.assert_array_equal(stored(pool).code[2, 2:4], [np.nan, -127])


@pytest.mark.parametrize("model", ["fms", "nemo"])
@pytest.mark.parametrize("in_its_place", [[], [4]], ids=["nothing", "another tile again"])
def test_a_lost_tile_is_not_taken_for_land(pool, tmp_path, model, in_its_place):
    whole = model_run(model)
    parts = [it for at in spans([0, 2, 4]) for it in tiles(whole.isel(time=at), model)]
    paths = save(tmp_path, *parts[:7], *(parts[each] for each in in_its_place))
    with pytest.raises(ValueError, match=r"0004.nc is one of 4 tiles, but 3 .*2000-01-03.*-gaps"):
        import_files(pool, paths, "run", along="time", overlap="first")
    import_files(pool, paths[:7], "run", along="time", allow_gaps=True)
    expected = without(whole, time=slice(2, 4), y=slice(3, 6), x=slice(3, 8))
    xr.testing.assert_identical(stored(pool), expected)


def test_a_tile_that_ends_early_is_named(pool, tmp_path):
    parts = tiles(ocean(), "fms")
    parts[2] = parts[2].isel(time=slice(3))
    with pytest.raises(ValueError, match=r"0002.nc ends before the other tiles.*2000-01-04"):
        import_files(pool, save(tmp_path, *parts), "run", along="time")


def test_land_is_not_made_true(pool, tmp_path):
    paths = save(tmp_path, *tiles(ocean().assign(wet=ocean().depth < 1e9), "fms", land=[0]))
    with pytest.raises(ValueError, match="--attr wet:dtype=`"):
        import_files(pool, paths, "run")
    import_files(pool, paths, "run", attrs={"wet": {"dtype": None}})
    np.testing.assert_array_equal(stored(pool).wet[2, 2:4], [np.nan, 1])


def test_a_row_that_is_all_land_keeps_its_place(pool, tmp_path):
    with pytest.warns(UserWarning, match="a part of the coordinate 'y'"):
        import_files(pool, save(tmp_path, *tiles(ocean(), "fms", land=[0, 1])), "run")
    np.testing.assert_array_equal(stored(pool).ssh[:, 3:], ocean().ssh[:, 3:])
    assert np.isnan(stored(pool).ssh[:, :3]).all()


def symmetric_tiles(whole):
    """MOM6's velocity points lie on both edges of a tile, so neighbours share a column."""
    parts = []
    for part, x in zip(tiles(whole, "fms"), spans([0, 3, 8]) * 2, strict=True):
        parts.append(part.isel(xq=slice(x.start, x.stop + 1)).copy(deep=True))
        parts[-1].xq.attrs["domain_decomposition"] = [0, 8, x.start, x.stop]
    return parts


def with_velocity():
    u = np.arange(4 * 6 * 9.0).reshape(4, 6, 9)
    return ocean().assign(u=(("time", "y", "xq"), u)).assign_coords(xq=np.arange(9.0))


def test_an_edge_that_two_tiles_share_must_agree(pool, tmp_path):
    parts = symmetric_tiles(whole := with_velocity())
    import_files(pool, save(tmp_path, *parts), "run", along="time")
    xr.testing.assert_identical(stored(pool), whole)
    parts[1].u[3, 2, 0] = -1
    paths = save(tmp_path, *parts)
    with pytest.raises(ValueError, match=r"0001.nc and .*0000.nc both give 'u'.*-1.0, not 183.0"):
        import_files(pool, paths, "other", along="time")
    import_files(pool, paths, "other", along="time", overlap="first")
    xr.testing.assert_identical(stored(pool, "other"), whole)


def test_tiles_without_attributes_are_placed_by_following_the_refusals(pool, tmp_path):
    """As MITgcm writes them: each has its coordinates, of which some are staggered."""
    parts = symmetric_tiles(whole := with_velocity())
    for attrs in (each.attrs for part in parts for each in (part, part.x, part.y, part.xq)):
        attrs.pop("domain_decomposition", None), attrs.pop("NumFilesInSet", None)
    paths, along = save(tmp_path, *parts[::-1]), []
    for _ in range(3):
        with pytest.raises(ValueError, match="add `--along") as refusal:
            import_files(pool, paths, "run", along=along)
        along += re.findall(r"add `--along (\w+)`", str(refusal.value))
    import_files(pool, paths, "run", along=along)
    xr.testing.assert_identical(stored(pool), whole)


def test_coordinates_of_another_type_place_tiles_alike(pool, tmp_path):
    parts = tiles(whole := ocean(), "coordinates")
    parts[0] = parts[0].assign_coords({dim: parts[0][dim].astype("f4") for dim in "xy"})
    with pytest.warns(UserWarning, match="x, y differ by round-off"):
        import_files(pool, save(tmp_path, *parts), "run", along=["y", "x"])
    xr.testing.assert_identical(stored(pool), whole)


def test_tiles_with_no_coordinates_are_placed_by_their_names_and_never_guessed(
    stand_ins, pool, tmp_path
):
    whole = model_run("nemo")
    for number, part in enumerate(tiles(whole, "plain")):
        part.to_netcdf(tmp_path / f"out.{9 + number % 2}.{1 + number // 2}.nc")
    command = ["import", tmp_path / "out.*", "run", "--along=y", "--along=x"]
    assert "--by y=order" in stand_ins.command(*command, check=False).stderr
    command += ["--by=y=order", "--by=x=order"]
    assert "--from-name" in stand_ins.command(*command, check=False).stderr
    stand_ins.command(*command, r"--from-name=x=out\.(\d+)", r"--from-name=y=(\d+)\.nc")
    xr.testing.assert_identical(stored(pool), whole)


def test_tiles_of_roms_are_placed_on_all_their_grids(pool, tmp_path):
    zeta = np.arange(48.0).reshape(6, 8)
    whole = xr.Dataset(
        {
            "zeta": (("eta_rho", "xi_rho"), zeta),
            "u": (("eta_rho", "xi_u"), zeta[:, 1:] + 0.25),
            "v": (("eta_v", "xi_rho"), zeta[1:] + 0.5),
        }
    )
    parts = []
    for y in spans([0, 2, 6]):
        for x in spans([0, 3, 5, 8]):
            u, v = (slice(max(it.start - 1, 0), it.stop - 1) for it in (x, y))
            part = whole.isel(eta_rho=y, xi_rho=x, xi_u=u, eta_v=v)
            parts.append(part.assign_attrs(partition=[len(parts), 6, x.start + 1, y.start + 1]))
    paths = save(tmp_path, *parts)
    with pytest.raises(ValueError, match="one of 6 tiles, but 3 are given"):
        import_files(pool, paths[:3], "run")
    import_files(pool, paths, "run")
    xr.testing.assert_identical(stored(pool), whole)


def test_a_halo_at_the_edge_of_the_domain_is_kept(pool, tmp_path):
    parts = tiles(whole := model_run("nemo"), "nemo", halo=1)
    for part in parts:
        part.attrs |= {"DOMAIN_halo_size_start": [1, 1], "DOMAIN_halo_size_end": [1, 1]}
    import_files(pool, save(tmp_path, *parts), "run")
    xr.testing.assert_identical(stored(pool), whole)


@pytest.mark.parametrize("model", ["fms", "nemo"])
def test_years_that_were_joined_already_go_with_years_of_tiles(pool, tmp_path, model):
    whole = model_run(model)
    parts = tiles(whole.isel(time=slice(2, 4)), model)
    joined = whole.isel(time=slice(2)).assign_attrs(parts[0].attrs)  # A tool has left them on.
    import_files(pool, save(tmp_path, *parts, joined), "run", along="time")
    xr.testing.assert_identical(stored(pool), whole)


@pytest.mark.parametrize("model", ["fms", "nemo"])
def test_tiles_that_were_cut_since_are_not_placed_by_their_old_attributes(pool, tmp_path, model):
    parts = [each.isel(x=slice(2)) for each in tiles(ocean(), model)]
    paths = save(tmp_path, *parts)
    with pytest.raises(ValueError, match="do not match its dimensions") as refusal:
        import_files(pool, paths, "run", along=["y", "x"])
    owner, name = re.search(r"`--attr (\w*):(\w+)=`", str(refusal.value)).groups()
    with warnings.catch_warnings(action="ignore"):
        import_files(pool, paths, "run", along=["y", "x"], attrs={owner: {name: None}})
    xr.testing.assert_equal(stored(pool), ocean().isel(x=[0, 1, 3, 4]))


def test_tiles_of_two_domains_are_not_mixed(pool, tmp_path):
    small, large = tiles(ocean(), "fms"), tiles(ocean(nx=9), "fms", xs=(0, 3, 9))
    with pytest.raises(ValueError, match="its domain has 9 points along 'x', not 8"):
        import_files(pool, save(tmp_path, *small[:2], *large[2:]), "run")


def test_the_files_of_one_tile_make_a_dataset_of_that_tile(pool, tmp_path):
    paths = save(tmp_path, *(tiles(ocean().isel(time=at), "fms")[3] for at in spans([0, 2, 4])))
    with pytest.warns(UserWarning, match="only one tile"):
        import_files(pool, paths, "run", along="time")
    xr.testing.assert_equal(stored(pool), ocean().isel(y=slice(3, 6), x=slice(3, 8)))
    with pytest.warns(UserWarning, match="only one tile"):
        import_dataset(pool, paths[0], "one")


@pytest.mark.parametrize("model", ["fms", "nemo"])
def test_a_dataset_of_one_tile_takes_no_other_tile(pool, tmp_path, model):
    early, late = (
        tiles(model_run(model).isel(time=at)[["ssh"]].drop_vars("lat"), model, xs=(0, 4, 8))
        for at in spans([0, 2, 4])
    )
    first, other, same = save(tmp_path, early[0], late[1], late[0])
    warnings.filterwarnings("ignore", ".*only one tile")
    import_dataset(pool, first, "run")
    with pytest.raises(ValueError, match="is another tile"):
        import_files(pool, [other], "run", along="time", append=True)
    import_files(pool, [same], "run", along="time", append=True)
    np.testing.assert_array_equal(stored(pool).ssh, ocean().ssh[:, :3, :4])


def test_a_small_node_gets_fewer_processes_for_rows_of_tiles(tmp_path, monkeypatch):
    """An open netCDF-4 file takes a megabyte, and four processes with a row each would thrash."""
    for module in (_mosaic, _sizing):
        monkeypatch.setattr(module, "process_limit_bytes", lambda: 256 << 20)
    for format, count in {"NETCDF4": 2, "NETCDF3_64BIT": 4}.items():
        paths = save(tmp_path, tiles(ocean(), "fms")[0], format=format) * 100
        assert _sizing.useful_processes(paths, _formats.Reader(), ["time"]) == count


def test_an_import_of_tiles_that_was_killed_is_finished_by_another_node(
    stand_ins, pool, tmp_path, monkeypatch
):
    whole, xs = ocean(steps=3)[["ssh", "time_bnds"]], range(9)
    days = (whole.isel(time=[day]) for day in range(3))
    paths = save(tmp_path, *(it for day in days for it in tiles(day, "fms", (0, 1, 3, 4, 6), xs)))
    dies_in_its_second_task = """
        from saltpan.transfer import _joining, import_files
        copy = _joining.Join._copy
        _joining.Join._copy = lambda *args: os.kill(os.getpid(), 9) if args[2] else copy(*args)
        import_files(pool, sys.argv[1:], "run", along="time")
    """
    assert stand_ins.start(1, dies_in_its_second_task, *paths).wait() == -9
    assert pool.list() == []
    copied, copy = [], _joining.Join._copy

    def copy_beside_a_helper(*args):
        copied.append(args[2])
        helper = [COMMAND, "import", *paths, "run", "--along=time", "--helper"]
        stand_ins.command("exec", "--node", 2, "--", *helper)
        copy(*args)

    monkeypatch.setattr(_joining.Join, "_copy", copy_beside_a_helper)
    import_files(pool, paths, "run", along="time")
    assert copied == [32]
    xr.testing.assert_identical(stored(pool), whole)
    assert pool.list(STAGING_PREFIX) == []
