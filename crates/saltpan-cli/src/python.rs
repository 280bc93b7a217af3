//! Subcommands that need Python's netCDF and Zarr libraries.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Result, bail};

use crate::target::Target;

/// Becomes the Python package's command, under the interpreter that this binary was installed with.
pub fn hand_over(target: &Target, verb: &str, args: &[OsString]) -> Result<()> {
    let beside = std::env::current_exe()?.with_file_name("python3");
    let mut python = Command::new(if beside.exists() { beside } else { "python3".into() });
    // A directory named saltpan in the working directory must not hide the package.
    python.env("PYTHONSAFEPATH", "1").args(["-m", "saltpan.cli", verb]).args(args);
    if let Ok(dir) = target.dir() {
        python.env("SALTPAN_POOL", dir);
        if std::env::var_os("SALTPAN_POOL").is_none_or(|inherited| inherited != dir) {
            python.env_remove("SALTPAN_SOCKET").env_remove("SALTPAN_NODE");
        }
    }
    bail!("cannot run Python for `{verb}`: {}; install saltpan with pip", python.exec())
}
