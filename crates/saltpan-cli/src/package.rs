//! The files that pip installs with this command, and `saltpan flags`, which names them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use saltpan_client::trust::is_installed_with;

/// A file of the Python package that is installed under the same prefix as this command.
pub fn file(name: &str) -> Option<PathBuf> {
    let command = std::env::current_exe().ok()?;
    let prefix = command.parent()?.parent()?;
    let entries = |lib| fs::read_dir(prefix.join(lib)).into_iter().flatten().flatten();
    let pythons = (["lib", "lib64"].into_iter().flat_map(entries))
        .filter(|it| it.file_name().to_string_lossy().starts_with("python3"));
    let in_package = |python: fs::DirEntry| {
        ["site-packages", "dist-packages"]
            .map(|it| python.path().join(it).join("saltpan").join(name))
    };
    pythons.flat_map(in_package).find(|path| is_installed_with(path, &command))
}

/// With neither `cflags` nor `libs`, prints both.
pub fn print_flags(fortran: bool, cflags: bool, libs: bool) -> Result<()> {
    let lib = file("lib/libsaltpan.so").context(
        "libsaltpan was not installed with this command; install saltpan with pip, or run `make \
         install-c` and use pkg-config",
    )?;
    let lib = lib.parent().unwrap_or(Path::new("")).display().to_string();
    let package = lib.trim_end_matches("/lib");
    let mut flags = Vec::new();
    if cflags || !libs {
        flags.push(match fortran {
            // A compiled module suits one compiler only, so each program compiles its own.
            true => format!("{package}/fortran/saltpan_c.f90 {package}/fortran/saltpan.f90"),
            false => format!("-I{package}/include"),
        });
    }
    if libs || !cflags {
        flags.push(format!("-L{lib} -Wl,-rpath,{lib} -lsaltpan"));
    }
    println!("{}", flags.join(" "));
    Ok(())
}
