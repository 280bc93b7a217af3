"""What pyproject.toml cannot say: a linker looks for libsaltpan.so, with no Python tag."""

from setuptools import setup
from setuptools_rust import build_rust


class BuildRust(build_rust):
    """Leaves the tag off the C library."""

    def get_dylib_ext_path(self, ext, target_fname):
        """Where an extension goes."""
        path = super().get_dylib_ext_path(ext, target_fname)
        return path.replace("libsaltpan.abi3.so", "libsaltpan.so")


setup(cmdclass={"build_rust": BuildRust})
