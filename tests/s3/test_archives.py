"""Prefixes on S3 as archives: what nodes read there, for whom, and what they keep to themselves."""

import contextlib
import ipaddress
import json
import ssl
import subprocess
from functools import partial

import h5py
import numpy as np
import pytest
import zarr

import saltpan
from archives.sources import DIMS, SHAPE, assert_in_place, field, write_netcdf, write_steps
from s3.minio import KEY_ID, SECRET
from s3.server import BUCKET, Request, refusal, relaying
from saltpan.transfer import export_dataset, import_files, stage
from standins import wait_until

pytestmark = pytest.mark.filterwarnings("ignore:only you may read")
in_place = partial(import_files, in_place=True)


@pytest.fixture
def indexed(pool, s3, prefix, tmp_path):
    """The URL of a file that `d/temp` rests on, and of which nothing is staged."""
    url = s3.put(write_netcdf(tmp_path / "a.nc", field(), zlib=True), f"{prefix}/a b+%41é.nc")
    in_place(pool, [url], "d")
    s3.requests.clear()
    return url


def write_zarr(path, values, **options):
    group = zarr.open_group(path, mode="w")
    group.create_array("temp", data=values, dimension_names=DIMS, fill_value=7, **options)
    return path


def test_the_server_keeps_to_loopback(s3):
    sockets = s3.process.net_connections()
    addresses = {end.ip for each in sockets for end in (each.laddr, each.raddr) if end}
    assert addresses
    assert all(ipaddress.ip_address(each).is_loopback for each in addresses)


def test_files_are_joined_and_appended_in_place(stand_ins, pool, s3, prefix, tmp_path):
    for file in write_steps(tmp_path, values := field(), 2):
        s3.put(file, f"{prefix}/{file.name}")
    joining = ("d", "--in-place", "--along", "time")
    said = stand_ins.command("import", f"{prefix}/000[02].nc", *joining).stderr
    assert "only you may read 'd', since it rests on S3" in said
    assert pool.open("d/temp").mode == 0o600
    stand_ins.command("chmod", "644", "d/temp")
    stand_ins.command("import", f"{prefix}/0004.nc", *joining, "--append")
    s3.requests.clear()
    assert_in_place(pool.open("d/temp"), values)
    assert s3.requests
    assert all(it.method == "GET" and "if-match" in it.headers for it in s3.requests)


@pytest.mark.parametrize("shards", [None, (4, 40, 60)])
def test_a_store_is_read_in_place(pool, s3, prefix, tmp_path, shards):
    (values := field())[:2] = 7
    store = write_zarr(tmp_path / "a.zarr", values, chunks=(2, 20, 30), shards=shards)
    in_place(pool, [s3.put(store, f"{prefix}/a.zarr")], "d")
    assert_in_place(pool.open("d/temp"), values)


def test_kept_bytes_need_no_object(pool, s3, indexed):
    stage(pool, "d", keep=True)
    s3.delete(indexed)
    np.testing.assert_array_equal(pool.open("d/temp")[...], field())


@pytest.mark.open_bug("K122")
def test_damage_before_the_first_read_gives_no_wrong_value(pool, s3, prefix, tmp_path):
    def rotten(request):
        status, headers, body = request.forward()
        return status, headers, body and bytes([body[0] ^ 0x80]) + body[1:]

    path = write_netcdf(tmp_path / "a.nc", field(), format="NETCDF3_CLASSIC")
    in_place(pool, [s3.put(path, f"{prefix}/a.nc")], "d")
    s3.answer = rotten
    with contextlib.suppress(saltpan.RangeLost):
        np.testing.assert_array_equal(pool.open("d/temp")[...], field())


def test_rep3_an_hdf5_file_with_one_scale_is_read_from_s3(pool, s3, prefix, tmp_path):
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        file.create_dataset("time", data=np.arange(4)).make_scale()
        values = np.random.default_rng(0).random((4, 100_000))
        file.create_dataset("temp", data=values, chunks=(1, 50_000)).dims[0].attach_scale(
            file["time"]
        )
    import_files(pool, [url := s3.put(path, f"{prefix}/a.h5")], "copied")
    in_place(pool, [url], "d")
    np.testing.assert_array_equal(pool.open("copied/temp")[...], values)
    assert_in_place(pool.open("d/temp"), values)


