//! Lost bytes, lost nodes, stray stores and forks: always loud, never zeros.

use std::os::fd::BorrowedFd;
use std::os::unix::process::ExitStatusExt;

use rustix::net::SocketAddrUnix;

use crate::node::{Node, original};
use crate::*;

/// Runs a scenario that must get as far as printing "here", and then die of a signal.
fn check_dies(signal: i32, complaint: &str, scenario: impl FnOnce()) {
    let bare = || {
        // Rust's own handlers look for stack overflows, and C programs have none.
        for signal in [libc::SIGSEGV, libc::SIGBUS] {
            // SAFETY: the default action is always valid.
            unsafe { libc::signal(signal, libc::SIG_DFL) };
        }
        scenario();
    };
    for ended in run_apart(bare) {
        let said = String::from_utf8_lossy(&ended.stderr);
        assert_eq!(ended.status.signal(), Some(signal), "{}: {said}", ended.status);
        assert!(said.starts_with("here") && said.contains(complaint), "{said}");
    }
}

#[test]
fn lost_bytes_kill_only_a_program_that_touches_them() {
    check_dies(libc::SIGBUS, "bytes 20971520..22020096 of array \"field\"", || {
        let (node, pool) = Node::start(32);
        node.state().lost = 20 * MIB + 5..20 * MIB + 9;
        let txn = begin(&pool, Intent::Read, 0..50 * MIB);
        let view = txn.view(0).unwrap();
        for word in (0..50).filter(|&block| block != 20).map(|block| block * WORDS_PER_MIB) {
            assert_eq!(load(&view, word), original(word));
        }
        assert!(matches!(view.pin(0..30 * MIB), Err(Error { kind: ErrorKind::RangeLost(_), .. })));
        let copied = txn.read_into(0, 20 * MIB, &mut [0; 16]);
        assert!(matches!(copied, Err(Error { kind: ErrorKind::RangeLost(_), .. })));
        eprintln!("here");
        load(&view, 20 * WORDS_PER_MIB);
    });
}

#[test]
fn lost_bytes_that_a_strip_would_have_fetched_ahead_harm_nobody() {
    check_dies(libc::SIGBUS, "bytes 838860800..839909376 of array \"field\"", || {
        let (node, pool) = Node::start(32);
        node.state().lost = 800 * MIB..801 * MIB;
        let view = begin(&pool, Intent::Read, 0..4000 * MIB).view(0).unwrap();
        let rows = (0..1000).filter(|&row| row != 200);
        for word in rows.map(|row| row * 4 * WORDS_PER_MIB + 9000) {
            assert_eq!(load(&view, word), original(word));
        }
        eprintln!("here");
        load(&view, 800 * WORDS_PER_MIB + 9000);
    });
}

#[test]
fn hazard_8_a_dead_node_never_shows_zeros() {
    check_dies(libc::SIGBUS, "is gone", || {
        let (node, pool) = Node::start(32);
        let txn = begin(&pool, Intent::Read, 0..100 * MIB);
        let view = txn.view(0).unwrap();
        assert_eq!(load(&view, 0), original(0));
        node.restart();
        eprintln!("here");
        (0..100 * WORDS_PER_MIB).for_each(|word| assert_eq!(load(&view, word), original(word)));
    });
}

#[test]
fn a_writer_whose_node_fails_reaches_its_end_call() {
    check(|| {
        for restarts in [false, true] {
            let (node, pool) = Node::start(8);
            let txn = begin(&pool, Intent::Write, 0..60 * MIB);
            let view = txn.view(0).unwrap();
            if restarts {
                node.restart()
            } else {
                node.state().full = true
            }
            (0..60 * WORDS_PER_MIB).step_by(512).for_each(|word| store(&view, word, 1));
            match txn.commit() {
                Err(Error { kind: ErrorKind::Unavailable, reason: None, .. }) if restarts => {}
                Err(Error { kind: ErrorKind::NoSpace, reason: None, .. }) if !restarts => {}
                other => panic!("{other:?}"),
            }
            assert_eq!(load(&view, 59 * WORDS_PER_MIB), 1);
            begin(&pool, Intent::Read, 0..8).commit().unwrap();
        }
    });
}

