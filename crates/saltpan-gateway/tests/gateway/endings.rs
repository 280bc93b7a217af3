//! A program can neither make the end of its connection hold up the node, nor leave anything behind.

use std::io::{IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sockopt};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use saltpan_proto::local::{Call, PROTOCOL, ToNode};

use crate::pool::{MIB, Pool, wait_until};
use crate::program::{Program, frame};

/// How many connections the smallest node's share has room for.
const MOST_OF_USER: usize = 144;
/// Twice the node's threads.
const ATTACKS: usize = 8;

fn start() -> Pool {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })
        .expect("the kernel allows it");
    Pool::start(1)
}

fn hello() -> Vec<u8> {
    frame(&ToNode::Call { id: 0, call: Call::Hello { protocol: PROTOCOL } })
}

/// Says hello and no more. Returns once the node has hung up, with what it sent still unread.
fn leave_unread(pool: &Pool) -> UnixStream {
    use rustix::event::{PollFd, PollFlags, poll};
    let mut socket = UnixStream::connect(pool.socket(0)).expect("the kernel allows it");
    let _ = socket.write_all(&hello());
    socket.shutdown(Shutdown::Write).expect("the kernel allows it");
    poll(&mut [PollFd::new(&socket, PollFlags::RDHUP)], None).expect("the kernel allows it");
    socket
}

fn is_welcome(mut socket: &UnixStream) -> Option<bool> {
    let mut bytes = [0; 1000];
    let len = socket.read(&mut bytes).ok().filter(|&len| len > 0)?;
    Some(!String::from_utf8_lossy(&bytes[..len]).contains("user"))
}

/// Sends a socket whose last close waits 30 s. Returns its peer, which must be kept.
fn send_lingering(socket: &UnixStream, flags: SendFlags) -> TcpStream {
    let listener = TcpListener::bind("127.0.0.1:0").expect("the kernel allows it");
    sockopt::set_socket_recv_buffer_size(&listener, 2048).expect("the kernel allows it");
    let mut tcp = TcpStream::connect(listener.local_addr().expect("the kernel allows it"))
        .expect("the kernel allows it");
    sockopt::set_socket_send_buffer_size(&tcp, 64 << 10).expect("the kernel allows it");
    tcp.set_nonblocking(true).expect("the kernel allows it");
    while tcp.write(&[0; 4096]).is_ok() {}
    sockopt::set_socket_linger(&tcp, Some(Duration::from_secs(30))).expect("the kernel allows it");
    let (descriptors, mut space) = ([tcp.as_fd()], [MaybeUninit::uninit(); 64]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    // An old kernel has no out-of-band data here.
    if rustix::net::sendmsg(socket, &[IoSlice::new(&[2])], &mut control, flags).is_err() {
        sockopt::set_socket_linger(&tcp, None).expect("the kernel allows it");
    }
    listener.accept().expect("the kernel allows it").0
}

fn longest_call(program: &mut Program, during: Duration) -> Duration {
    let (started, mut longest) = (Instant::now(), Duration::ZERO);
    while started.elapsed() < during {
        let sent = Instant::now();
        program.call(Call::Account).expect("an answer");
        longest = longest.max(sent.elapsed());
    }
    longest
}

#[test]
fn descriptors_that_are_slow_to_close_hold_up_nobody() {
    let pool = start();
    let mut victim = pool.connect(0);
    // All connect first: the attacks fill their user's share, and the node then rightly turns it away.
    let connect_all = |flags| (flags, Vec::from_iter((0..ATTACKS).map(|_| pool.connect(0))));
    for (flags, programs) in [SendFlags::empty(), SendFlags::OOB].map(connect_all) {
        let attack = |mut program: Program| {
            // The node stops reading from a program that does not read, so its close is the last.
            let call = frame(&ToNode::Call { id: 1, call: Call::Account });
            program.socket.write_all(&call.repeat(4000)).unwrap();
            (send_lingering(&program.socket, flags), program)
        };
        let (_peers, programs): (Vec<_>, Vec<_>) = programs.into_iter().map(attack).unzip();
        std::thread::scope(|scope| {
            // Half of them have the descriptor read, and the others leave it in the socket.
            for mut program in programs.into_iter().step_by(2) {
                program.socket.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
                scope.spawn(move || program.socket.read_to_end(&mut Vec::new()));
            }
            let longest = longest_call(&mut victim, Duration::from_secs(3));
            assert!(longest < Duration::from_secs(10), "{longest:?}");
        });
    }
}

/// Runs the calling test again in a process of its own, unless this is that process.
fn has_passed_apart() -> bool {
    const APART: &str = "SALTPAN_TEST_APART";
    if std::env::var_os(APART).is_some() {
        return false;
    }
    let mut test = Command::new(std::env::current_exe().expect("it is running"));
    test.args(["--exact", std::thread::current().name().expect("tests have names")]);
    let output = test.env(APART, "1").output().expect("it starts");
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && printed.contains(" 1 passed;"), "{printed}");
    true
}

