//! `saltpan mount` and `saltpan unmount`.

use std::io::{self, BufRead, BufReader, Read};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::select_all;
use saltpan_files::{FILESYSTEM_NAME, Mount, fail_requests};
use tokio::signal::unix::{SignalKind, signal};

use crate::target::Target;

const FUSERMOUNT: &str = "fusermount3";

#[derive(clap::Args, Debug)]
pub struct MountArgs {
    /// An empty folder. It is made if it is missing
    dir: PathBuf,
    /// Stay until it is unmounted, and print the cause of each I/O error
    #[arg(long)]
    foreground: bool,
    /// Wait for the end of standard input, and then take over the FUSE device on standard output
    #[arg(long, hide = true)]
    standby: bool,
}

pub fn mount(target: &Target, args: &MountArgs) -> Result<()> {
    if args.standby {
        io::copy(&mut io::stdin(), &mut io::sink())?;
        return Ok(fail_requests(io::stdout().as_fd())?);
    }
    let dir = resolve(&args.dir)?;
    fusermount(&["--version"], None)?;
    ensure!(
        Path::new("/dev/fuse").exists(),
        "there is no /dev/fuse; ask the operator to run `modprobe fuse`, or give the container `--device /dev/fuse`"
    );
    ensure!(
        !is_mounted(&dir)?,
        "{0} is mounted already; `saltpan unmount {0}` ends that",
        dir.display()
    );
    std::fs::create_dir_all(&dir)
        .with_context(|| format!("cannot make the folder {}", dir.display()))?;
    let is_empty = dir.read_dir()?.next().is_none();
    ensure!(is_empty, "a mount would hide the files in {}; name an empty folder", dir.display());
    if args.foreground { serve(target, &dir) } else { start_server(target, &dir) }
}

pub fn unmount(dir: &Path) -> Result<()> {
    let dir = resolve(dir)?;
    ensure!(
        is_mounted(&dir)?,
        "no pool is mounted on {}; `findmnt {FILESYSTEM_NAME}` lists the mounts",
        dir.display()
    );
    fusermount(&["-u", "--"], Some(&dir))
        .map_err(|error| anyhow!("{error}; close its files and leave its folders, then try again"))
}

fn serve(target: &Target, dir: &Path) -> Result<()> {
    let pool = target.connect_as_program()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let kinds = [SignalKind::terminate(), SignalKind::interrupt(), SignalKind::hangup()];
    let mut signals: Vec<_> =
        runtime.block_on(async { kinds.into_iter().map(signal).collect::<io::Result<_>>() })?;
    let mount = Mount::new(pool, dir).map_err(|error| {
        let advice = "you must own the folder, and be allowed to open /dev/fuse";
        anyhow!("cannot mount on {}: {}; {advice}", dir.display(), error.to_string().trim())
    })?;
    let _standby = start_standby(&mount, dir).context("cannot start the mount's second process")?;
    println!("The pool is mounted on {0}. `saltpan unmount {0}` ends that.", dir.display());
    let dir = dir.to_owned();
    std::thread::spawn(move || {
        runtime.block_on(select_all(signals.iter_mut().map(|it| Box::pin(it.recv()))));
        std::process::exit(fusermount(&["-u", "-z", "--"], Some(&dir)).is_err().into());
    });
    Ok(mount.serve()?)
}

/// It takes over when the result is dropped, or this process dies. Signals for this one's group miss it.
fn start_standby(mount: &Mount, dir: &Path) -> io::Result<Child> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["mount", "--standby"]).arg(dir).process_group(0);
    command.stdin(Stdio::piped()).stdout(mount.device()?).stderr(Stdio::null()).spawn()
}

/// Leaves a process behind that serves the mount, and passes on its first line or its error.
fn start_server(target: &Target, dir: &Path) -> Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    for (name, value) in target.environment() {
        if value.is_empty() {
            command.env_remove(name)
        } else {
            command.env(name, value)
        };
    }
    command.args(["mount", "--foreground"]).arg(dir).process_group(0);
    let mut server =
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let mut said = String::new();
    if BufReader::new(server.stdout.take().context("no pipe")?).read_line(&mut said)? > 0 {
        print!("{said}");
        return Ok(());
    }
    server.stderr.take().context("no pipe")?.read_to_string(&mut said)?;
    let status = server.wait()?;
    ensure!(!said.is_empty(), "the mount's process ended ({status}); try `--foreground`");
    bail!("{}", said.trim().trim_start_matches("saltpan: "))
}

fn fusermount(options: &[&str], dir: Option<&Path>) -> Result<()> {
    let output = Command::new(FUSERMOUNT).args(options).args(dir).output();
    let output = output
        .map_err(|error| anyhow!("cannot run {FUSERMOUNT}: {error}; install the package fuse3"))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

/// The path as the table of mounts has it. It may not exist yet, or its server may have died.
fn resolve(dir: &Path) -> io::Result<PathBuf> {
    let dir: PathBuf = std::path::absolute(dir)?.components().collect();
    Ok(dir.canonicalize().unwrap_or(dir))
}

fn is_mounted(dir: &Path) -> io::Result<bool> {
    let escape = |letter: char| match letter {
        ' ' | '\t' | '\n' | '\\' => format!("\\{:03o}", u32::from(letter)),
        _ => letter.into(),
    };
    let start = format!(
        "{FILESYSTEM_NAME} {} fuse",
        String::from_iter(dir.to_string_lossy().chars().map(escape))
    );
    let table = std::fs::read("/proc/self/mounts")?;
    Ok(String::from_utf8_lossy(&table).lines().any(|line| line.starts_with(&start)))
}
