"""Values that an HDF5 dataset's source file lacks are not imported as zeros."""

import pytest

_MAKE = """
    import h5py
    folder, case = sys.argv[1:]
    source = f"{folder}/part"
    with h5py.File(f"{folder}/all.nc", "w") as file:
        if case == "external":
            file.create_dataset("v", data=np.ones(8), external=[(source, 0, 64)])
            file.flush()
            os.truncate(source, 32)
        else:
            with h5py.File(source, "w") as part:
                part.create_dataset("v", data=np.ones(8 >> (case == "virtual")), maxshape=(None,))
            layout = h5py.VirtualLayout((8,), "f8")
            layout[:] = h5py.VirtualSource(source, "v", (8,))[0:8]
            file.create_virtual_dataset("v", layout)
"""


@pytest.mark.open_bug("IMP9")
@pytest.mark.parametrize("case", ["virtual", "external", "control"])
def test_a_short_source_gives_no_zeros(stand_ins, pool, tmp_path, case):
    stand_ins.run(0, _MAKE, tmp_path, case)
    done = stand_ins.command("import", tmp_path / "all.nc", "d", check=case == "control")
    assert done.returncode or pool.open("d/v")[:].tolist() == [1] * 8
