"""`saltpan archive` to a prefix on S3."""

import itertools

import numpy as np
import pytest
import zarr

import saltpan
from archives.sources import field
from s3.server import Request, refusal
from saltpan.transfer import archive, import_files
from standins import wait_until

SHAPE = (6, 512, 1024)


@pytest.fixture
def own(start_pool, s3, keys, prefix):
    """A pool whose archives `cold` and, without keys, `open` are at the prefix. It has `a`."""
    options = ["--set", f"archives.cold.credentials={keys}"]
    for name, url in (("cold", prefix), ("open", f"{prefix}-open")):
        options += [
            "--archive",
            f"{name}={url}",
            "--set",
            f"archives.{name}.endpoint={s3.endpoint}",
        ]
    stand_ins = start_pool(3, *options)
    stand_ins.connect().create("a", SHAPE, "f4")[:] = field(shape=SHAPE)
    return stand_ins


def test_an_array_goes_to_s3_and_its_store_goes_with_it(own, s3, prefix, tmp_path):
    pool, values = own.connect(), field(shape=SHAPE)
    url = own.command("archive", "a", "--to", "cold").stdout.split()[-4]
    assert url.startswith(f"{prefix}/.saltpan-")
    array = pool.open("a")
    assert array.archived_bytes == array.nbytes
    store = zarr.open_group(s3.get(url, tmp_path / "store"), mode="r")
    np.testing.assert_array_equal(store["a"][:], values)
    with pytest.raises((saltpan.PermissionDenied, ValueError)):
        import_files(pool, [url], "again", in_place=True)

    s3.delete(f"{url}/a/c/1/0/0")
    s3.put(tmp_path / "store/a/c/0/0/0", f"{url}/a/c/2/0/0")
    np.testing.assert_array_equal(array[:2], values[:2])
    with pytest.raises(saltpan.RangeLost, match="which the pool archived, is gone"):
        array[2]
    with pytest.raises(saltpan.SourceChanged, match="bytes that the pool archived"):
        array[4]
    s3.put(tmp_path / "store", url)
    np.testing.assert_array_equal(array[:], values)

    pool.delete("a")
    wait_until(lambda: not s3.names(prefix), "the store to be deleted", 240)


def test_a_failing_archive_frees_nothing(own, s3):
    pool, puts = own.connect(), itertools.count()

    def forgetful(request):
        """It confirms one chunk, and does not keep it."""
        if request.method == "PUT" and "/c/" in request.key and not next(puts):
            return 200, {"ETag": '"none"'}, b""
        return request.forward()

    with pytest.raises(saltpan.PermissionDenied, match="has no `credentials`"):
        archive(pool, "a", to="open")
    s3.answer = lambda it: refusal(403, "AccessDenied") if it.method == "PUT" else it.forward()
    with pytest.raises(saltpan.PermissionDenied, match="must be allowed to list, write"):
        archive(pool, "a", to="cold")
    s3.answer = forgetful
    with pytest.raises(saltpan.Error, match="is gone"):
        archive(pool, "a", to="cold")
    s3.answer = lambda _: None
    array = pool.open("a")
    assert array.archived_bytes == 0
    np.testing.assert_array_equal(array[:], field(shape=SHAPE))
    s3.answer = Request.forward
    archive(pool, "a", to="cold")
    assert array.archived_bytes == array.nbytes


def test_only_listed_users_may_archive(own, s3, prefix, second_user):
    code = """
        pool.create("mine", 1 << 20, "u1")[:] = 1
        try:
            archive(pool, "mine", to="cold")
        except saltpan.PermissionDenied as error:
            print(error)
    """
    imports = "from saltpan.transfer.archiving import _metadata, archive\n"
    program = own.start(0, code, uid=second_user, imports=imports)
    assert "may not use archive" in program.finish()
    assert not s3.names(prefix)
