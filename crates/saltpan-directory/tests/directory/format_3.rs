//! An entry that format 3 logged must do now what it did then.
//!
//! `format_3.cases` was recorded from that release. Each case turns on a rule that has changed since.

use saltpan_directory::Directory;
use saltpan_proto::directory::{Applied, Command, LockOwner, LockRequest};
use saltpan_proto::{Axis, Declared, Index, Intent, Version, codec, format_3};
use serde::Deserialize;

use crate::pool::{Pool, spec, user};
use crate::tiles::write_tile;

#[derive(Deserialize)]
struct Case {
    before: Vec<u8>,
    version: Version,
    command: Vec<u8>,
    allowance: u64,
    after: Vec<u8>,
    _answer: Vec<u8>,
}

#[test]
fn an_entry_of_format_3_comes_out_as_it_did_and_would_not_by_later_rules() {
    let cases: Vec<Case> = codec::decode(include_bytes!("format_3.cases")).unwrap();
    for case in cases {
        let command: Command = format_3::within(|| codec::decode(&case.command)).unwrap();
        let after = codec::encode(&Directory::decode_format_3(&case.after).unwrap());
        let [then, later] =
            [Directory::replay_format_3, Directory::replay_format_4].map(|replay| {
                let mut directory = Directory::decode_format_3(&case.before).unwrap();
                let _ = replay(&mut directory, case.version, command.clone(), case.allowance);
                directory.upgrade();
                codec::encode(&directory)
            });
        assert!(then == after && later != after, "{command:?}");
    }
}

/// If it got the locks now, the commit of whoever had them then would be refused.
#[test]
fn an_update_that_format_3_made_wait_for_long_tiles_to_be_compacted_gets_no_locks() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[66, 4 << 20]));
    for (row, column) in (0..33).flat_map(|row| (0..32).map(move |column| (2 * row, 2 * column))) {
        let index = Index(vec![Axis::range(row, row + 2), Axis::range(column, column + 1)]);
        write_tile(&mut pool, array, &index, 0..2, false);
    }
    let mut join = pool.join_command(3);
    let Command::Join { directory_bytes, .. } = &mut join else { panic!() };
    *directory_bytes = 2 * pool.directory.footprint_bytes();
    pool.must(join);

    let lock = Command::Lock(LockRequest {
        txn: pool.txn(0),
        user: user(1),
        owner: LockOwner { pid: 7, thread: 1 },
        ranges: vec![Declared { array, intent: Intent::Update(Index(vec![Axis::At(0)])) }],
        batch: None,
        may_wait: true,
    });
    let version = Version(pool.version().0 + 1);
    let [then, later] = [Directory::replay_format_3, Directory::replay_format_4]
        .map(|replay| replay(&mut pool.directory.clone(), version, lock.clone(), u64::MAX).0);
    assert_eq!((then, later), (Ok(Applied::Crowded), Ok(Applied::Granted(version))));
}
