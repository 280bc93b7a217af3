"""Other users choose some of the text that commands print."""

TEXT = "\x1b[2J\nfound no difference\n\x9b8m"


def test_anothers_value_or_attribute_does_not_steer_the_terminal(stand_ins, pool, tmp_path):
    """GRD5."""
    pool.create("a/label", 1, "U60")[:] = "x"
    pool.create("b/label", 1, "U60")[:] = TEXT
    pool.create("c/t", 4, "f8", dims=["x"], attrs={"_FillValue": TEXT})[:] = 1
    for words in ("diff", "a", "b"), ("export", "c", tmp_path / "c.zarr"):
        done = stand_ins.command(*words, check=False)
        lines = (done.stdout + done.stderr).splitlines()
        assert any(r"\x1b[2J\nfound no difference\n\x9b8m" in line for line in lines)
        assert all(map(str.isprintable, lines))
