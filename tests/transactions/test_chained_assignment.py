"""A change to a copy that nothing keeps is refused, and one to a copy that is kept is not."""

import numpy as np
import pytest

LOST = [
    "a[0][1] = 5",
    "a[:][0, 1] = 5",
    "a[0][1] += 5",
    "a[0][1:] = 5",
    "a[:][0][1] = 5",
    "a[0][a[0] == 0] = 5",
    "a[0][1 if a else 2] = 5",
    "a[:].T[1] = 5",
    "a[:].flat[1] = 5",
    "a[0].real = 5",
    "a[0].fill(5)",
    "a.vindex[[0, 1]][0] = 5",
    "x, a[0][1] = 4, 5",
    "pool.open('a')[\n0\n][1] = 5",
    # By then Python has specialised the instruction.
    "for it in [Rows()] * 100 + [a]: it[0][1] = 5",
]
KEPT = [
    "x = a[0]; x[1] = 5; a[0] = x",
    "a[0, 1] = a[1][1] + 5",
    "a[0, 1] += 5",
    "a[0] += [0, 5, 0]",
    "a[int(a[0][0]), 1] = 5",
    "x = np.zeros(3); x[a[0][:1].astype(int) + 1] = 5; a[0] = x",
    "(x := a[0])[1] = 5; a[0] = x",
    "with a.update() as x: x[0][1] = 5",
]


class Rows:
    def __getitem__(self, index):
        return [0, 0]


def run(pool, statement):
    exec(statement, {"a": pool.create("a", (2, 3)), "pool": pool, "np": np, "Rows": Rows})


@pytest.mark.parametrize("statement", LOST)
def test_a_change_to_a_passing_copy_is_refused(pool, statement):
    with pytest.raises(TypeError, match=r"array\[0, 1\] = 5"):
        run(pool, statement)


@pytest.mark.parametrize("statement", KEPT)
def test_other_indexing_is_not_refused(pool, statement):
    run(pool, statement)
    assert pool.open("a")[:].tolist() == [[0, 5, 0], [0, 0, 0]]


def test_it_is_refused_however_often_it_runs(pool):
    array = pool.create("a", (2, 3))
    for _ in range(100):
        with pytest.raises(TypeError, match="would be lost"):
            array[0][1] = 5


@pytest.mark.parametrize("way", ["control", "element", "bytes"])
def test_a_stored_text_can_be_split(pool, way):
    names = pool.create("names", 1, "S8")
    names[0] = b"NO-Oslo"
    if way == "control":
        country = names[0].split(b"-")[0]
    elif way == "element":
        country = names[0].partition(b"-")[0]
    else:
        country = names[:1].tobytes().partition(b"-")[0]
    assert country == b"NO"


@pytest.mark.parametrize("sign", [*"+-*@/%&|^", "//", "**", "<<", ">>"])
@pytest.mark.parametrize("other", [np.ones((2, 2), "i8"), np.int64(1)], ids=["array", "scalar"])
def test_a_handle_is_not_replaced_by_a_changed_copy(pool, sign, other):
    """USE1."""
    with pytest.raises(TypeError, match="would be lost"):
        exec(f"a {sign}= x", {"a": pool.create("a", (2, 2), "i8"), "x": other})