#[test]
fn a_failed_end_call_returns_only_once_its_locks_are_free() {
    check(|| {
        let (node, pool) = Node::start(8);
        node.state().full = true;
        let txn = begin(&pool, Intent::Write, 0..4 * MIB);
        store(&txn.view(0).unwrap(), 0, 1);
        assert!(matches!(txn.commit(), Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })));
        assert_eq!(node.state().given_up, 1);
    });
}

#[test]
fn writes_that_could_not_be_kept_are_not_read_back_as_zeros() {
    check_dies(libc::SIGBUS, "of a temporary: no space", || {
        let (node, pool) = Node::start(8);
        node.state().full = true;
        let view = pool.spill(60 * MIB).unwrap();
        // SAFETY: this only keeps the process from opening a file for them.
        unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: 0, rlim_max: 0 }) };
        (0..60 * WORDS_PER_MIB).step_by(512).for_each(|word| store(&view, word, 1));
        eprintln!("here");
        (0..60).for_each(|block| assert_eq!(load(&view, block * WORDS_PER_MIB), 1));
    });
}

#[test]
fn a_temporary_that_the_node_would_not_take_can_be_read_back() {
    check(|| {
        let (node, pool) = Node::start(8);
        let view = pool.spill(24 * MIB).unwrap();
        let words = || (0..24 * WORDS_PER_MIB).step_by(500);
        // Once the node has room again, the file's older bytes must not hide newer ones.
        for (value, is_full) in [(1, false), (2, true), (3, false)] {
            node.state().full = is_full;
            words().for_each(|word| store(&view, word, value));
            words().for_each(|word| assert_eq!(load(&view, word), value));
        }
    });
}

#[test]
fn writes_that_the_node_would_not_take_can_be_read_back() {
    check(|| {
        let (node, pool) = Node::start(8);
        let txn = begin(&pool, Intent::Update, 24..4000 * MIB);
        let view = txn.view(0).unwrap();
        let scattered = random_numbers(5).take(3000).map(|it| it % (3999 * WORDS_PER_MIB));
        let words: Vec<_> = (0..30 * WORDS_PER_MIB).step_by(500).chain(scattered).collect();
        for value in 1..4 {
            words.iter().for_each(|&word| store(&view, word, value));
            words.iter().for_each(|&word| assert_eq!(load(&view, word), value));
            node.state().full = true;
        }
        assert!(matches!(txn.commit(), Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })));
        for &word in &words {
            assert_eq!(load(&view, word), 3);
            let next = load(&view, word + 1);
            assert!(next == original(word + 4) || words.contains(&(word + 1)));
        }
    });
}

#[test]
fn scattered_writes_that_could_not_be_kept_are_not_read_back_as_old_bytes() {
    check_dies(libc::SIGBUS, "no space", || {
        let (node, pool) = Node::start(8);
        let txn = begin(&pool, Intent::Update, 0..4000 * MIB);
        let view = txn.view(0).unwrap();
        node.state().full = true;
        // SAFETY: this only keeps the process from opening a file for them.
        unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: 0, rlim_max: 0 }) };
        let words = || random_numbers(5).take(200).map(|number| number % (4000 * WORDS_PER_MIB));
        words().for_each(|word| store(&view, word, 2));
        assert!(matches!(txn.commit(), Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })));
        eprintln!("here");
        words().for_each(|word| assert_eq!(load(&view, word), 2));
    });
}

