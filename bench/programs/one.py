"""Runs one program on one kind of array, and prints its time and a digest of its answer."""

import contextlib
import json
import os
import sys
import threading
import time
import warnings
from pathlib import Path

import numpy as np
from numpy.lib.format import open_memmap

from . import data, suite
from .digest import digest


class InRam:
    def __init__(self, inputs: Path, folder: Path) -> None:
        self.inputs, self.folder = inputs, folder
        self.shape = np.load(inputs / "temp.npy", mmap_mode="r").shape

    def prepare(self, parameter: str, shape: tuple[int, ...]):
        """What is done before the clock starts. Returns a context that gives the argument."""
        if parameter == "out":
            return contextlib.nullcontext(np.zeros(shape, "f4"))
        array = np.load(self.inputs / ("profiles.npy" if parameter == "profiles" else "temp.npy"))
        array.flags.writeable = parameter == "state"
        return contextlib.nullcontext(self.dataset(array) if parameter == "ds" else array)

    def dataset(self, temp: np.ndarray):
        import xarray as xr

        ds = xr.Dataset({"temp": (data.DIMS, temp)}, data.coordinates(temp.shape))
        return ds.assign_coords(time=xr.date_range("2001-01-01", periods=len(temp)))

    def account(self) -> dict:
        return {}


class OnMemmap(InRam):
    def prepare(self, parameter: str, shape: tuple[int, ...]):
        if parameter == "out":
            return self.saved(open_memmap(self.folder / "out.npy", "w+", "f4", shape))
        if parameter == "state":
            return self.saved(np.load(self.folder / "state.npy", mmap_mode="r+"))
        file = "profiles.npy" if parameter == "profiles" else "temp.npy"
        array = np.load(self.inputs / file, mmap_mode="r")
        return contextlib.nullcontext(self.dataset(array) if parameter == "ds" else array)

    @contextlib.contextmanager
    def saved(self, array: np.memmap):
        yield array
        array.flush()


class OnViews(InRam):
    def __init__(self, inputs: Path, folder: Path) -> None:
        import saltpan

        super().__init__(inputs, folder)
        self.pool = saltpan.connect()

    def prepare(self, parameter: str, shape: tuple[int, ...]):
        if parameter == "out":
            return self.pool.create(f"{self.folder.name}/out", shape, "f4").write()
        if parameter == "state":
            return self.pool.open(f"{self.folder.name}/state").update()
        if parameter == "ds":
            import xarray as xr

            return xr.open_dataset("ocean", engine="saltpan", pool=self.pool)
        return self.pool.open("ocean/temp" if parameter == "temp" else parameter).read()

    def account(self) -> dict:
        return {name: count for name, count in self.pool.account().items() if count}


def _report(**fields) -> None:
    print("\n" + json.dumps(fields), flush=True)


def main(name: str, mode: str, inputs: str, folder: str, limit_s: str) -> None:
    warnings.simplefilter("ignore", RuntimeWarning)  # Land is all NaN.
    program = suite.load(name.partition(".")[0])[name]
    arrays = {"ram": InRam, "memmap": OnMemmap, "views": OnViews}[mode](Path(inputs), Path(folder))
    is_first = os.environ.get("PMI_RANK", "0") == "0"
    paths = {"source": arrays.inputs / "temp.nc", "folder": arrays.folder}
    paths |= {} if is_first else {"out": None}
    contexts = {
        each: contextlib.nullcontext(paths[each])
        if each in paths
        else arrays.prepare(each, program.out(arrays.shape))
        for each in program.parameters
    }

    def give_up() -> None:
        _report(is_late=True, account=arrays.account())
        os._exit(1)

    timer = threading.Timer(float(limit_s), give_up)
    timer.daemon = True
    timer.start()
    started = time.perf_counter()
    with contextlib.ExitStack() as stack:
        given = {each: stack.enter_context(context) for each, context in contexts.items()}
        answer = program.run(**given)
    seconds = time.perf_counter() - started
    timer.cancel()
    if is_first:
        blas_threads = os.environ.get("OPENBLAS_NUM_THREADS")
        _report(seconds=seconds, account=arrays.account(), blas_threads=blas_threads)
        written = [each for each in ("out", "state") if each in given]
        if mode == "views":  # What was committed counts, not what the view shows.
            given = {each: _committed(arrays, each) for each in written}
        answers = [given[each] for each in written] or (answer() if callable(answer) else answer)
        _report(digest=digest(answers))


def _committed(arrays: OnViews, name: str) -> np.ndarray:
    with arrays.pool.open(f"{arrays.folder.name}/{name}").read() as view:
        return view


if __name__ == "__main__":
    main(*sys.argv[1:])
