"""Pages of the map that come in several answers."""

import subprocess
import sys
import tempfile
import textwrap

import pytest

from history.network import isolating_command

_LAGGING_VOTERS = """
    import sys, threading, time
    from pathlib import Path
    import numpy as np, saltpan
    from tests.history.cluster import Cluster, wait_until
    from tests.history.network import Network

    dir, lags, net = Path(sys.argv[1], "pool"), sys.argv[2] == "True", Network(6)
    cluster = Cluster(dir, 6, None, net, ["512MiB"])
    cluster.start(*cluster.nodes)
    try:
        assert wait_until(cluster.is_protected, 60)
        nodes = cluster.status(0)["nodes"]
        [leader] = [each["id"] for each in nodes if each["leader"]]
        [outsider] = [each["id"] for each in nodes if not each["voter"]]
        followers = [n for n in cluster.nodes if n not in (leader, outsider)]
        behind, ahead = followers[:2], [leader, *followers[2:]]
        writer, reader = (saltpan.connect(dir, node=n) for n in (leader, outsider))

        comb = writer.create("comb", (64, 10_000), "u1")  # Every other column is a tile of ones.
        teeth = [comb.write(np.s_[:, n]) for n in range(0, 10_000, 2)]
        with writer.transaction(*teeth).copying() as transaction:
            for number in range(len(teeth)):
                transaction.write_from(np.ones(64, "u1"), range=number)
        old = reader.snapshot("comb")["comb"]
        comb[0, 1] = 2
        reader.open("comb")[0, 1]  # A node caches only the newest map, so `old` is always cold.

        wrong, first, done = [], 0, threading.Event()

        def read():
            while not done.is_set():
                at = first
                try:
                    if (values := old[-1, at : at + 20][::2]).min() != 1:
                        wrong.append(values.tolist())
                except saltpan.Error:
                    pass  # An error is no wrong answer.

        threads = [threading.Thread(target=read) for _ in range(8)]
        [thread.start() for thread in threads]
        for first in range(0, 12 * 20, 20):
            menders = [net.drop(ahead, behind), net.drop(behind, ahead)] if lags else []
            comb[1, first : first + 20] = 2  # Splits ten tiles, but not on those that are behind.
            mend = net.drop([outsider], followers)  # So it asks the leader, and a second later another.
            time.sleep(0.4)
            mend()
            time.sleep(1.5)
            [mend() for mend in menders]
            if wrong:
                break
            time.sleep(1.5)
        done.set()
        [thread.join() for thread in threads]
        print(wrong)
    finally:
        cluster.stop()
"""


@pytest.mark.parametrize("lags", [True, False], ids=["lagging voters", "control"])
def test_a_map_of_thousands_of_tiles_reads_right_while_voters_lag(lags):
    """A page's first answer comes from the leader, which has split some tiles, and the next
    from a voter that has not. The later parts of those tiles are in neither, and read as zeros.
    """
    if not (isolating := isolating_command()):
        pytest.skip("needs network namespaces, iproute2 and nftables")
    with tempfile.TemporaryDirectory(prefix="saltpan-test-", dir="/var/tmp") as dir:
        python = [sys.executable, "-c", textwrap.dedent(_LAGGING_VOTERS), dir, str(lags)]
        done = subprocess.run([*isolating, *python], capture_output=True, text=True, timeout=180)
    assert done.returncode == 0, done.stderr
    assert done.stdout.strip() == "[]", "a snapshot's ones were read as these"
