"""The subcommands that the native command hands to Python."""

import argparse
import contextlib
import gc
import glob
import importlib
import logging
import multiprocessing
import os
import signal
import sys
import textwrap
import threading
import time
import warnings
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, InvalidStateError, ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

import saltpan
from saltpan import _lists, housekeeping
from saltpan._advice import printable
from saltpan._crew import NoLeader, is_first_task
from saltpan._help import EPILOGS
from saltpan._s3 import S3Path, located
from saltpan.account import format_bytes

_OF_ANY_IMPORT = ("drop", "revision", "room_check", "jobs", "progress")
_OF_A_JOIN = (
    *("along", "append", "in_place", "stack", "recode", "lossy"),
    *("overlap", "allow_repeats", "allow_gaps"),
)


class _StoreOnce(argparse.Action):
    """Refuses a second value, where argparse would drop the first."""

    def __call__(
        self,
        parser: argparse.ArgumentParser,
        namespace: argparse.Namespace,
        values: Any,
        option_string: str | None = None,
    ) -> None:
        if self.dest in (given := vars(namespace).setdefault("given", set())):
            parser.error(f"{option_string} is given twice, and takes only one value")
        given.add(self.dest)
        setattr(namespace, self.dest, values)


class _Parser(argparse.ArgumentParser):
    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self.register("action", None, _StoreOnce)

    def parse_known_args(self, args: Any = None, namespace: Any = None) -> Any:
        """The arguments of an import may include lists."""
        if self.prog.endswith(" import"):
            args = [*self._with_lists(args)]
        return super().parse_known_args(args, namespace)

    def _with_lists(self, args: Sequence[str], within: tuple[str, ...] = ()) -> Iterator[str]:
        for each in args:
            if not each.startswith("@"):
                yield each
            elif each in within:
                self.error(f"the list {each[1:]!r} names itself")
            else:
                try:
                    yield from self._with_lists(_lists.read(each[1:]), (*within, each))
                except (OSError, ValueError) as error:
                    self.error(str(error))

    def error(self, message: str) -> NoReturn:
        self.exit(2, f"saltpan: {message}; see `{self.prog} --help`\n")


