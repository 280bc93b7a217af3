"""What writing and reading cost the nodes, in counts that a busy machine hardly changes.

    python bench/read_path.py [SETTING=VALUE ...]

Eight stand-ins. Each field is written on node 0, and swept on others. Needs ferret-datasets.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import MIB, StandIns, running

SIZE_MIB = 320
WRITE = """
    kind, blocks, rng = sys.argv[1], int(sys.argv[2]), np.random.default_rng()
    y, x = np.mgrid[:512, :512]
    waves = (15 + np.sin(x / 90) * np.cos(y / 70)).astype("f4")
    with pool.create(kind, (blocks, 512, 512), "f4").write() as out:
        for block in range(blocks):
            if kind == "smooth":
                out[block] = waves + block / 99 + rng.random((512, 512), "f4") / 20_000
            else:
                out[block].view("u4")[:] = rng.integers(0, 1 << 32, (512, 512), "u4")
"""
READ = """
    with pool.open(sys.argv[1]).read(sweeps=int(sys.argv[2])) as x:
        for _ in range(int(sys.argv[2])):
            x.view("u4").max()
"""
LEVITUS = """
    import netCDF4
    file = netCDF4.Dataset("/usr/share/ferret-vis/data/levitus_climatology.cdf")
    file.set_auto_mask(False)
    field = np.asarray(file[sys.argv[1]][:], "f4")
    array = pool.create(sys.argv[1], field.shape, "f4")
    array[:] = field
    assert array[:].tobytes() == field.tobytes()
"""


def measure(stand_ins: StandIns, node: int, code: str, *args: object) -> dict[str, int]:
    """What a program adds to the counters of all the nodes."""
    before = stand_ins.status()["nodes"]
    stand_ins.run(node, code, *args)
    time.sleep(0.25)  # Nodes publish their processor time five times a second.
    added: dict[str, int] = {}
    for old, new in zip(before, stand_ins.status()["nodes"], strict=True):
        for name, value in new.items():
            if isinstance(value, int):
                added[name] = added.get(name, 0) + value - old.get(name, 0)
    return added


def report(what: str, added: dict[str, int], mib: int) -> None:
    cpu_s = (added["cpu_us"] - added["directory_cpu_us"]) / 1e6
    print(
        f"{what:26} {cpu_s / mib * 1024:5.2f} processor s/GiB; for each block "
        f"{added['control_messages_sent'] / mib:5.2f} small messages, "
        f"{added['data_sent_bytes'] / MIB / mib:.2f} MiB sent, "
        f"{added['flash_read_bytes'] / MIB / mib:.2f} MiB read from flash"
    )


def main(settings: list[str]) -> None:
    with running(8, *(word for setting in settings for word in ("--set", setting))) as stand_ins:
        for variable in "TEMP", "SALT":
            added = measure(stand_ins, 0, LEVITUS, variable)
            ratio = added["extents_plain_bytes"] / added["extents_stored_bytes"]
            print(f"Levitus {variable} is stored {ratio:.2f} times smaller")
        for kind in "smooth", "noise":
            report(f"{kind}, write", measure(stand_ins, 0, WRITE, kind, SIZE_MIB), SIZE_MIB)
            for node, sweeps in (1, 1), (2, 10):
                added = measure(stand_ins, node, READ, kind, sweeps)
                report(f"{kind}, {sweeps} cold sweep(s)", added, sweeps * SIZE_MIB)


if __name__ == "__main__":
    main(sys.argv[1:])
