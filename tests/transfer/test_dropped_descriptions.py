"""Positions stay positions when a variable that describes them is left out (XR33)."""

import pytest
import xarray as xr

from saltpan.transfer import import_files

MESH = {"cf_role": "mesh_topology", "node_coordinates": "x", "face_node_connectivity": "corners"}


@pytest.mark.filterwarnings("ignore:.*onsolidated")
@pytest.mark.parametrize("write", ["to_netcdf", "to_zarr"])
@pytest.mark.parametrize("drop", [["mesh"], ["mesh", "x"], []], ids=["mesh", "both", "control"])
def test_parts_of_a_mesh_are_not_joined(pool, tmp_path, write, drop):
    files = [tmp_path / "0", tmp_path / "1"]
    for part, file in enumerate(files):
        nodes = {"x": ("n", [3 * part + it for it in range(3)]), "depth": ("n", [1, 2, 3])}
        faces = {"mesh": ((), 0, MESH), "corners": (("face", "three"), [[0, 1, 2]])}
        getattr(xr.Dataset(nodes | faces), write)(file)
    how = {"along": ["node", "face"], "from_name": {"face": r"/(\d)$"}, "rename": {"n": "node"}}
    with pytest.raises(ValueError, match="'corners' refers to elements of node"):
        import_files(pool, files, "bay", drop=drop, by={"node": "order"}, **how)
    import_files(pool, files, "bay", drop=[*drop, "corners"], along="n", by="order")
    assert len(pool.open("bay/depth")) == 6
