//! Finds the preloaded library, and starts programs with it.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail};
use saltpan_client::trust::is_installed_with;
use saltpan_proto::preload::MPI_SETTINGS;
use saltpan_team as team;

use crate::package;

/// The library's path, in place of the one that was installed with this command; or `none`.
const VARIABLE: &str = "SALTPAN_PRELOAD";
const NAME: &str = "libsaltpan_preload.so";

/// The library that `exec` gives a program.
pub fn library() -> Option<PathBuf> {
    match std::env::var_os(VARIABLE).filter(|path| !path.is_empty()) {
        Some(path) if path == "none" => None,
        Some(path) => std::path::absolute(path).ok(),
        None => installed(),
    }
}

/// In the Python package, if pip installed this command; else beside it, or in its `lib`.
fn installed() -> Option<PathBuf> {
    let command = std::env::current_exe().ok()?;
    let others = [command.with_file_name(NAME), command.parent()?.parent()?.join("lib").join(NAME)];
    package::file("_preload.abi3.so")
        .or_else(|| others.into_iter().find(|path| is_installed_with(path, &command)))
}

/// Becomes `command`, with the library after any that are preloaded already.
pub fn exec(command: &[OsString], environment: &[(&str, OsString)]) -> Result<()> {
    let (program, args) = command.split_first().context("name a program to run")?;
    team::check_requeue()?;
    team::follow_files();
    let mut command = Command::new(program);
    set_environment(command.args(args), environment);
    if let Some(library) = library() {
        // The loader has no way to quote these.
        if library.to_string_lossy().contains([' ', ':']) {
            bail!(
                "cannot preload {library:?}; set {VARIABLE} to a copy with no space or colon in its path"
            );
        }
        let mut list = std::env::var_os("LD_PRELOAD").unwrap_or_default();
        if !list.to_string_lossy().split([' ', ':']).any(|it| Path::new(it) == library) {
            list.push(if list.is_empty() { "" } else { ":" });
            list.push(library);
        }
        command.env("LD_PRELOAD", list);
        command.envs(MPI_SETTINGS.into_iter().filter(|(name, _)| std::env::var_os(name).is_none()));
    }
    bail!("cannot run {program:?}: {}; check its name and PATH", command.exec())
}

/// Gives a program these variables, and unsets those that are empty.
pub fn set_environment(program: &mut Command, environment: &[(&str, OsString)]) {
    for (name, value) in environment {
        match value.is_empty() {
            true => program.env_remove(name),
            false => program.env(name, value),
        };
    }
}
