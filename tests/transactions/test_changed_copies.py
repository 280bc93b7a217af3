"""What would change only a copy of an attribute, or drop a mask, is right or refused."""

import numpy as np
import pytest

ATTRS = {"h": ["made"], "d": {"k": [1]}, "v": np.zeros(2), "text": "a b"}


@pytest.mark.parametrize(
    "change",
    [
        "attrs['h'].append('x')",
        "attrs['h'].pop()",
        "attrs['d']['k'].pop()",
        "attrs['d'].get('k').pop()",
        "attrs.get('d')['k'].pop()",
        "attrs['h'][0] = 'x'",
        "attrs['d']['k'].extend([2])",
        "attrs['d'].update(k=2)",
        "del attrs['d']['k']",
        "attrs['v'][0] += 1",
        "attrs.get('h', []).append('x')",
        "attrs.setdefault('new', []).append('x')",
    ],
)
def test_a_change_to_the_copy_of_an_attribute_is_refused(pool, change):
    array = pool.create("a", 1, attrs=ATTRS)
    with pytest.raises(TypeError, match="this change would be lost"):
        exec(f"array.{change}" if change.startswith("attrs") else change.replace("at", "array.at"))
    np.testing.assert_equal(dict(array.attrs), ATTRS)


def test_attributes_are_read_and_assigned_as_in_a_dict(pool):
    attrs = pool.create("a", 1, attrs=ATTRS).attrs
    attrs["h"] += ["added"]
    history = attrs.get("h")
    history.append(attrs["h"][0].split("a").pop())
    attrs["h"] = history
    dict(attrs).pop("h")
    assert attrs["d"]["k"].copy().pop() == (attrs["d"]["k"] + [1]).pop() == 1
    assert attrs.get("h").copy().pop() == attrs["h"][0].split("a")[1:].pop()
    assert pool.open("a").attrs["h"] == ["made", "added", "de"]


def test_add_at_is_refused_only_for_the_rows_of_a_loop(pool):
    for row in pool.create("a", (1, 2)):
        with pytest.raises(ValueError, match="read-only"):
            np.add.at(row[1:], [0], 1)
    (unrelated := np.zeros(1)).flags.writeable = False
    np.ufunc.at(np.add, unrelated, [0], 1)
    np.add.at(unrelated, [0], 1)
    assert unrelated == 2


class Rows:
    """NumPy takes it for a sequence, although it is no `collections.abc.Sequence`."""

    def __init__(self, *rows):
        self._rows = rows

    def __len__(self):
        return len(self._rows)

    def __getitem__(self, position):
        return self._rows[position]


def test_any_sequence_keeps_the_masks_of_its_items(pool):
    row = np.ma.array([1, 2], mask=[False, True])
    array = pool.create("a", (2, 2), "i4", attrs={"_FillValue": -9})
    for values in (Rows(row, row), [Rows(1, np.ma.masked), row]):
        array[:] = 0
        array[:] = values
        assert array[:].tolist() == [[1, -9]] * 2
    with pytest.raises(ValueError, match="some values are masked"):
        pool.create("b", (2, 2), "i4")[:] = Rows(row, row)