#[test]
fn a_store_to_a_piece_after_the_end_is_loud() {
    check_dies(libc::SIGSEGV, "", || {
        let (_node, pool) = Node::start(16);
        let txn = begin(&pool, Intent::Update, 0..4000 * MIB);
        let view = txn.view(0).unwrap();
        store(&view, 999 * WORDS_PER_MIB, 1);
        txn.commit().unwrap();
        assert_eq!(load(&view, 999 * WORDS_PER_MIB), 1);
        eprintln!("here");
        store(&view, 999 * WORDS_PER_MIB, 2);
    });
}

fn store_after_the_end(bytes: u64, word: u64) {
    check_dies(libc::SIGSEGV, "", || {
        let (_node, pool) = Node::start(16);
        let txn = begin(&pool, Intent::Write, 0..bytes);
        let view = txn.view(0).unwrap();
        store(&view, 0, 1);
        txn.commit().unwrap();
        assert_eq!(load(&view, 0), 1);
        eprintln!("here");
        store(&view, word, 2);
    });
}

#[test]
fn hazard_13_a_store_to_a_tiny_view_after_the_end_is_loud() {
    store_after_the_end(4096, 0);
}

#[test]
fn hazard_13_a_store_to_a_mapped_block_after_the_end_is_loud() {
    store_after_the_end(50 * MIB, 0);
}

#[test]
fn hazard_13_a_store_to_an_absent_block_after_the_end_is_loud() {
    store_after_the_end(50 * MIB, 40 * WORDS_PER_MIB);
}

#[test]
fn a_node_lost_after_the_commit_was_sent_leaves_the_outcome_unknown() {
    let (node, pool) = Node::start(8);
    node.state().dies_at_commit = true;
    let txn = begin(&pool, Intent::Write, 0..8);
    txn.write_from(0, 0, &[1; 8]).unwrap();
    assert_eq!(txn.commit(), Err(Error::outcome_unknown(txn.id())));
}

#[test]
fn a_frozen_node_holds_no_end_call_for_ten_seconds() {
    let end = |bytes: u64| {
        let (node, pool) = Node::start(8);
        let txn = begin(&pool, Intent::Write, 0..bytes);
        store(&txn.view(0).unwrap(), 0, 1);
        node.state().frozen = true;
        let start = Instant::now();
        let ended = txn.commit();
        assert!(start.elapsed() < Duration::from_secs(10));
        ended
    };
    let large = std::thread::spawn(move || end(50 * MIB));
    assert!(matches!(end(8), Err(Error { kind: ErrorKind::OutcomeUnknown(_), .. })));
    assert!(matches!(
        large.join().unwrap(),
        Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })
    ));
}

#[test]
fn a_call_that_waits_can_be_interrupted() {
    check(|| {
        let (node, pool) = Node::start(8);
        node.state().frozen = true;
        set_interrupt_check(|| true);
        let ranges = [declare(Intent::Update, 0..8, Hints::default())];
        assert!(matches!(
            pool.begin(&ranges, BeginOptions::default()),
            Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })
        ));
        node.state().frozen = false;
        // Calls are answered in order, so by this answer the node has seen all of the begin.
        eventually("the node answers", || pool.account().is_ok());
        assert_eq!(node.state().transactions, 0);
    });
}

#[test]
fn a_fault_rides_out_an_outage_although_a_pin_was_interrupted_in_an_earlier_one() {
    check(|| {
        let (node, pool) = Node::start(8);
        node.state().cut_off = true;
        let view = begin(&pool, Intent::Read, 0..60 * MIB).view(0).unwrap();
        set_interrupt_check(|| true);
        assert!(matches!(
            view.pin(40 * MIB..41 * MIB),
            Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })
        ));
        // Longer than a fault waits.
        std::thread::sleep(Duration::from_secs(31));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_secs(1));
                node.state().cut_off = false;
            });
            assert_eq!(load(&view, 20 * WORDS_PER_MIB), original(20 * WORDS_PER_MIB));
        });
    });
}

