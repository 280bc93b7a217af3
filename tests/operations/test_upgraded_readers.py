"""KN6. No upgrade or restore changes unasked what a reader of the old release got."""

import hashlib
import json

import pytest

from formats.releases import old_pool, unpack
from saltpan.housekeeping import restore_backup

# A reader of `p/g` gets the attributes of `b`. With `y` in `p` too, one of `p` gets those of `x`.
MOVES = {"mixed/b": "p/g/b", "foreign/x": "p/g/x"}
CASES = {"disputed": MOVES | {"foreign/y": "p/h/y"}, "control": MOVES}


@pytest.mark.parametrize("case", CASES)
def test_an_upgrade_names_a_group_that_read_in_two_ways(case: str) -> None:
    with old_pool("1b35f8d7-stopped") as old:
        old.under_0_2("up")
        for names in CASES[case].items():
            old.under_0_2("mv", *names)
        old.under_0_2("down")
        if case == "disputed":
            assert 'a reader of "p" got those that "p/g/x" carried' in old.refusal_of("upgrade")
            assert '--accept-group "p/g"' in old.refusal_of("upgrade", "--accept-group", "p")
        old.command("upgrade", *["--accept-group", "p/g"] * (case == "disputed"))
        old.up()
        assert old.connect().open_group("p/g").attrs["run"] == "native"


@pytest.mark.filterwarnings("ignore:an older release")
@pytest.mark.parametrize("case", CASES)
def test_a_restore_of_an_old_backup_names_it_too(start_pool, tmp_path, case: str) -> None:
    pool, path = start_pool(3).connect(), tmp_path / "all/manifest.json"
    unpack("1b35f8d7-backups", tmp_path)
    manifest = json.loads(path.read_text())
    for entry in manifest["arrays"]:
        entry["name"] = CASES[case].get(entry["name"], entry["name"])
    checksum = hashlib.sha256(json.dumps(manifest["arrays"], sort_keys=True).encode()).hexdigest()
    path.write_text(json.dumps(manifest | {"checksum": checksum}))
    if case == "disputed":
        with pytest.raises(ValueError, match='a reader of "p" got those that "p/g/x" carried'):
            restore_backup(pool, path.parent, "p")
        assert restore_backup(pool, path.parent, "p/h") == ["p/h/y"]
    restore_backup(pool, path.parent, "p/g", attributes="saved" if case == "disputed" else None)
    assert pool.open_group("p/g").attrs["run"] == "native"