def _parser() -> argparse.ArgumentParser:
    parser = _Parser(prog="saltpan")
    commands = parser.add_subparsers(dest="command", required=True)
    load = commands.add_parser("import", description="Load netCDF files or Zarr stores.")
    load.add_argument(
        "files",
        metavar="FILE",
        nargs="+",
        help="a netCDF file, a Zarr store's directory or zip, an Icechunk repository, a quoted "
        "pattern, or @LIST with one a line; files, stores and patterns may be s3://BUCKET/KEY",
    )
    load.add_argument("name", metavar="NAME", help="each variable becomes the array NAME/variable")
    load.add_argument(
        "--along",
        metavar="DIM",
        action="append",
        default=[],
        help="join the files along this dimension, which may be new; repeat it for several",
    )
    load.add_argument(
        "--by",
        metavar="[DIM=]KEY",
        action="append",
        default=[],
        help="what tells steps apart, if not the coordinate: VARIABLE, VARIABLE:FORMAT for dates "
        "in text, or `order` if the files just follow each other",
    )
    for flag, form, text in [
        ("--from-name", "DIM=PATTERN", "find each file's place along DIM in its path, by a regex"),
        ("--name-format", "DIM=FORMAT", "read that place as a date, by a format of strptime"),
        ("--rename", "OLD=NEW", "give a variable or a dimension of the files another name"),
    ]:
        load.add_argument(flag, metavar=form, type=_pair, action="append", default=[], help=text)
    load.add_argument("--revision", help="an Icechunk branch, tag or snapshot, if not main")
    # `import_files`, `export_dataset` and `restore_backup` say what each of these switches gains,
    # why it is off and when to use it, and name its journal entry.
    load.add_argument("--append", action="store_true", help="add their steps and variables to NAME")
    load.add_argument(
        "--in-place",
        action="store_true",
        help="copy only coordinates and an index; the files lie in an archive, and must not change",
    )
    load.add_argument(
        "--start", type=int, metavar="STEP", help="with --append, the length that NAME must have"
    )
    for flag, text in {
        "--drop": "leave this variable out",
        "--stack": "give this variable the dimensions of --along, to keep each file's",
        "--recode": "with --append, rewrite this stored variable in a type that holds both",
        "--lossy": "let this variable's values be rounded, or become missing",
    }.items():
        load.add_argument(flag, metavar="VARIABLE", action="append", default=[], help=text)
    load.add_argument(
        "--attr",
        metavar="VARIABLE:NAME[:TYPE]=VALUE",
        type=_attr,
        action="append",
        default=[],
        help="read this attribute in place of the files' own; with no value, take it away; "
        "TYPE is text, int or float",
    )
    load.add_argument("--allow-repeats", action="store_true", help="like --by order")
    load.add_argument("--allow-gaps", action="store_true", help="what no file gives is missing")
    load.add_argument(
        "--overlap", choices=("first", "last"), help="which file counts where two give one step"
    )
    load.add_argument(
        "--no-room-check",
        dest="room_check",
        action="store_false",
        help="start even if it seems not to fit",
    )
    load.add_argument(
        "--helper",
        action=argparse.BooleanOptionalAction,
        default=os.environ.get("SLURM_PROCID", "0") != "0",
        help="only copy files for the same command elsewhere; under srun, all tasks but the first",
    )
    fetch = commands.add_parser("stage", description="Fetch what is in place or archived, now.")
    fetch.add_argument("name", metavar="NAME", help="an array, or the arrays under this name")
    fetch.add_argument(
        "--keep",
        action="store_true",
        help="make the bytes the pool's own, so that the files can go",
    )
    cold = commands.add_parser(
        "archive", description="Write arrays to an archive as Zarr, check that, and free the flash."
    )
    cold.add_argument("name", metavar="NAME", help="an array, or the arrays under this name")
    cold.add_argument("--to", metavar="ARCHIVE", required=True, help="as the operator has named it")
    for each in (fetch, cold):
        each.add_argument(
            "--leave-others",
            action="store_true",
            help="go on although snapshots, clones or other arrays need the same files",
        )
    save = commands.add_parser("export", description="Write the arrays under NAME, at one version.")
    save.add_argument("name", metavar="NAME", help="the array NAME/variable becomes a variable")
    save.add_argument(
        "file", metavar="FILE", help="a Zarr store if it ends in .zarr, else netCDF-4; or s3://…"
    )
    save.add_argument("--snapshot", help="export this named snapshot, not the newest version")
    save.add_argument(
        "--split", metavar="DIM=STEPS", type=_split, help="a numbered file for each so many steps"
    )
    save.add_argument(
        "--format", choices=("netcdf4", "classic", "zarr"), help="the format, whatever FILE ends in"
    )
    save.add_argument(
        "--variables",
        metavar="A,B",
        type=lambda text: text.split(","),
        action="extend",
        help="only these, with their coordinates",
    )
    save.add_argument(
        "--range",
        metavar="DIM=START:STOP[:STEP]",
        type=partial(_by_dimension, _slice, "time=0:12"),
        action="extend",
        help="only these positions, from 0 and without STOP; give several with commas",
    )
    save.add_argument(
        "--chunks",
        metavar="DIM=LENGTH",
        type=partial(_by_dimension, int, "time=1,depth=10"),
        action="extend",
        help="a chunk's lengths, with commas; it is whole along other dimensions",
    )
    save.add_argument("--compress", metavar="LEVEL", type=int, help="from 0, for none, to 9")
    save.add_argument("--overwrite", action="store_true", help="replace FILE if it exists")
    cut = commands.add_parser("truncate", description="Keep only the first rows, or steps.")
    cut.add_argument("name", metavar="NAME", help="an array, or with --along a dataset")
    cut.add_argument("length", metavar="LENGTH", type=int, help="how many to keep")
    cut.add_argument("--along", metavar="DIM", help="cut every array that has this dimension")
    copy = commands.add_parser(
        "cp", description="Copy an array or a group at one version. The copy shares its bytes."
    )
    copy.add_argument("source", metavar="SOURCE", help="an array or a group that you may read")
    copy.add_argument("name", metavar="NAME", help="the copy's name, which must be free")
    compare = commands.add_parser(
        "diff",
        description="Say where two arrays or groups differ: names, attributes, and values to the "
        "bit. Exits with 0 only if they are equal.",
    )
    compare.add_argument("one", metavar="A")
    compare.add_argument("other", metavar="B")
    backup = commands.add_parser("backup", description="Copy arrays exactly, at one version.")
    backup.add_argument("name", metavar="NAME", help="the arrays under this name; / for all")
    backup.add_argument("dir", metavar="DIR", help="a new folder, or s3://BUCKET/PREFIX")
    backup.add_argument("--snapshot", help="copy this named snapshot, not the newest version")
    backup.add_argument(
        "--since", metavar="DIR", help="share this earlier backup's files of unchanged arrays"
    )
    for command in (save, backup):
        command.add_argument("--jobs", type=int, help="how many threads; by default one a core")
        command.add_argument(
            "--helper",
            action=argparse.BooleanOptionalAction,
            help="only work for the same command elsewhere; under srun, all tasks but the first",
        )
    restore = commands.add_parser("restore", description="Bring arrays back, all at once.")
    restore.add_argument("name", metavar="NAME", nargs="?", default="/", help="only those under it")
    source = restore.add_mutually_exclusive_group(required=True)
    source.add_argument("--snapshot", help="from this snapshot, in place of the present arrays")
    source.add_argument("--backup", metavar="DIR", help="from what `saltpan backup` wrote")
    restore.add_argument("--to", metavar="NEW", help="under this name, not NAME")
    restore.add_argument("--overwrite", action="store_true", help="let a backup replace arrays")
    restore.add_argument(
        "--attributes",
        choices=("saved", "present"),
        help="which attributes the groups that exist end with",
    )
    restore.add_argument(
        "--owner", metavar="saved|USER", help="who gets the copies, if arrays have changed hands"
    )
    restore.add_argument(
        "--keep-modes", action="store_true", help="copies of deleted arrays are not private"
    )
    purge = commands.add_parser(
        "purge",
        description="Remove arrays from other users' snapshots, and close their old versions. It "
        "fails if those users can still read a deleted array that may be an earlier form of one.",
    )
    purge.add_argument("names", metavar="NAME", nargs="+", help="an array, which may be deleted")
    purge.add_argument(
        "--leave-others", action="store_true", help="succeed even if such arrays are left"
    )
    for name, command in commands.choices.items():
        command.description = textwrap.fill(command.description or "", 96)
        command.epilog = EPILOGS[name].strip()
        command.formatter_class = argparse.RawDescriptionHelpFormatter
        command.add_argument("--pool", metavar="DIR", help="the default is $SALTPAN_POOL")
    for command in (load, fetch, cold, restore):
        command.add_argument("--jobs", type=int, default=4, help="how many parts to copy at once")
    for command in (load, fetch, cold, save):
        command.add_argument(
            "--progress",
            action=argparse.BooleanOptionalAction,
            default=sys.stderr.isatty(),
            help="show a progress bar; the default on a terminal",
        )
    return parser


