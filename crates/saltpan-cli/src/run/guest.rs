//! A rank that an MPI launcher starts, and an agent follows.
//!
//! The launcher's task is `saltpan mpi-task TEAM`. It connects to the socket that an agent on its machine
//! has for its rank, and is given the rank's command and pipes. It runs that as its child, with the
//! launcher's variables and descriptors, and reports the exit. The agent sends signals, one byte each.
//! If either end dies, so does the rank.

use std::ffi::OsString;
use std::io::{self, IoSlice, IoSliceMut, PipeWriter, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, send, sendmsg,
};
use rustix::process::{self, Pid, Signal};
use saltpan_proto::codec;
use saltpan_proto::preload::MPI_RANK_VARIABLES;
use serde::{Deserialize, Serialize};
use signal_hook::iterator::Signals;

use super::sockets::{self, is_own};
use super::watchdog::start_watchdog;

/// How long one end waits for the other: to listen, to take the command, or to exit once it is killed.
const LISTEN_WITHIN: Duration = super::CONTACT_LIMIT;
const ANSWER_WITHIN: Duration = Duration::from_secs(10);
/// The task passes these on to its rank.
const PASSED_ON: [i32; 6] =
    [libc::SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGUSR1, libc::SIGUSR2, libc::SIGCONT];
const PIPES_BYTES: usize = rustix::cmsg_space!(ScmRights(2));

/// A rank's command. A variable with no value is unset.
#[derive(Serialize, Deserialize)]
struct Order {
    program: OsString,
    args: Vec<OsString>,
    variables: Vec<(OsString, Option<OsString>)>,
}

fn stem(world: &str, rank: u32) -> String {
    format!("saltpan-rank-{world}-{rank}")
}

/// The agent's end.
pub enum Guest {
    Awaited {
        listener: UnixListener,
        order: Vec<u8>,
        pipes: [PipeWriter; 2],
    },
    Running(UnixStream),
    /// Its task has gone without a word, as when the MPI launcher ends the world.
    Ended,
    Exited,
}

impl Guest {
    pub fn expect(
        world: &str,
        rank: u32,
        command: &Command,
        pipes: [PipeWriter; 2],
    ) -> io::Result<Self> {
        let own = std::env::vars_os().filter(|it| it.0.as_encoded_bytes().starts_with(b"SALTPAN_"));
        let given =
            command.get_envs().map(|(name, value)| (name.into(), value.map(OsString::from)));
        let order = Order {
            program: command.get_program().into(),
            args: command.get_args().map(OsString::from).collect(),
            variables: own.map(|(name, value)| (name, Some(value))).chain(given).collect(),
        };
        let listener = sockets::listen(&stem(world, rank))?;
        listener.set_nonblocking(true)?;
        Ok(Self::Awaited { listener, order: codec::encode(&order).to_vec(), pipes })
    }

    /// Takes the task in if it has come. Gives the rank's exit, once.
    pub fn poll(&mut self) -> Option<ExitStatus> {
        let mut status = [0; 4];
        let heard = match self {
            Self::Awaited { listener, order, pipes } => {
                let stream = listener.incoming().map_while(Result::ok).find(is_own)?;
                match hand_over(&stream, order, pipes) {
                    Ok(()) => {
                        *self = Self::Running(stream);
                        return None;
                    }
                    failed => failed,
                }
            }
            // The four bytes come in one piece.
            Self::Running(stream) => stream.read_exact(&mut status),
            Self::Ended | Self::Exited => return None,
        };
        let (next, status) = match heard {
            Ok(()) => (Self::Exited, i32::from_ne_bytes(status)),
            Err(error)
                if error.kind() == io::ErrorKind::WouldBlock
                    && matches!(self, Self::Running(_)) =>
            {
                return None;
            }
            Err(_) => (Self::Ended, libc::SIGKILL),
        };
        *self = next;
        Some(ExitStatus::from_raw(status))
    }

    pub fn signal(&self, signal: Signal) {
        if let Self::Running(stream) = self {
            let _ = send(stream, &[signal.as_raw() as u8], SendFlags::NOSIGNAL);
        }
    }

    /// Waits for a rank that has been killed.
    pub fn finish(&mut self, killed_at: Instant) {
        while matches!(self, Self::Running(_))
            && self.poll().is_none()
            && killed_at.elapsed() < ANSWER_WITHIN
        {
            std::thread::sleep(super::LOOK_EVERY);
        }
        *self = Self::Exited;
    }
}

