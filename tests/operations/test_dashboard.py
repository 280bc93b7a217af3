"""The Grafana dashboard's queries, answered by a real Prometheus that watches a pool."""

import contextlib
import json
import math
import shutil
import socket
import subprocess
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest

from standins import wait_until

DASHBOARD = Path(__file__).parents[2] / "deploy/grafana/dashboard.json"
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))

pytestmark = pytest.mark.skipif(not shutil.which("prometheus"), reason="needs prometheus")


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


@contextlib.contextmanager
def prometheus(folder: Path, target: str) -> Iterator[str]:
    job = {
        "job_name": "saltpan",
        "scrape_interval": "2s",
        "static_configs": [{"targets": [target]}],
    }
    (folder / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    address = free_address()
    with subprocess.Popen([*command, f"--web.listen-address={address}"], cwd=folder) as server:
        try:
            wait_until(lambda: is_ready(address), "Prometheus to start", 120)
            yield address
        finally:
            server.kill()


def is_ready(address: str) -> bool:
    try:
        DIRECT.open(f"http://{address}/-/ready").close()
    except (urllib.error.URLError, ConnectionError):
        return False
    return True


def ask(address: str, query: str) -> list[float]:
    """As Grafana does, with its variables filled in."""
    query = query.replace("$job", "saltpan").replace("$__rate_interval", "10m")
    url = f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': query})}"
    with DIRECT.open(url) as response:
        return [float(each["value"][1]) for each in json.load(response)["data"]["result"]]


def test_a_login_machines_cache_is_not_the_pools_flash(tmp_path):
    """RLS5. Such a node offers no flash, so what it used could take the figure past 100%."""
    (panel,) = (
        it for it in json.loads(DASHBOARD.read_text())["panels"] if it["title"] == "Flash used"
    )
    names = "flash_used_bytes", "flash_capacity_bytes", "programs_only"
    series = [
        {"series": f'saltpan_{name}{{job="saltpan", instance="{node}"}}', "values": f"{value}x1"}
        for node, values in {"holder": (25, 100, 0), "login": (80, 0, 1)}.items()
        for name, value in zip(names, values, strict=True)
    ]
    query = panel["targets"][0]["expr"].replace("$job", "saltpan")
    check = {"expr": query, "eval_time": "1m", "exp_samples": [{"labels": "{}", "value": 0.25}]}
    case = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    (tmp_path / "test.yml").write_text(json.dumps({"tests": [case]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)


def test_every_panel_has_an_answer(start_pool, tmp_path):
    panels = json.loads(DASHBOARD.read_text())["panels"]
    queries = {
        (panel["title"], target.get("legendFormat")): target["expr"]
        for panel in panels
        for target in panel["targets"]
    }
    node, found = free_address(), {}
    array = start_pool(1, "--set", f"metrics={node}").connect().create("a", 1000, "i4")
    with prometheus(tmp_path, node) as address:

        def shows_work() -> bool:
            array[:] = array[:] + 1
            return sum(ask(address, queries["Traffic", "written to flash"])) > 0

        def has_every_answer() -> bool:
            found.update({name: ask(address, query) for name, query in queries.items()})
            return all(found.values())

        wait_until(shows_work, "the writes to show", 120)
        # A scrape that times out leaves every series without a value until the next.
        wait_until(has_every_answer, "every answer", 120)
    assert all(math.isfinite(value) for values in found.values() for value in values)
    assert found["Stored", None] == [4000]
    assert found["Voters", None] == [1]
    assert found["Data lost", None] == found["Nodes down", None] == [0]
    assert 0 < found["Flash used", None][0] < 1