def _split(text: str) -> tuple[str, int]:
    dim, _, steps = text.rpartition("=")
    if not (dim and steps.isdigit()):
        raise argparse.ArgumentTypeError(f"expected something like time=12, not {text!r}")
    return dim, int(steps)


def _pair(text: str) -> tuple[str, str]:
    name, _, value = text.partition("=")
    if not (name and value):
        raise argparse.ArgumentTypeError(f"expected a name, `=` and a value, not {text!r}")
    return name, value


def _by_dimension(parse: Callable[[str], Any], example: str, text: str) -> list[tuple[str, Any]]:
    with contextlib.suppress(TypeError, ValueError):
        return [(dim, parse(value)) for dim, value in (it.rsplit("=", 1) for it in text.split(","))]
    raise argparse.ArgumentTypeError(f"expected something like {example}, not {text!r}")


def _slice(text: str) -> slice:
    if ":" not in text:
        return slice(int(text), int(text) + 1 or None)
    return slice(*(int(each) if each else None for each in text.split(":")))


def _once_each(flag: str, pairs: list[tuple[str, Any]] | None) -> dict[str, Any] | None:
    if pairs and len(dict(pairs)) < len(pairs):
        raise ValueError(f"`{flag}` names a dimension twice; leave one out")
    return dict(pairs) if pairs else None


