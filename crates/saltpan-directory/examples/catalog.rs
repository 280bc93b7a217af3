//! Times what the leader's thread does with a large catalog.
//!
//!     cargo run --release -p saltpan-directory --example catalog [-- ARRAYS]

use std::time::{Duration, Instant};

use saltpan_directory::{Directory, Scheduler};
use saltpan_proto::directory::*;
use saltpan_proto::*;

const NODE: NodeId = NodeId(0);
const INCARNATION: Incarnation = Incarnation(1);

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{what:<50} {:>10.3} ms", start.elapsed().as_secs_f64() * 1e3);
    result
}

/// Runs `entry` until it says that no other is needed.
fn timed_entries(what: &str, mut entry: impl FnMut() -> bool) {
    let (mut times, mut has_more) = (Vec::new(), true);
    while has_more {
        let start = Instant::now();
        has_more = entry();
        times.push(start.elapsed());
    }
    times.sort();
    let (total, count) = (times.iter().sum::<Duration>(), times.len());
    let (median, longest) = (times[count / 2], times[count - 1]);
    println!("{what}: {total:.2?} in {count} entries; median {median:.1?}, longest {longest:.1?}");
}

fn apply(directory: &mut Directory, command: Command) -> Applied {
    let version = Version(directory.version().0 + 1);
    directory.apply(version, command).0.expect("the command is valid")
}

fn command(directory: &Directory, change: CatalogChange) -> Command {
    let sequence = directory.version().0;
    let txn = TxnId { node: NODE, incarnation: INCARNATION, sequence };
    let user = User { uid: 0, gids: vec![0], operator: true, job: None };
    // Real ids are random.
    let fresh_id = ArrayId(sequence.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 2);
    Command::Catalog { txn, user, change, fresh_id }
}

fn create(directory: &mut Directory, nth: u64) {
    let name = format!("cmip/m{}/ds{}/v{}", nth / 10_000, nth / 10, nth % 10);
    let attrs = format!("{{\"history\":\"{}\"}}", "some CF text of usual length".repeat(10));
    let spec = ArraySpec { attrs, ..ArraySpec::of_bytes(&name, &[100, 180, 1440]) };
    apply(directory, command(directory, CatalogChange::Create { spec, mode: 0o644 }));
}

fn checkpoint(directory: &mut Directory, next: u64) {
    let frozen = timed("freeze for a checkpoint", || directory.freeze());
    timed("the next 1,000 new arrays", || (next..next + 1000).for_each(|it| create(directory, it)));
    timed("encode it (on another thread)", move || schema::encode(&frozen).len());
    timed("status", || directory.query(&Query::Status)).expect("it always answers");
    let mut scheduler = Scheduler::new(Duration::ZERO, directory);
    timed("a poll of the scheduler", || scheduler.poll(Duration::from_millis(50), directory));
}

fn main() {
    let arrays = std::env::args().nth(1).map_or(400_000, |it| it.parse().expect("a number"));
    let directory = &mut Directory::default();
    let join = Command::Join {
        node: NODE,
        after: Incarnation(0),
        instance: 1,
        address: "node:1".into(),
        domain: "0".into(),
        capacity_bytes: 1 << 40,
        directory_bytes: 1 << 40,
        programs_only: false,
        release: saltpan_proto::release::Release::own().clone(),
    };
    apply(directory, join);
    apply(directory, Command::Ready { node: NODE, incarnation: INCARNATION });
    timed(&format!("make {arrays} arrays"), || (0..arrays).for_each(|it| create(directory, it)));
    checkpoint(directory, arrays);
    let snapshot = CatalogChange::CreateSnapshot { name: "all".into(), prefix: "cmip".into() };
    let snapshot = command(directory, snapshot);
    timed_entries("a named snapshot", || apply(directory, snapshot.clone()) != Applied::Done);
    checkpoint(directory, arrays + 1000);
    let delete = CatalogChange::DeleteSnapshot { name: "all".into(), unchanged_since: None };
    let mut next = command(directory, delete);
    timed_entries("its deletion", || {
        let before_bytes = directory.footprint_bytes();
        apply(
            directory,
            std::mem::replace(&mut next, Command::Maintenance(Maintenance::FreeDeleted)),
        );
        directory.footprint_bytes() < before_bytes
    });
}
