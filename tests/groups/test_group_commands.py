"""The commands that make, list, share, move and delete groups."""

import pickle

import pytest

import saltpan


def modes(stand_ins, *args):
    """The mode of each group that `ls -g` shows."""
    lines = stand_ins.command("ls", "-g", *args).stdout.splitlines()[1:]
    return {line.split()[0]: line.split()[3] for line in lines}


def test_groups_are_made_listed_and_shared(stand_ins, pool):
    stand_ins.command("mkdir", "-m", "1777", "results", "other/")
    pool.create("results/run/temp", 3)
    stand_ins.command("chmod", "700", "results/run")
    assert modes(stand_ins) == {"other": "1777", "results": "1777", "results/run": "700"}
    assert pool.open("results/run/temp").mode == 0o644
    listed = stand_ins.command("ls")
    assert "other" not in listed.stdout
    assert '1 group with no arrays, such as "other"' in listed.stderr

    stand_ins.command("chmod", "-R", "770", "results")
    assert modes(stand_ins, "results") == {"results": "770", "results/run": "770"}
    assert pool.open("results/run/temp").mode == 0o660
    for refused in (["mkdir", "new", "results"], ["chmod", "1660", "results/run/temp"]):
        assert stand_ins.command(*refused, check=False).returncode != 0
    assert [*modes(stand_ins)] == ["other", "results", "results/run"]


def test_a_tree_is_given_away_whole_only_on_request(stand_ins, pool, second_user):
    temp = pool.create("ocean/g/temp", 3)
    stand_ins.command("chown", second_user, "ocean")
    nodes = [pool.open_group("ocean"), pool.open_group("ocean/g"), temp]
    assert [each.owner for each in nodes] == [second_user, 0, 0]
    stand_ins.command("chown", "-R", second_user, "ocean")
    assert {each.owner for each in nodes} == {second_user}


def test_a_group_moves_with_its_attributes_and_is_deleted_only_when_that_is_meant(stand_ins, pool):
    pool.create("ocean/g/temp", 3)[:] = 7
    pool.open_group("ocean").attrs["title"] = "a run"
    stand_ins.command("mv", "ocean/", "old/ocean")
    assert pool.open_group("old/ocean").attrs["title"] == "a run"
    assert pool.open("old/ocean/g/temp")[0] == 7
    for refused, words in [(["mv", "old", "old/in"], "into itself"), (["rm", "old"], "rm -r")]:
        assert words in stand_ins.command(*refused, check=False).stderr
    stand_ins.command("rm", "old/ocean/g", "old/ocean/g/temp")
    assert pool.list_groups() == ["old", "old/ocean"]
    stand_ins.command("rm", "-r", "old/ocean", "old")
    assert pool.list_groups() == []


def test_a_failed_condition_says_which_and_of_what(pool):
    array, connection = pool.create("ocean/temp", 3), pool._connection()
    since = connection.version()
    array[0] = 1
    with pytest.raises(saltpan.errors.Conflict) as caught:
        connection.move("ocean", "sea", since)
    error = pickle.loads(pickle.dumps(caught.value))
    assert (error.reason, error.name) == ("written", "ocean/temp")
    assert isinstance(error, saltpan.Refused)
    assert isinstance(error, saltpan.Unavailable)
    assert pool.list() == ["ocean/temp"]


def test_closing_a_group_says_that_its_arrays_stay_readable(stand_ins, pool):
    pool.create("run/temp", 1, mode=0o644)
    assert not stand_ins.command("chmod", "775", "run").stderr
    assert "chmod -R" in stand_ins.command("chmod", "700", "run").stderr
    assert not stand_ins.command("chmod", "-R", "700", "run").stderr
    assert not stand_ins.command("chmod", "700", "run").stderr