fn hand_over(mut stream: &UnixStream, order: &[u8], pipes: &[PipeWriter; 2]) -> io::Result<()> {
    let (pipes, mut room) =
        (pipes.each_ref().map(AsFd::as_fd), [MaybeUninit::uninit(); PIPES_BYTES]);
    let mut control = SendAncillaryBuffer::new(&mut room);
    control.push(SendAncillaryMessage::ScmRights(&pipes));
    stream.set_write_timeout(Some(ANSWER_WITHIN))?;
    let len = (order.len() as u64).to_ne_bytes();
    sendmsg(stream, &[IoSlice::new(&len)], &mut control, SendFlags::NOSIGNAL)?;
    stream.write_all(order)?;
    stream.set_nonblocking(true)
}

fn take_over(mut stream: &UnixStream) -> Result<(Order, [OwnedFd; 2])> {
    let (mut len, mut room) = ([0; 8], [MaybeUninit::uninit(); PIPES_BYTES]);
    let mut control = RecvAncillaryBuffer::new(&mut room);
    recvmsg(stream, &mut [IoSliceMut::new(&mut len)], &mut control, RecvFlags::CMSG_CLOEXEC)?;
    let Some(RecvAncillaryMessage::ScmRights(mut pipes)) = control.drain().next() else {
        bail!("its attempt has ended");
    };
    let pipes: [OwnedFd; 2] = pipes.next().zip(pipes.next()).context("no pipes came")?.into();
    let mut order = vec![0; u64::from_ne_bytes(len) as usize];
    stream.read_exact(&mut order)?;
    Ok((codec::decode(&order)?, pipes))
}

fn connect(world: &str) -> Result<UnixStream> {
    // `mpiexec` comes first, since its daemons are tasks of `srun`.
    let mut names = MPI_RANK_VARIABLES.into_iter().chain(["SLURM_PROCID"]);
    let rank = names.find_map(|name| std::env::var(name).ok()?.parse().ok());
    let rank =
        rank.context("this MPI launcher does not tell a task its rank; use mpiexec or srun")?;
    let (stem, started) = (stem(world, rank), Instant::now());
    loop {
        if let Some(stream) = sockets::find(&stem) {
            return Ok(stream);
        }
        ensure!(
            started.elapsed() < LISTEN_WITHIN,
            "no `saltpan run` on this machine expects rank {rank}; the MPI launcher must fill its hosts in order"
        );
        std::thread::sleep(5 * super::LOOK_EVERY);
    }
}

/// The task's end. It exits as its rank does.
pub fn run_task(world: &str) -> Result<()> {
    let mut stream = connect(world)?;
    let (order, [out, errors]) = take_over(&stream).context("this rank cannot start")?;
    let (mut signals, watchdog) = (Signals::new(PASSED_ON)?, start_watchdog(None)?);
    let group = Pid::from_child(&watchdog);
    let pass_on = move |number| {
        Signal::from_named_raw(number).inspect(|&it| _ = process::kill_process_group(group, it));
    };
    let mut command = Command::new(order.program);
    command.args(order.args).process_group(group.as_raw_pid());
    for (name, value) in order.variables {
        match value {
            Some(value) => command.env(name, value),
            None => command.env_remove(name),
        };
    }
    let mut rank = command.stdin(Stdio::null()).stdout(out).stderr(errors).spawn()?;
    drop(command);
    let is_ended = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(libc::SIGTERM, is_ended.clone())?;
    std::thread::spawn(move || signals.forever().for_each(pass_on));
    let sent = io::BufReader::new(stream.try_clone()?).bytes().map_while(Result::ok).map(i32::from);
    std::thread::spawn(move || sent.chain([libc::SIGKILL]).for_each(pass_on));
    let exit = rank.wait()?;
    // A rank that the MPI launcher has ended is not to blame.
    if exit.success() || !is_ended.load(SeqCst) {
        let _ = stream.write_all(&exit.into_raw().to_ne_bytes());
    }
    // The watchdog then kills what the rank has left running.
    std::process::exit(exit.code().or(exit.signal().map(|it| 128 + it)).unwrap_or(1))
}