def test_rep4_an_object_with_an_empty_etag_is_copied(pool, s3, prefix, tmp_path):
    def without_tags(request):
        headers = {"ETag": '""', "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
        if "range" not in request.headers:
            body = whole * (request.method == "GET")
            return 200, headers | {"Content-Length": str(len(whole))}, body
        first, last = map(int, request.headers["range"].removeprefix("bytes=").split("-"))
        span = f"bytes {first}-{min(last, len(whole) - 1)}/{len(whole)}"
        return 206, headers | {"Content-Range": span}, whole[first : last + 1]

    url = s3.put(write_netcdf(tmp_path / "a.nc", field()), f"{prefix}/a.nc")
    whole = (tmp_path / "a.nc").read_bytes()
    s3.answer = without_tags
    with pytest.warns(UserWarning, match="'temp' is copied.*no ETag"):
        in_place(pool, [url], "d")
    assert pool.open("d/temp").external_bytes == 0
    np.testing.assert_array_equal(pool.open("d/temp")[...], field())


@pytest.mark.parametrize("shape", [SHAPE, (1, 2, 2)], ids=["alike", "shorter"])
@pytest.mark.parametrize("obeys", [True, False], ids=["with If-Match", "without"])
def test_a_replaced_object_has_changed(pool, s3, indexed, tmp_path, shape, obeys):
    s3.put(write_netcdf(tmp_path / "b.nc", field(1, shape), zlib=True), indexed)
    other = (tmp_path / "b.nc").read_bytes()

    def careless(request):
        first, last = map(int, request.headers["range"].removeprefix("bytes=").split("-"))
        if first >= len(other):
            return refusal(416, "InvalidRange")
        last = min(last, len(other) - 1)
        headers = {"ETag": '"other"', "Content-Range": f"bytes {first}-{last}/{len(other)}"}
        return (
            206,
            headers | {"Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"},
            other[first : last + 1],
        )

    s3.answer = Request.forward if obeys else careless
    with pytest.raises(saltpan.SourceChanged, match="has changed") as raised:
        pool.open("d/temp")[...]
    assert indexed in str(raised.value)


def test_a_deleted_chunk_is_lost_and_no_fill(pool, s3, prefix, tmp_path):
    url = s3.put(write_zarr(tmp_path / "a.zarr", field(), chunks=(2, 40, 60)), f"{prefix}/a.zarr")
    in_place(pool, [url], "d")
    s3.delete(f"{url}/temp/c/1/0/0")
    with pytest.raises(saltpan.RangeLost, match=r"temp/c/1/0/0.* is gone") as raised:
        pool.open("d/temp")[2]
    assert not isinstance(raised.value, saltpan.SourceChanged)


def cut_short(request):
    status, headers, body = request.forward()
    return status, headers | {"Content-Length": str(len(body) - 1)}, body[:-1]


FAILURES = {
    "hangs up": lambda _: None,
    "is overloaded": lambda _: refusal(503, "SlowDown"),
    "has no such bucket": lambda _: refusal(404, "NoSuchBucket"),
    "is a proxy with no server": lambda _: (404, {}, b"<html>not found</html>"),
    "repeats the request": lambda it: refusal(403, "SignatureDoesNotMatch", json.dumps(it.headers)),
    "redirects": lambda it: (307, {"Location": f"http://{it.headers['host']}/elsewhere"}, b""),
    "sends too little": cut_short,
}


@pytest.mark.parametrize("failure", FAILURES)
def test_a_failing_server_is_unavailable_until_it_is_back(stand_ins, pool, s3, indexed, failure):
    s3.answer = FAILURES[failure]
    with pytest.raises(saltpan.Unavailable) as raised:
        pool.open("d/temp")[0]
    assert indexed in str(raised.value)
    assert all(it.target.startswith(f"/{BUCKET}/cold/") for it in s3.requests)
    s3.answer = Request.forward
    assert_in_place(pool.open("d/temp"), field())
    shown = str(raised.value) + stand_ins.log_tails(10_000) + json.dumps(stand_ins.status())
    shown += "".join(it.read_text() for it in stand_ins.dir.rglob("*.toml"))
    assert KEY_ID not in shown
    assert SECRET not in shown


def test_a_passing_failure_is_not_seen(pool, s3, indexed):
    failures = [refusal(500, "InternalError"), refusal(503, "SlowDown")]
    s3.answer = lambda request: failures.pop() if failures else request.forward()
    assert_in_place(pool.open("d/temp"), field())
    assert not failures


def test_keys_are_renewed_without_a_restart(stand_ins, pool, s3, prefix, keys, tmp_path):
    url = s3.put(write_netcdf(tmp_path / "a.nc", field()), f"{prefix}/a.nc")
    good = keys.read_text()

    def problem():
        try:
            in_place(pool, [url], "d")
        except saltpan.Unavailable as error:
            return str(error)
        pool.delete("d", recursive=True)
        return ""

    try:
        keys.write_text(good.replace(SECRET, "wrong-secret"))
        wait_until(lambda: "403" in problem(), "the wrong key to be used")
        keys.chmod(0o644)
        wait_until(lambda: "is open to all users" in problem(), "the open file to be refused")
    finally:
        keys.chmod(0o600)
        keys.write_text(good)
    wait_until(lambda: not problem(), "the right key to be used")
    assert "wrong-secret" not in stand_ins.log_tails(10_000)


def test_nodes_use_tls_and_check_the_certificate(
    start_pool, s3, keys, prefix, tmp_path, monkeypatch
):
    url = s3.put(write_netcdf(tmp_path / "a.nc", field()), f"{prefix}/a.nc")
    for name in ("known", "unknown"):
        make = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -keyout {name}.key "
        make += f"-out {name}.pem -addext subjectAltName=IP:127.0.0.1 "
        make += "-addext basicConstraints=critical,CA:FALSE"
        subprocess.run(make.split(), cwd=tmp_path, check=True, capture_output=True)
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "known.pem"))
    for name in ("known", "unknown"):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(tmp_path / f"{name}.pem", tmp_path / f"{name}.key")
        with relaying(s3, context) as endpoint:
            options = ["--set", f"archives.a.endpoint={endpoint}"]
            options += ["--set", f"archives.a.credentials={keys}"]
            pool = start_pool(1, "--archive", f"a={prefix}", *options).connect()
            if name == "known":
                in_place(pool, [url], "d")
                assert_in_place(pool.open("d/temp"), field())
            else:
                with pytest.raises(saltpan.Unavailable, match="certificate"):
                    in_place(pool, [url], "d")