def _lead_or_help(run: Callable[..., list[str]], helper: bool | None) -> list[str] | None:
    """None if it has helped. A task of `srun` that meets no leader has work of its own."""
    if helper or (helper is None and not is_first_task()):
        with contextlib.suppress(*([] if helper else [NoLeader])):
            run(helper=True)
            return None
    return run()


def _attr(text: str) -> tuple[str, str, Any]:
    from saltpan.transfer._flags import parse_attr

    try:
        return parse_attr(text)
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from None


def _count(arrays: Sequence[str]) -> str:
    return f"{len(arrays)} array{'s' * (len(arrays) != 1)}"


def _matching(pattern: str) -> list[str]:
    """A shell cannot pass the names of tens of thousands of files, so patterns may be quoted."""
    if isinstance(path := located(pattern), S3Path):
        return [*map(str, path.matching())] or [pattern]
    return [pattern] if os.path.exists(pattern) else sorted(glob.glob(pattern)) or [pattern]


@contextlib.contextmanager
def _processes(count: int) -> Iterator[Executor]:
    """The netCDF library serves one thread at a time, so many files need several processes.

    Forked ones share the libraries' memory, so that several fit beside a stand-in.
    """
    with contextlib.suppress(ModuleNotFoundError):
        importlib.import_module("saltpan.transfer._netcdf")
    gc.freeze()  # Or each process's collector would copy the shared pages.
    # If a scheduler kills them all at once, the executor's thread trips over cancelled tasks.
    threading.excepthook = lambda raised: (
        None if raised.exc_type is InvalidStateError else threading.__excepthook__(raised)
    )
    executor = ProcessPoolExecutor(count, multiprocessing.get_context("fork"), _follow_parent)
    # If they die while a large task is sent, Python would wait at exit for the sending thread.
    executor._call_queue.cancel_join_thread()  # type: ignore[attr-defined]
    try:
        executor.submit(int).result()  # Forks them all, before this process starts any thread.
        yield executor
    finally:
        executor.shutdown(cancel_futures=True)
        # If its thread has tripped, it has not ended the others, and Python would wait for them.
        for process in multiprocessing.active_children():
            process.kill()


