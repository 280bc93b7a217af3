//! An entry that format 3 logged must do now what it did then.
//!
//! `format_3.cases` was recorded from that release. Each case turns on a rule that has changed since.

use saltpan_directory::Directory;
use saltpan_proto::directory::Command;
use saltpan_proto::{Version, codec, format_3};
use serde::Deserialize;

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
