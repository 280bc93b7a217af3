"""Runs a whole day on stand-ins, or one part of a day on a running pool."""

import argparse
import contextlib
import importlib.util
import json
import shutil
import subprocess
import sys
import time

from saltpan.errors import Error
from saltpan_site_day import conductor, faults, link, log, report, worker
from saltpan_site_day.options import parse
from saltpan_site_day.plan import DayFailed
from saltpan_site_day.standins import StandIns
from saltpan_site_day.summary import summarize

_FAILURES = DayFailed, Error, OSError, subprocess.TimeoutExpired


def _whole_day(options: argparse.Namespace) -> list[log.Event]:
    if not options.dir.is_dir():
        raise DayFailed(f"{options.dir} is no folder; give another --dir")
    if options.logs:
        options.logs.mkdir(parents=True, exist_ok=True)
    why_no_link = link.isolate()
    with contextlib.closing(StandIns(options.dir)) as pool, log.into(path := pool.dir / "day.log"):
        pool.start(options)
        try:
            conductor.begin(options)
            faults.make_all(pool, options, why_no_link)
            time.sleep(options.quiet * conductor.MARGIN)
            conductor.end(options.timeout)
        except _FAILURES as error:
            log.emit("error", said=str(error))
        finally:
            if options.logs:
                for each in (path, *pool.dir.glob("pool/log/*")):
                    shutil.copy(each, options.logs)
        return log.read([path])


def _report(events: list[log.Event], as_json: bool) -> None:
    day = summarize(events)
    print(json.dumps(day, indent=2) if as_json else report.text(day), flush=True)
    if not day["passed"]:
        raise DayFailed(f"the day failed: {report.complaints(day)[0]}")


def _run(options: argparse.Namespace) -> None:
    if options.part in (None, "begin", "worker") and not importlib.util.find_spec("netCDF4"):
        raise DayFailed("the day's import needs netCDF4; run `pip install 'saltpan[netcdf]'`")
    match options.part:
        case None:
            _report(_whole_day(options), options.json)
        case "worker":
            worker.run()
        case "begin":
            conductor.begin(options)
        case "mark":
            log.emit("fault", name=options.name)
        case "settle":
            conductor.settle(options.gone, options.timeout)
        case "end":
            conductor.end(options.timeout)
        case "summarize":
            _report(log.read(options.files), options.json)


if __name__ == "__main__":
    try:
        _run(parse(sys.argv[1:]))
    except _FAILURES as failure:
        sys.exit(f"saltpan: {failure}")
    except KeyboardInterrupt:
        sys.exit(130)
