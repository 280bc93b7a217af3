//! A field that today's types lack would be dropped in silence.

use std::collections::BTreeSet;
use std::process::Command;

use bytes::Bytes;
use rmpv::Value;
use saltpan_format9::{LOG_FILES, WATERMARK_FILES};

use crate::document::encode;
use crate::{Checkpoint, from_9};

fn file_of(archive: &str, name: &str) -> Bytes {
    let archive = format!("{}/../../tests/formats/{archive}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let args = ["xOf", &archive, &format!("node-0/directory/{name}")];
    Command::new("tar").args(args).output().unwrap().stdout.into()
}

/// Adds the path of each field in a document.
fn note_paths(value: &Value, path: &str, paths: &mut BTreeSet<String>) {
    for item in value.as_array().into_iter().flatten() {
        note_paths(item, path, paths);
    }
    for (key, item) in value.as_map().into_iter().flatten() {
        let path = format!("{path}.{}", key.as_str().unwrap_or("*"));
        note_paths(item, &path, paths);
        paths.insert(path);
    }
}

fn paths_of(mut document: &[u8]) -> BTreeSet<String> {
    let mut paths = BTreeSet::new();
    note_paths(&rmpv::decode::read_value(&mut document).unwrap(), "", &mut paths);
    paths
}

#[test]
fn every_field_of_formats_8_and_9_is_kept_or_dealt_with() {
    for archive in ["bfc7fe74-killed", "668aae01-killed"] {
        let [log, marks] = [LOG_FILES, WATERMARK_FILES].map(|it| it.map(|it| file_of(archive, it)));
        let pool = u64::from_le_bytes(log[0][8..16].try_into().unwrap());
        let checkpoint = saltpan_format9::checkpoint(pool, 0, &log, &marks).unwrap();
        let checkpoint: Checkpoint = rmp_serde::from_slice(&checkpoint).unwrap();
        let old = &checkpoint.log().unwrap().end().directory;
        let given = paths_of(&from_9::with_new_fields(old).unwrap());
        let kept = paths_of(&encode(&from_9::convert(old).unwrap()).unwrap());
        assert!(given.contains(".arrays.by_id.*.spec.name"));
        assert_eq!(Vec::from_iter(given.difference(&kept)), [""; 0], "{archive}");
    }
}
