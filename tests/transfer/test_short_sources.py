"""Values that an HDF5 dataset's source file lacks are not imported as zeros (IMP9)."""

import pytest

_MAKE = """
    import h5py
    folder, kind, length = *sys.argv[1:3], int(sys.argv[3])
    sources = [f"{folder}/whole", f"{folder}/part"]
    with h5py.File(f"{folder}/all.nc", "w") as file:
        if kind == "external":
            places = [(sources[0], 0, 64), (sources[1], 16, h5py.h5f.UNLIMITED)]
            file.create_dataset("v", data=np.ones((8, 2)), external=places)
            file.flush()
            os.truncate(sources[1], 16 + 8 * length)
            sys.exit()
        layout = h5py.VirtualLayout((8, 2), "f8", maxshape=(None if kind == "unlimited" else 8, 2))
        rows = slice(0, h5py.h5s.UNLIMITED if kind == "unlimited" else 8)
        for column, (path, has) in enumerate(zip(sources, (8, length))):
            with h5py.File(path, "w") as part:
                part.create_dataset("v", data=np.ones(has), maxshape=(None,))
            source = h5py.VirtualSource(path, "v", (8,), maxshape=(None,))
            layout[rows, column] = source if kind == "whole" else source[rows]
        layout[0:0, 0] = source[0:0]
        file.create_virtual_dataset("v", layout)
"""


@pytest.mark.parametrize("length", [0, 7, 8], ids=["empty", "short", "control"])
@pytest.mark.parametrize("kind", ["slice", "whole", "unlimited", "external"])
def test_a_short_source_gives_no_zeros(stand_ins, pool, tmp_path, kind, length):
    stand_ins.run(0, _MAKE, tmp_path, kind, length)
    done = stand_ins.command("import", tmp_path / "all.nc", "d", check=length == 8)
    if length == 8:
        assert pool.open("d/v")[:].tolist() == [[1, 1]] * 8
    else:
        assert done.returncode != 0
        assert f"{tmp_path}/part', which is" in done.stderr
        assert "too short" in done.stderr