def _follow_parent() -> None:
    """Leave Ctrl-C to the command's own process, and end if that is killed."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    if parent := multiprocessing.parent_process():

        def watch() -> None:
            parent.join()
            os._exit(1)

        threading.Thread(target=watch, daemon=True).start()


def _check_is_a_name(name: str, files: list[str]) -> None:
    """If NAME is forgotten, the last file or pattern takes its place, and would be left out."""
    from saltpan.transfer import _kinds

    if isinstance(located(name), S3Path):
        raise ValueError(f"the last argument is the dataset's NAME, not {name!r}; add a name")
    if name in files or name.endswith("/") != files[-1].endswith("/"):
        return
    with contextlib.suppress(OSError):
        kinds = (_kinds.of(path) for path in map(Path, _matching(name)) if _kinds.is_source(path))
        if _kinds.of(Path(files[-1])) in kinds:
            other = name.rstrip("/") if name.endswith("/") else f"{name}/"
            raise ValueError(
                f"the last argument is the dataset's NAME, but {name!r} looks like another source; "
                f"add a name, or write {other!r} if you mean that one"
            )


def _import(pool: saltpan.Pool, args: argparse.Namespace) -> str:
    from saltpan import transfer
    from saltpan.transfer._flags import parse_keys
    from saltpan.transfer._formats import Reader
    from saltpan.transfer._sizing import useful_processes

    files = [each for pattern in args.files for each in _matching(pattern)]
    if not args.append:
        _check_is_a_name(args.name, files)
    options = {flag: getattr(args, flag) for flag in _OF_ANY_IMPORT}
    options["rename"] = _once_each("--rename", args.rename)
    options["attrs"] = {variable: {} for variable, _, _ in args.attr}
    for variable, name, value in args.attr:
        if options["attrs"][variable].setdefault(name, value) != value:
            raise ValueError(f"`--attr` gives {variable}:{name} two values; leave one out")
    joining = {flag: getattr(args, flag) for flag in _OF_A_JOIN}
    joining["from_name"] = _once_each("--from-name", args.from_name)
    joining["name_format"] = _once_each("--name-format", args.name_format)
    joining["by"] = parse_keys(args.by)
    if len(files) > 1 or any(joining.values()) or args.start is not None:
        options |= joining | {"start": args.start, "helper": args.helper}
        useful = useful_processes([*map(located, files)], Reader(args.drop), args.along)
        with contextlib.ExitStack() as stack:
            if (count := min(args.jobs, useful)) > 1:
                options |= {
                    "executor": stack.enter_context(_processes(count)),
                    "jobs": 2,
                }
            names = transfer.import_files(pool, files, args.name, **options)
            for ending in (signal.SIGINT, signal.SIGTERM):  # It must not be run again now.
                signal.signal(ending, signal.SIG_IGN)
        if args.helper:
            return "helped"
    else:
        names = transfer.import_dataset(pool, files[0], args.name, **options)
    size = ""
    with contextlib.suppress(saltpan.Error):  # The import is done, whatever happens here.
        size = f" ({format_bytes(sum(pool.open(name).nbytes for name in names))})"
    how = " in place" * args.in_place
    return f"imported {_count(names)}{size}{how} under {args.name.rstrip('/')}/"


def _stage(pool: saltpan.Pool, args: argparse.Namespace) -> str:
    from saltpan import transfer

    found = transfer.stage(
        pool,
        args.name,
        keep=args.keep,
        leave_others=args.leave_others,
        jobs=args.jobs,
        progress=args.progress,
    )
    if left := found.external_bytes - found.staged_bytes:
        problem = f"the flash has no room for {format_bytes(left)}, which reads will fetch again"
        warnings.warn(problem, stacklevel=1)
    return f"{'kept' if args.keep else 'staged'} {format_bytes(found.staged_bytes)}"


def _archive(pool: saltpan.Pool, args: argparse.Namespace) -> str:
    from saltpan import transfer

    done = transfer.archive(
        pool,
        args.name,
        to=args.to,
        leave_others=args.leave_others,
        jobs=args.jobs,
        progress=args.progress,
    )
    if done.left_bytes:
        problem = f"{format_bytes(done.left_bytes)} were written meanwhile, and stay on flash"
        warnings.warn(problem, stacklevel=1)
    return f"archived {format_bytes(done.archived_bytes)} to {done.url}"


def _export(pool: saltpan.Pool, args: argparse.Namespace) -> str:
    from saltpan import transfer

    flags = (
        "snapshot",
        "format",
        "variables",
        "compress",
        "split",
        "overwrite",
        "jobs",
        "progress",
    )
    options = {flag: getattr(args, flag) for flag in flags}
    options["ranges"] = _once_each("--range", args.range)
    options["chunks"] = _once_each("--chunks", args.chunks)
    run = partial(transfer.export_dataset, pool, args.name, args.file, **options)
    if (names := _lead_or_help(run, args.helper)) is None:
        return "helped"
    return f"exported {_count(names)} to {'files numbered after ' * bool(args.split)}{args.file}"


def _truncate(pool: saltpan.Pool, args: argparse.Namespace) -> str:
    names = housekeeping.truncate(pool, args.name, args.length, along=args.along)
    return f"cut {_count(names)} to length {args.length}"


def _cp(pool: saltpan.Pool, args: argparse.Namespace) -> str:
    return f"copied {args.source!r} to {pool.clone(args.source, args.name).name!r}"


class _DifferError(Exception):
    """The answer of a `diff` that has compared everything."""


def _diff(pool: saltpan.Pool, args: argparse.Namespace) -> str:
    count = 0
    for difference in housekeeping.diff(pool, args.one, args.other):
        print(printable(difference), flush=True)
        count += 1
    if count:
        raise _DifferError(f"{args.one!r} and {args.other!r} differ")
    return "found no difference"


def _backup(pool: saltpan.Pool, args: argparse.Namespace) -> str:
    options = {flag: getattr(args, flag) for flag in ("snapshot", "since", "jobs")}
    run = partial(housekeeping.back_up, pool, args.name, args.dir, **options)
    if (names := _lead_or_help(run, args.helper)) is None:
        return "helped"
    return f"backed up {_count(names)} to {args.dir}"


def _purge(pool: saltpan.Pool, args: argparse.Namespace) -> str:
    pool.purge(*args.names, leave_others=args.leave_others)
    return f"purged {_count(args.names)}"


def _restore(pool: saltpan.Pool, args: argparse.Namespace) -> str:
    options = {"to": args.to, "attributes": args.attributes}
    options |= {"owner": args.owner, "keep_modes": args.keep_modes}
    if args.snapshot:
        names = housekeeping.restore_snapshot(pool, args.snapshot, args.name, **options)
    else:
        options |= {"overwrite": args.overwrite, "jobs": args.jobs}
        names = housekeeping.restore_backup(pool, args.backup, args.name, **options)
    return f"restored {_count(names)}"


def _run(args: argparse.Namespace) -> str:
    attached = os.environ.get("SALTPAN_POOL")
    elsewhere = args.pool and not (attached and os.path.abspath(args.pool) == attached)
    pool, started = saltpan.connect(args.pool if elsewhere else None), time.monotonic()
    runners = (_import, _stage, _archive, _export, _truncate, _cp, _diff, _backup, _restore, _purge)
    commands = {each.__name__[1:]: each for each in runners}
    return f"{commands[args.command](pool, args)} in {time.monotonic() - started:.1f} s"


def main(argv: Sequence[str] | None = None) -> int:
    """Run the command, and return its exit status."""
    parser = _parser()
    args = parser.parse_args(argv)
    # A shell's unset variable must not stand for everything, or for the default.
    for key in (key for key, value in vars(args).items() if value == ""):
        parser.error(f"the {key!r} of this {args.command} is empty; is a variable unset?")
    if args.command == "import" and len({*args.along}) < len(args.along):
        parser.error("one dimension is given twice to --along")
    # A scheduler ends a job with SIGTERM. Clean up as for Ctrl-C.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # After an error, Zarr abandons its other reads, and asyncio would report each one.
    logging.getLogger("asyncio").disabled = True
    warnings.showwarning = _show_warning
    # As with diff(1), a script can tell a difference from a failure to compare.
    failed = 2 if args.command == "diff" else 1
    try:
        print(printable(_run(args)))
    except _DifferError as error:
        return _fail(str(error), 1)
    except KeyboardInterrupt:
        return _fail(f"interrupted; run the {args.command} again", 128 + signal.SIGINT)
    except ModuleNotFoundError as error:
        return _fail(
            f"{args.command} needs optional packages, and {error.name} is not installed; "
            "run `pip install '.[all]'` in saltpan's source",
            failed,
        )
    except (saltpan.Error, OSError, RuntimeError, TypeError, ValueError) as error:
        return _fail(str(error), failed)
    except Exception as error:  # The formats' libraries raise all sorts.
        return _fail(f"the {args.command} failed: {type(error).__name__}: {error}", failed)
    return 0


def _show_warning(message: object, *_: object, **__: object) -> None:
    print("saltpan: warning:", *map(printable, str(message).split()), file=sys.stderr)


def _fail(message: str, status: int) -> int:
    print("saltpan:", *map(printable, message.split()), file=sys.stderr)
    return status


if __name__ == "__main__":
    sys.exit(main())
