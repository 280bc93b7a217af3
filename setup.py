"""Builds the wheel's three libraries and two commands with one call of cargo.

A call for each would compile the crates that they share several times, one after another, since
each enables slightly different features of their dependencies.
"""

import functools
import json
import os
import shutil
import subprocess
import sys
from distutils.command.build_scripts import build_scripts

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext
from setuptools.errors import CompileError

# Each one's place in the package, and the target that cargo builds it from. Only the first is a
# module. `saltpan exec` preloads the second, and programs in C and Fortran link to the third.
LIBRARIES = {
    "saltpan._native": "saltpan_python",
    "saltpan._preload": "saltpan_preload",
    "saltpan.lib.libsaltpan": "saltpan_c",
}
COMMANDS = ["saltpan", "saltpan-bench"]
# The crates, and what is stripped from each.
STRIPPED = {
    "saltpan-python": "debuginfo",
    "saltpan-preload": "symbols",
    "saltpan-c": "debuginfo",
    "saltpan-cli": "debuginfo",
    "saltpan-bench": "debuginfo",
}


@functools.cache
def built() -> dict[str, str]:
    """Runs cargo, and gives the file that it made for each library and command."""
    if shutil.which("cargo") is None:
        raise CompileError("building saltpan needs Rust: install it from https://rustup.rs")
    command = ["cargo", "build", "--locked", "--release"]
    command += ["--message-format=json-render-diagnostics"]
    for crate, what in STRIPPED.items():
        command += ["--package", crate, f'--config=profile.release.package.{crate}.strip="{what}"']
    # pyo3 is built again whenever the interpreter's path changes, so give the one behind the venv.
    environment = {"PYO3_PYTHON": os.path.realpath(sys.executable), **os.environ}
    cargo = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True)
    if cargo.returncode != 0:
        raise CompileError("cargo could not build saltpan: see its messages above")
    return {
        message["target"]["name"]: file
        for message in map(json.loads, cargo.stdout.splitlines())
        if message["reason"] == "compiler-artifact"
        for file in message["filenames"]
        if file.endswith(".so") or file == message["executable"]
    }


def copy(target: str, to: str) -> None:
    """Copies what cargo made for a target."""
    os.makedirs(os.path.dirname(to), exist_ok=True)
    shutil.copy(built()[target], to)


class BuildLibraries(build_ext):
    """Takes the libraries from cargo."""

    def build_extension(self, ext: Extension) -> None:
        """Puts one library in the package."""
        copy(LIBRARIES[ext.name], self.get_ext_fullpath(ext.name))

    def get_ext_filename(self, fullname: str) -> str:
        """A library's file. A linker looks for libsaltpan.so, with no Python tag."""
        path = super().get_ext_filename(fullname)
        return path.replace("libsaltpan.abi3.so", "libsaltpan.so")


class BuildCommands(build_scripts):
    """Takes the commands from cargo."""

    def run(self) -> None:
        """Puts them among the wheel's scripts."""
        for command in COMMANDS:
            copy(command, os.path.join(self.build_dir, command))

    def get_source_files(self) -> list[str]:
        """None for the source archive, which has their crates."""
        return []


setup(
    ext_modules=[Extension(name, sources=[], py_limited_api=True) for name in LIBRARIES],
    scripts=COMMANDS,
    cmdclass={"build_ext": BuildLibraries, "build_scripts": BuildCommands},
)
