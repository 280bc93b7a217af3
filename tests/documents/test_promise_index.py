"""tests/promises.toml, from which the site makes its index of promises."""

import tomllib

import pytest

from docs.site import promise_index


def test_every_test_that_the_list_of_promises_names_exists():
    assert promise_index.page().count("](../") > 500


@pytest.mark.parametrize("place", ["faults/test_promises.py", "engine", "gone/test_gone.py"])
def test_a_test_that_does_not_exist_is_noticed(place):
    with pytest.raises(LookupError, match=f"{place}::nothing"):
        promise_index.locate(place, "nothing")


def test_each_promise_has_its_own_number_and_only_known_keys():
    topics = tomllib.loads((promise_index.ROOT / promise_index.SOURCE).read_text()).values()
    numbers = [number for topic in topics for number in topic]
    assert len(numbers) == len(set(numbers))
    keys = {key for topic in topics for promise in topic.values() for key in promise}
    assert keys == {"says", "note", "record", "tests", "details"}