#[test]
fn a_workspace_that_is_slow_to_free_holds_up_nobody() {
    // Its starved threads hold the lock on the process's mappings, which would stall other tests' nodes.
    if has_passed_apart() {
        return;
    }
    let pool = start();
    let mut victim = pool.connect(0);
    let programs: Vec<_> = (0..ATTACKS).map(|_| pool.connect(0)).collect();
    let (zeros, done) = (vec![0; 16 * MIB as usize], AtomicBool::new(false));
    std::thread::scope(|scope| {
        // Each write holds the lock that freeing takes.
        for program in programs.iter().flat_map(|program| [program; 200]) {
            scope.spawn(|| {
                let mut one_core = rustix::thread::CpuSet::new();
                one_core.set(0);
                let _ = rustix::thread::sched_setaffinity(None, &one_core);
                std::thread::sleep(Duration::from_secs(1));
                while !done.load(Relaxed) {
                    program.workspace.write_at(&zeros, 0).unwrap();
                }
            });
        }
        std::thread::sleep(Duration::from_secs(2));
        programs.iter().for_each(|program| program.socket.shutdown(Shutdown::Both).unwrap());
        let longest = longest_call(&mut victim, Duration::from_secs(1));
        done.store(true, Relaxed);
        let draining = Instant::now();
        programs.iter().for_each(|program| _ = program.workspace.write_at(&[0], 0));
        // Measured against the queue itself, which is as slow as the machine is.
        assert!(longest < draining.elapsed() / 4, "{longest:?} of {:?}", draining.elapsed());
    });
}

#[test]
fn what_a_program_leaves_unread_stays_charged_and_refusals_are_bounded_too() {
    let pool = start();
    let kept: Vec<_> = (0..600).map(|_| leave_unread(&pool)).collect();
    let answers: Vec<_> = kept.iter().filter_map(is_welcome).collect();
    assert_eq!(answers.iter().filter(|&&is_welcome| is_welcome).count(), MOST_OF_USER);
    assert_eq!(answers.len(), MOST_OF_USER + 256);
    // They have been read now, though not closed.
    wait_until("the share to be free", || is_welcome(&leave_unread(&pool)) == Some(true));
}

