//! The inodes that the kernel knows. Each version of a file has its own, and no number is reused.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use fuser::{FileAttr, FileType, INodeNo};
use rustix::process::{getegid, geteuid};
use saltpan_client::BLOCK_BYTES;

use super::dates::Dates;
use super::file::{File, Identity};
use super::lingering::Lingering;
use super::names::{Form, Place};

/// A folder has no identity or date here, and nor has a file that cannot be read. An identity may return
/// with a later date, as when an attribute gets its old value back.
type Key = (Place, Option<(Arc<Identity>, SystemTime)>);

#[derive(Clone)]
pub(super) struct Inode {
    pub(super) place: Place,
    identity: Option<(Arc<Identity>, SystemTime)>,
    pub(super) attributes: FileAttr,
    /// All who have it open share this, and so one pin.
    pub(super) file: Weak<File>,
    lookups: u64,
}

pub(super) struct Inodes {
    numbers: HashMap<Key, u64>,
    known: HashMap<u64, Inode>,
    last_number: u64,
    dates: Dates,
    pub(super) lingering: Lingering,
}

impl Inodes {
    pub(super) fn new() -> Self {
        let (numbers, known, dates, lingering) = Default::default();
        let mut inodes =
            Self { numbers, known, last_number: INodeNo::ROOT.0 - 1, dates, lingering };
        inodes.look_up(Place::top(None), None, 0);
        inodes
    }

    pub(super) fn get(&self, number: INodeNo) -> Option<Inode> {
        self.known.get(&number.0).cloned()
    }

    pub(super) fn look_up(&mut self, place: Place, file: Option<File>, thread: u32) -> FileAttr {
        let identity =
            file.as_ref().map(|it| (Arc::clone(&it.identity), self.dates.of(&place, it)));
        let number = *self.numbers.entry((place.clone(), identity.clone())).or_insert_with(|| {
            self.last_number += 1;
            self.last_number
        });
        let inode = self.known.entry(number).or_insert_with(|| {
            let date = identity.as_ref().map_or_else(SystemTime::now, |&(_, date)| date);
            let attributes = attributes(INodeNo(number), place.form, file.as_ref(), date);
            Inode { place, identity, attributes, file: Weak::new(), lookups: 0 }
        });
        inode.lookups += 1;
        file.into_iter().for_each(|file| self.lingering.keep(thread, inode.share(file)));
        inode.attributes
    }

    /// Gives an inode whose version was let go a `file` that was opened since, if that has its bytes.
    pub(super) fn reopen(&mut self, number: INodeNo, file: File) -> Option<Arc<File>> {
        let inode = self.known.get_mut(&number.0)?;
        (inode.identity.as_ref()?.0 == file.identity).then(|| inode.share(file))
    }

    pub(super) fn forget(&mut self, number: INodeNo, lookups: u64) {
        let Some(inode) = self.known.get_mut(&number.0) else { return };
        inode.lookups = inode.lookups.saturating_sub(lookups);
        if inode.lookups == 0
            && let Some(Inode { place, identity, .. }) = self.known.remove(&number.0)
        {
            self.numbers.remove(&(place, identity));
        }
    }
}

impl Inode {
    /// Its one file, given another with its identity.
    fn share(&mut self, file: File) -> Arc<File> {
        if let Some(shared) = self.file.upgrade() {
            shared.renew(file);
            return shared;
        }
        let shared = Arc::new(file);
        self.file = Arc::downgrade(&shared);
        shared
    }
}

fn attributes(ino: INodeNo, form: Form, file: Option<&File>, time: SystemTime) -> FileAttr {
    let (kind, perm) = match (form, file) {
        (Form::Folder, _) => (FileType::Directory, 0o500),
        (_, Some(_)) => (FileType::RegularFile, 0o400),
        (_, None) => (FileType::RegularFile, 0),
    };
    let size = file.map_or(0, File::len);
    FileAttr {
        ino,
        size,
        blocks: size.div_ceil(512),
        atime: time,
        mtime: time,
        ctime: time,
        crtime: time,
        kind,
        perm,
        nlink: 1,
        uid: geteuid().as_raw(),
        gid: getegid().as_raw(),
        rdev: 0,
        blksize: BLOCK_BYTES as u32 / 16,
        flags: 0,
    }
}
