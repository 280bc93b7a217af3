//! A node that keeps its lease, but cannot reach the holders of the bytes.

use std::time::{Duration, Instant};

use saltpan_proto::local::{Call, Reply};
use saltpan_proto::{Error, ErrorKind, Index, Intent};

use crate::pool::Pool;
use crate::program::pattern;
use crate::wires::Meddling;

#[test]
fn a_writer_that_cannot_read_gives_up_its_locks_and_still_gets_the_right_bytes() {
    for behind_a_reader in [false, true] {
        let pool = Pool::start(5);
        pool.meddle(Meddling { cut_off: Some("node-0"), ..Meddling::default() });
        let mut other = pool.connect(1);
        let array = other.filled("a", 1);
        let mut stuck = pool.connect(0);
        let read = stuck.read(array, 1);
        let range = stuck.begin(array, Intent::Update(Index::default())).unwrap();
        if behind_a_reader {
            stuck.send(Call::Pin { range: read, block: 0, ahead: false });
            std::thread::sleep(Duration::from_millis(100));
        }
        let pin = stuck.send(Call::Pin { range, block: 0, ahead: false });

        let started = Instant::now();
        other.write(array, 1, 2);
        assert!(started.elapsed() < Duration::from_secs(10));

        pool.meddle(Meddling::default());
        let Ok(Reply::Pinned { slot }) = stuck.answer(pin) else { panic!("the read failed") };
        assert!(stuck.slot(slot) == pattern(1, 0));
        assert!(matches!(
            stuck.commit(range),
            Err(Error { kind: ErrorKind::Refused, reason: None, .. })
        ));
    }
}

#[test]
fn a_write_is_refused_only_after_its_own_wait_for_the_links_to_return() {
    let pool = Pool::start(5);
    let mut program = pool.connect(0);
    let array = program.create("a", 1, 0o644);
    let mut write = || {
        let range = program.begin(array, Intent::Write(Index::default())).unwrap();
        program.send_store(range, 1, 0, 0);
        program.commit(range)
    };
    pool.meddle(Meddling { cut_off: Some("node-0"), ..Meddling::default() });
    assert!(matches!(write(), Err(Error { kind: ErrorKind::Refused, reason: None, .. })));
    std::thread::scope(|scope| {
        let next = scope.spawn(write);
        std::thread::sleep(Duration::from_millis(300));
        pool.meddle(Meddling::default());
        next.join().unwrap().unwrap();
    });
}
