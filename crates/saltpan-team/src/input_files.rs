//! The files that a program in C or Fortran reads outside its steps are inputs. Python's binding has
//! more to go by than the log of files, and notes its own.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use saltpan_proto::preload::FileUse;
use twox_hash::XxHash3_128;

use crate::file_log::{FileEvent, MISSING, signature};
use crate::open_files::descriptors;
use crate::outputs::take_file_events;
use crate::{guard, inputs};

/// For all that is read before one loop. The larger files are compared by size and time.
const MAX_HASHED_BYTES: u64 = 64 << 20;
const PIECE_BYTES: u64 = 256 << 10;

/// The program is about to enter a loop.
pub fn note_input_files() {
    let own = std::process::id();
    let (mut read, mut made) = (BTreeMap::new(), BTreeSet::new());
    for FileEvent { kind, path, before, is_repeatable, pid, .. } in take_file_events() {
        match kind {
            FileUse::Read if is_repeatable => {}
            _ if is_repeatable => guard::note_own_input(&words(&path)),
            FileUse::Read => _ = read.entry(path).or_insert(before),
            // Unless it is told otherwise, Fortran opens a file to read and write.
            FileUse::Write if pid == own => _ = read.entry(path).or_insert(before),
            _ => _ = made.insert(path),
        }
    }
    if read.is_empty() {
        return;
    }
    let streams = BTreeSet::from_iter(descriptors(own).map(|it| it.path));
    read.retain(|path, before| {
        let is_output =
            made.contains(path) || path.canonicalize().is_ok_and(|it| streams.contains(&it));
        !is_output && *before != MISSING && *before == signature(path)
    });
    let mut room_bytes = MAX_HASHED_BYTES;
    for (found, path) in BTreeSet::from_iter(read.into_iter().map(|(path, it)| (it, path))) {
        let hashed = (found.0 <= room_bytes).then(|| contents(&path).ok()).flatten();
        room_bytes = room_bytes.saturating_sub(found.0);
        guard::note_input(&words(&path), hashed.unwrap_or_else(|| inputs::digest(&found)));
    }
}

/// The program has left a loop. What its steps have read is no input.
pub fn forget_input_files() {
    take_file_events();
}

fn words(path: &Path) -> String {
    format!("the file {path:?}")
}

fn contents(path: &Path) -> io::Result<u64> {
    let (file, mut piece, mut digest) = (File::open(path)?, Vec::new(), 0);
    while (&file).take(PIECE_BYTES).read_to_end(&mut piece)? > 0 {
        digest = XxHash3_128::oneshot_with_seed(digest, &piece) as u64;
        piece.clear();
    }
    Ok(digest)
}
