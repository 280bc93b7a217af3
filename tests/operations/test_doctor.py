"""`doctor` fails on a machine whose node is down."""

import pytest

from standins import wait_until
from support import machines


@pytest.mark.parametrize("host", ["127.0.1.1", "127.0.0.1"], ids=["undiallable", "control"])
def test_doctor_fails_where_the_node_is_down(host):
    with machines(6) as cluster:
        config, is_broken = cluster.dir / "conf" / "node-5.toml", host != "127.0.0.1"
        listen = cluster.address(5).replace("127.0.0.1", host)
        config.write_text(f'{config.read_text()}listen = "{listen}"\n')
        cluster.start(0, 1, 2, 3, 4)
        wait_until(lambda: cluster.is_protected(frozenset({5})), "the pool to form")
        cluster.start(5)
        said = "running, but down" if is_broken else "healthy: 6 of 6"
        wait_until(lambda: said in cluster.run(5, "status")[1], said)
        wait_until(lambda: cluster.run(5, "ping")[0] == is_broken, "ping to agree")
        status, printed = cluster.run(5, "doctor", "--config", config)
        assert status == is_broken, printed
