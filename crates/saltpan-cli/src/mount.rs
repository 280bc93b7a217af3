//! `saltpan mount` and `saltpan unmount`.

use std::ffi::OsString;
use std::io::{self, BufRead, BufReader, Read};
use std::os::fd::AsFd;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use saltpan_client::Pool;
use saltpan_files::{FILESYSTEM_NAME, Mount, Watch, fail_requests};
use saltpan_proto::shell;
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use signal_hook::iterator::{Signals, SignalsInfo};

use crate::preload::set_environment;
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
    /// Mount only while this command runs, and fail after any I/O error, even if the command hides that
    #[arg(last = true, conflicts_with = "foreground")]
    command: Vec<OsString>,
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
    if is_mounted(&dir)? && rustix::fs::statfs(&dir).err() == Some(Errno::NOTCONN) {
        // Its process was killed.
        detach(&dir)?;
    }
    ensure!(
        !is_mounted(&dir)?,
        "{} is mounted already; `saltpan unmount {}` ends that",
        dir.display(),
        shell::operand(dir.display())
    );
    std::fs::create_dir_all(&dir)
        .with_context(|| format!("cannot make the folder {}", dir.display()))?;
    let is_empty = dir.read_dir()?.next().is_none();
    ensure!(is_empty, "a mount would hide the files in {}; name an empty folder", dir.display());
    match args.command.split_first() {
        Some((program, args)) => serve_command(target, &dir, Command::new(program).args(args)),
        None if args.foreground => serve(target, &dir),
        None => start_server(target, &dir),
    }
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

/// Serves the mount until it is unmounted, or a signal ends it.
fn serve(target: &Target, dir: &Path) -> Result<()> {
    let (pool, watch) = (target.connect_as_program()?, Arc::<Watch>::default());
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGHUP])?;
    let mount = attach(pool, dir, &watch)?;
    let standby = start_standby(&mount, dir, &watch)?;
    let limit = match standby {
        Some(_) => "",
        None => " Before Linux 6.9, its .nc files open only with `saltpan mount DIR -- COMMAND`.",
    };
    println!(
        "The pool is mounted on {}. `saltpan unmount {}` ends that.{limit}",
        dir.display(),
        shell::operand(dir.display())
    );
    let dir = dir.to_owned();
    std::thread::spawn(move || {
        signals.forever().next();
        std::process::exit(detach(&dir).is_err().into());
    });
    Ok(mount.serve()?)
}

/// Serves the mount while a command runs, and exits with its status if it was given no I/O error.
/// This process is the server, so the death of the mount is a failure of the command line.
fn serve_command(target: &Target, dir: &Path, command: &mut Command) -> Result<()> {
    let pool = target.connect_as_program()?;
    let watch = Arc::new(Watch { is_guarded: true.into(), ..Watch::default() });
    // A signal that is ignored, as under `nohup`, stays so for the command.
    let passed_on = [SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2];
    let signals = SignalsInfo::new(passed_on.into_iter().filter(|&it| !is_ignored(it)))?;
    let mount = attach(pool, dir, &watch)?;
    let _standby = start_standby(&mount, dir, &Arc::default())?;
    let server = std::thread::spawn(|| mount.serve());
    set_environment(command, &target.environment());
    let status = run_to_its_end(command, signals);
    let is_there = !server.is_finished() && is_mounted(dir)?;
    let has_lasted = is_there && rustix::fs::statfs(dir).is_ok();
    if is_mounted(dir)? {
        detach(dir)?;
    }
    let status = status?;
    if let Some(error) = watch.failure.get() {
        bail!("a read through the mount failed, so do not use this command's results: {error}");
    }
    ensure!(has_lasted, "the mount ended before the command did, so do not use its results");
    if status.signal() == Some(SIGINT) {
        // Otherwise Ctrl-C would not stop a shell's loop.
        signal_hook::low_level::emulate_default_handler(SIGINT)?;
    }
    std::process::exit(status.code().unwrap_or(128 + status.signal().unwrap_or(0)))
}

/// The command is killed if this process dies, and gets the signals that other processes send here.
fn run_to_its_end(
    command: &mut Command,
    mut signals: SignalsInfo<WithRawSiginfo>,
) -> Result<ExitStatus> {
    signals.add_signal(SIGCHLD)?;
    // SAFETY: it makes one system call.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    let mut child = command.spawn().map_err(|error| {
        anyhow!("cannot run {:?}: {error}; check its name and PATH", command.get_program())
    })?;
    loop {
        if let Some(status) = child.try_wait()? {
            return Ok(status);
        }
        // The terminal's keys have reached the command already. Its hangup reaches only a session's leader.
        let sent = signals.wait().filter(|it| it.si_code <= libc::SI_USER || it.si_signo == SIGHUP);
        for signal in sent.filter_map(|it| Signal::from_named_raw(it.si_signo)) {
            let _ = kill_process(Pid::from_child(&child), signal);
        }
    }
}

fn is_ignored(signal: i32) -> bool {
    // SAFETY: all zeros is a valid `sigaction`, and with no new action the call only reads the present one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}

fn attach(pool: Pool, dir: &Path, watch: &Arc<Watch>) -> Result<Mount> {
    Mount::new(pool, dir, Arc::clone(watch)).map_err(|error| {
        let advice = "you must own the folder, and be allowed to open /dev/fuse";
        anyhow!("cannot mount on {}: {}; {advice}", dir.display(), error.to_string().trim())
    })
}

/// Unmounts, even if files are open.
fn detach(dir: &Path) -> Result<()> {
    fusermount(&["-u", "-z", "--"], Some(dir))
}

/// It takes over when the result is dropped, or this process dies. Signals for this one's group miss it.
/// The `watch` is guarded while it lives. None if the kernel allows no standby.
fn start_standby(mount: &Mount, dir: &Path, watch: &Arc<Watch>) -> Result<Option<ChildStdin>> {
    let Some(device) = mount.device_for_standby()? else { return Ok(None) };
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["mount", "--standby"]).arg(dir).process_group(0);
    command.stdin(Stdio::piped()).stdout(device).stderr(Stdio::null());
    let mut standby = command.spawn().context("cannot start the mount's second process")?;
    let (pipe, watch) = (standby.stdin.take(), Arc::clone(watch));
    watch.is_guarded.store(true, Ordering::SeqCst);
    std::thread::spawn(move || {
        let _ = standby.wait();
        watch.is_guarded.store(false, Ordering::SeqCst);
    });
    Ok(pipe)
}

/// Leaves a process behind that serves the mount, and passes on its first line or its error.
fn start_server(target: &Target, dir: &Path) -> Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    set_environment(&mut command, &target.environment());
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