/// Runs `child` in a forked process, and returns its wait status.
fn fork(child: impl FnOnce()) -> impl FnOnce() -> i32 {
    // SAFETY: the child runs the closure and exits. The allocator is safe across a fork.
    let pid = unsafe { libc::fork() };
    if pid == 0 {
        let failed = std::panic::catch_unwind(std::panic::AssertUnwindSafe(child)).is_err();
        // SAFETY: the child has nothing to clean up.
        unsafe { libc::_exit(failed.into()) }
    }
    move || {
        let mut status = 0;
        // SAFETY: the call writes one integer.
        unsafe { libc::waitpid(pid, &mut status, 0) };
        status
    }
}

#[test]
fn a_child_can_connect_although_it_was_forked_while_threads_started_and_ended() {
    check(|| {
        let (node, _pool) = Node::start(16);
        for _ in 0..8 {
            std::thread::spawn(|| {
                loop {
                    std::thread::spawn(|| ()).join().unwrap();
                }
            });
        }
        for _ in 0..200 {
            let status = fork(|| {
                // SAFETY: it only sets a timer, whose signal fails the test.
                unsafe { libc::alarm(30) };
                node.connect();
            })();
            assert_eq!(status, 0);
        }
    });
}

#[test]
fn hazard_8_a_forked_child_sees_no_zeros_keeps_no_locks_and_can_connect_anew() {
    check(|| {
        let (node, pool) = Node::start(16);
        let txn = begin(&pool, Intent::Update, 0..50 * MIB);
        let view = txn.view(0).unwrap();
        store(&view, 0, 1);
        // This node keeps no snapshots for children, so their views stay fenced off.
        for word in [0, 40 * WORDS_PER_MIB] {
            let status = fork(|| {
                // Were the view's addresses free, this would fill them with zeros.
                let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
                // SAFETY: the address is only a hint, so nothing is replaced.
                unsafe {
                    libc::mmap(view.as_ptr().cast(), view.len(), libc::PROT_READ, flags, -1, 0)
                };
                load(&view, word);
            })();
            assert_eq!(libc::WTERMSIG(status), libc::SIGBUS);
        }
        let anew = fork(|| {
            assert!(
                matches!(txn.commit(), Err(Error { kind: ErrorKind::Unavailable, reason: None, message: why, .. }) if why.contains("fork"))
            );
            assert!(pool.status().is_err() && view.pin(0..8).is_err());
            let own = begin(&node.connect(), Intent::Read, 0..50 * MIB).view(0).unwrap();
            assert_eq!(load(&own, 40 * WORDS_PER_MIB), original(40 * WORDS_PER_MIB));
        });
        assert_eq!(anew(), 0);
        txn.commit().unwrap();
        assert!(words(&node.committed(0..8)).eq([1]));

        // The node runs in this process, so the child has its sockets, but must not have ours.
        let sockets = || {
            let is_a_programs = |number| {
                // SAFETY: the descriptor is only asked for its name, and the node's all have one.
                let name = rustix::net::getsockname(unsafe { BorrowedFd::borrow_raw(number) });
                name.and_then(SocketAddrUnix::try_from).is_ok_and(|name| name.path().is_none())
            };
            (0..1024).filter(|&number| is_a_programs(number)).count()
        };
        eventually("the child has hung up", || node.state().connections == 1);
        let in_parent = sockets();
        assert_eq!(fork(|| assert_eq!(sockets(), in_parent - 1))(), 0);
    });
}

#[test]
fn hazard_13_stores_by_many_threads_to_a_read_only_view_are_loud_at_once() {
    check_dies(libc::SIGSEGV, "", || {
        let (_node, pool) = Node::start(16);
        let view = begin(&pool, Intent::Read, 0..2 * MIB).view(0).unwrap();
        let together = std::sync::Barrier::new(256);
        // SAFETY: it only sets a timer, whose signal fails the test.
        unsafe { libc::alarm(10) };
        eprintln!("here");
        std::thread::scope(|scope| {
            for word in 0..256 {
                let (view, together) = (&view, &together);
                scope.spawn(move || {
                    together.wait();
                    store(view, word, 1);
                });
            }
        });
    });
}
