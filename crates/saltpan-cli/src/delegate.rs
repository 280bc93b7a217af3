//! Subcommands that are other programs: the benchmarks, and what needs Python's libraries.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Result, bail, ensure};
use saltpan_client::trust::is_installed_with;
use saltpan_proto::release::Release;

use crate::preload::set_environment;
use crate::target::Target;

/// Becomes the Python package's command.
pub fn to_python(target: &Target, verb: &str, args: &[OsString]) -> Result<()> {
    to_module(target, verb, &["saltpan.cli", verb], args)
}

/// Becomes `saltpan bench site`, whose users run Python programs.
pub fn to_site_day(target: &Target, args: &[OsString]) -> Result<()> {
    to_module(target, "bench site", &["saltpan_site_day"], args)
}

/// Runs a module under the interpreter that this binary was installed with.
fn to_module(target: &Target, verb: &str, module: &[&str], args: &[OsString]) -> Result<()> {
    let mut python = installed("python3")?;
    // The .deb and the .rpm bring neither an interpreter nor the package.
    ensure!(
        python.get_program() != "python3" || path_has_package(),
        "`{verb}` needs the Python package; install saltpan {} with pip, and use the `saltpan` that comes with it",
        Release::own().name
    );
    // A directory named saltpan in the working directory must not hide the package.
    python.env("PYTHONSAFEPATH", "1").arg("-m").args(module).args(args);
    python.env("SALTPAN_COMMAND", std::env::current_exe()?);
    set_environment(&mut python, &target.environment());
    bail!("cannot run Python for `{verb}`: {}; install saltpan with pip", python.exec())
}

/// Whether the `python3` that is on the path can find the package.
fn path_has_package() -> bool {
    let probe = "import importlib.util as it, sys; sys.exit(not it.find_spec('saltpan'))";
    let ended = Command::new("python3").env("PYTHONSAFEPATH", "1").args(["-c", probe]).status();
    ended.is_ok_and(|it| it.success())
}

/// Becomes `saltpan-bench`.
pub fn to_bench(verb: &[&str], args: &[OsString]) -> Result<()> {
    let error = installed("saltpan-bench")?.args(verb).args(args).exec();
    bail!("cannot run saltpan-bench: {error}; install it beside this command, as pip does")
}

/// The program of that name beside this one, or else on the path.
fn installed(name: &str) -> Result<Command> {
    let command = std::env::current_exe()?;
    let beside = command.with_file_name(name);
    Ok(Command::new(if is_installed_with(&beside, &command) { beside } else { name.into() }))
}