@pytest.mark.parametrize("outside", ["other", "colder"])
def test_nodes_reach_only_what_the_operator_named(pool, s3, tmp_path, outside):
    url = s3.put(write_netcdf(tmp_path / "a.nc", field()), f"s3://{BUCKET}/{outside}/a.nc")
    with pytest.raises(ValueError, match=f"lies under no archive.*s3://{BUCKET}/cold"):
        in_place(pool, [url], "d")
    assert all("Boto" in it.headers["user-agent"] for it in s3.requests if outside in it.key)


_POINT_AT = """
    import json
    url, etag = sys.argv[1:]
    stored = {"Stored": {"file": 0, "offset": 0, "len": 4, "format": 0}}
    table = {
        "shape": [4], "item_bytes": 1, "formats": [{"shape": [4], "codecs": []}],
        "files": [{"path": url, "fingerprint": {"ETag": {"etag": etag, "size": 4}}}],
        "chunks": [{"spans": [[0, 4, 0]], "content": stored}],
    }
    array = pool.create("a", 4, "u1")
    try:
        with array.write().copying() as writing:
            writing._opened().native.write_external(0, 0, json.dumps(table), None)
        print(array[:].tobytes().decode())
    except (saltpan.Error, ValueError) as error:
        print(type(error).__name__, error)
    pool.delete("a")
"""


def test_the_operator_says_who_may(stand_ins, s3, second_user):
    def read(key, uid):
        return stand_ins.run(0, _POINT_AT, f"s3://{BUCKET}/{key}", etag, uid=uid)

    for key in ("cold/four", "closed/four"):
        etag = s3.client.put_object(Bucket=BUCKET, Key=key, Body=b"salt")["ETag"].strip('"')
    assert read("cold/four", second_user) == read("closed/four", None) == "salt"
    s3.requests.clear()
    assert read("closed/four", second_user).startswith("PermissionDenied user 65534 may not use")
    assert read("cold/four", 60001).startswith("PermissionDenied user 60001 may not use")
    for key in ("cold/../closed/four", "cold//four", "cold/..\\closed/four"):
        assert "is empty, `.` or `..`" in read(key, second_user)
    assert not s3.requests
    etag = "other"
    assert "changed while it was indexed" in read("cold/four", second_user)


@pytest.mark.parametrize(
    ("options", "problem"),
    [
        (["a=s3://id:hush@bucket/a"], "with no keys in it"),
        (["a=s3://bucket/a/../b"], "s3://bucket/prefix"),
        (["a=s3://bucket", "archives.a.endpoint=http://id:hush@127.0.0.1:1"], "with no keys in it"),
        (["a=s3://bucket", "archives.a.credentials=hush"], "absolute path"),
        (["a=s3://bucket", "archives.a.region=x/y"], "`region`"),
        (["a=file:///data", 'archives.a.users=["*"]'], "takes only `url`"),
        (["a=file:///data", "archives.b.region=x"], "no table `b`"),
    ],
)
def test_bad_settings_are_refused_and_not_repeated(stand_ins, options, problem):
    settings = [each for setting in options[1:] for each in ("--set", setting)]
    said = stand_ins.command("up", "--archive", options[0], *settings, check=False).stderr
    assert problem in said
    assert "hush" not in said


def test_ark4_an_export_does_not_replace_the_object_that_it_rests_on(pool, indexed):
    with pytest.raises(FileExistsError, match="read in place"):
        export_dataset(pool, "d", indexed, overwrite=True)
    assert_in_place(pool.open("d/temp"), field())
