#!/bin/sh
# Builds libsaltpan, and installs it with its header, pkg-config files and Fortran module.
# Usage: install.sh PREFIX. Honours DESTDIR, FC (default gfortran) and PROFILE (default release).
set -eu
prefix=$(realpath -m "${1:?usage: install.sh PREFIX}")
here=$(cd "$(dirname "$0")" && pwd)
root=${DESTDIR:-}$prefix
profile=${PROFILE:-release}
fc=${FC:-gfortran}
soname=libsaltpan.so.0

cd "$here"
cargo rustc --quiet --locked --profile "$profile" --lib --crate-type cdylib,staticlib -- \
    -C "link-arg=-Wl,-soname,$soname"
cargo build --quiet --locked --profile "$profile" -p saltpan-preload
target=$(cargo metadata --no-deps --format-version 1 | sed 's/.*"target_directory":"\([^"]*\)".*/\1/')
built=$target/$(echo "$profile" | sed 's/^dev$/debug/')
version=$(cargo pkgid | sed 's/.*[#@]//')

describe() {
    sed "s|@PREFIX@|$prefix|; s|@VERSION@|$version|; s|@FC@|$fc|" "$1.in" >"$root/lib/pkgconfig/$1"
}

install -d "$root/lib/pkgconfig" "$root/include/saltpan"
install -m 755 "$built/libsaltpan_c.so" "$root/lib/$soname"
ln -sf "$soname" "$root/lib/libsaltpan.so"
install -m 755 "$built/libsaltpan_preload.so" "$root/lib"
install -m 644 "$built/libsaltpan_c.a" "$root/lib/libsaltpan.a"
install -m 644 include/saltpan.h "$root/include"
describe saltpan.pc

# A compiled module suits one compiler only, so its source goes beside it.
install -m 644 fortran/* "$root/include/saltpan"
if command -v "$fc" >/dev/null; then
    (
        cd "$root/include/saltpan"
        "$fc" -O2 -fPIC -c saltpan_c.f90 saltpan.f90
        ar rcs ../../lib/libsaltpan_fortran.a saltpan_c.o saltpan.o
        rm saltpan_c.o saltpan.o
    )
    describe saltpan-fortran.pc
else
    echo "no $fc, so the Fortran module is installed as source only; set FC to compile it" >&2
fi
echo "installed libsaltpan in $root; add $prefix/lib/pkgconfig to PKG_CONFIG_PATH"