#[test]
fn a_connection_that_holds_its_own_end_ends_when_its_program_has_gone() {
    let pool = start();
    let mut socket = UnixStream::connect(pool.socket(0)).unwrap();
    socket.write_all(&hello()).unwrap();
    rustix::net::recv(&socket, &mut [0], rustix::net::RecvFlags::PEEK).unwrap();
    let (mut witness, sent) = UnixStream::pair().unwrap();
    let (descriptors, mut space) = ([socket.as_fd(), sent.as_fd()], [MaybeUninit::uninit(); 64]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    rustix::net::sendmsg(&socket, &[IoSlice::new(&[2])], &mut control, SendFlags::empty()).unwrap();
    drop((socket, sent));
    witness.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    assert_eq!(witness.read(&mut [0]).unwrap(), 0);
}

/// These need root.
mod users {
    use super::*;

    /// This node's socket takes descriptors, as every one does before Linux 6.16.
    #[test]
    fn a_pipe_that_never_closes_keeps_nobody_from_connecting() {
        let pool = start();
        let connect = || UnixStream::connect(pool.socket(0)).unwrap();
        // Dropping the first of these lets the pipes close.
        let (_release, silent) = UnixStream::pair().unwrap();
        // The calls that stall the node fill the share, so all connect first.
        let programs = Vec::from_iter((0..MOST_OF_USER / 2).map(|_| pool.connect(0)));
        let stuck = programs.into_iter().filter_map(|program| send_stuck_pipe(program, &silent));
        assert_eq!(Vec::from_iter(stuck.take(ATTACKS)).len(), ATTACKS);
        for _ in 0..20 {
            drop(Vec::from_iter((0..700).map(|_| connect())));
            let mut victim = None;
            crate::users::as_second_user(2000, || victim = Some(connect()));
            let mut victim = victim.unwrap();
            victim.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
            victim.write_all(&hello()).unwrap();
            assert!(is_welcome(&victim) == Some(true), "another user gets no welcome");
        }
    }

    #[test]
    fn a_user_whose_sockets_do_not_close_may_not_connect_until_they_have() {
        let pool = start();
        let connect = || UnixStream::connect(pool.socket(0));
        let (release, silent) = UnixStream::pair().unwrap();
        let mut programs = Vec::new();
        let connect_all = || programs.extend((0..MOST_OF_USER / 2).map(|_| pool.connect(0)));
        crate::users::as_second_user(2000, connect_all);
        let stuck = programs.into_iter().filter_map(|program| send_stuck_pipe(program, &silent));
        assert_eq!(Vec::from_iter(stuck.take(ATTACKS)).len(), ATTACKS);
        crate::users::as_second_user(2000, || {
            // Each of these waits for a thread that the pipes hold.
            let send_descriptor = |socket: UnixStream| {
                let (descriptors, mut space) = ([silent.as_fd()], [MaybeUninit::uninit(); 64]);
                let mut control = SendAncillaryBuffer::new(&mut space);
                control.push(SendAncillaryMessage::ScmRights(&descriptors));
                let parts = [IoSlice::new(&[2])];
                let _ = rustix::net::sendmsg(socket, &parts, &mut control, SendFlags::NOSIGNAL);
            };
            wait_until("a refusal", || connect().map(send_descriptor).is_err());
        });
        pool.connect(0).call(Call::Account).unwrap();
        drop(release);
        crate::users::as_second_user(2000, || wait_until("a connection", || connect().is_ok()));
    }
}

/// Sends the last reader of a pipe. Closing that waits for the pipe's lock, which is held by a splice
/// until a byte comes from `silent`. `None` if the node closed it before the splice began, as it does
/// if it is still reading: its peek sees a descriptor however many bytes lie before that.
fn send_stuck_pipe(mut program: Program, silent: &UnixStream) -> Option<Program> {
    let ((reader, writer), silent) = (
        std::io::pipe().expect("the kernel allows it"),
        silent.try_clone().expect("the kernel allows it"),
    );
    // The node stops reading from a program that does not read, so its close is the last.
    let call = frame(&ToNode::Call { id: 1, call: Call::Account });
    program.socket.write_all(&call.repeat(12_000)).expect("the kernel allows it");
    std::thread::sleep(Duration::from_millis(100));
    let (descriptors, mut space) = ([reader.as_fd()], [MaybeUninit::uninit(); 64]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    rustix::net::sendmsg(&program.socket, &[IoSlice::new(&[2])], &mut control, SendFlags::empty())
        .expect("the kernel allows it");
    drop(reader);
    let (started, thread) = std::sync::mpsc::channel();
    let splicer = std::thread::spawn(move || {
        let (_, none) = (started.send(rustix::thread::gettid().as_raw_pid()), std::ptr::null_mut());
        // SAFETY: both descriptors are open, and there are no offsets.
        unsafe { libc::splice(silent.as_raw_fd(), none, writer.as_raw_fd(), none, 1, 0) }
    });
    let task = format!("/proc/self/task/{}", thread.recv().expect("it has started"));
    let read = |file| std::fs::read_to_string(format!("{task}/{file}")).unwrap_or_default();
    // Of its waits, only that for `silent` can be interrupted.
    let has_lock = || {
        read("syscall").starts_with(&format!("{} ", libc::SYS_splice))
            && read("stat").contains(") S ")
    };
    wait_until("the splice", || splicer.is_finished() || has_lock());
    (!splicer.is_finished()).then_some(program)
}

#[test]
fn a_program_that_the_node_cannot_write_to_keeps_its_slots_until_it_hangs_up() {
    let pool = start();
    let mut program = pool.connect(0);
    program.workspace.write_all_at(&[7; 4096], 0).unwrap();
    program.socket.shutdown(Shutdown::Read).unwrap();
    program.send(Call::Account);
    std::thread::sleep(Duration::from_millis(500));
    let mut kept = [0; 4096];
    program.workspace.read_exact_at(&mut kept, 0).unwrap();
    assert!(kept == [7; 4096], "a view that maps this slot would read zeros");

    drop(program.socket);
    let is_freed = || program.workspace.read_exact_at(&mut kept, 0).is_err() || kept[0] == 0;
    wait_until("the workspace to be freed", is_freed);
}
