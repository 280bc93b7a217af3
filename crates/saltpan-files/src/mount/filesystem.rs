//! Answers the kernel's requests.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, LockOwner, OpenFlags,
    ReplyAttr, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, Request,
};
use parking_lot::Mutex;
use saltpan_client::{Error, Pool};

use super::file::File;
use super::inodes::{Inode, Inodes, LINGER};
use super::names::{Form, Names};
use super::read_ahead::ReadAhead;

/// An inode never changes. A name is looked up afresh each time, so that it has every commit so far.
const ATTRIBUTES_LAST: Duration = Duration::from_secs(24 * 3600);
/// A listing does not look at versions, so it has no inodes to give.
const UNKNOWN_INODE: INodeNo = INodeNo(u32::MAX as u64);

#[derive(Clone)]
enum Opened {
    File(Arc<File>),
    Folder(Arc<[(String, Form)]>),
}

pub(super) struct Filesystem {
    names: Names,
    inodes: Arc<Mutex<Inodes>>,
    handles: Mutex<HashMap<u64, Opened>>,
    next_handle: AtomicU64,
    read_ahead: ReadAhead,
}

impl Filesystem {
    pub(super) fn new(pool: Pool) -> Self {
        let inodes = Arc::new(Mutex::new(Inodes::new()));
        let watched = Arc::downgrade(&inodes);
        std::thread::spawn(move || {
            while watched.upgrade().map(|inodes| inodes.lock().end_lingering()).is_some() {
                std::thread::sleep(LINGER / 2);
            }
        });
        Self {
            names: Names::new(pool),
            inodes,
            handles: Mutex::default(),
            next_handle: 1.into(),
            read_ahead: ReadAhead::default(),
        }
    }

    fn inode(&self, number: INodeNo) -> Result<Inode, Errno> {
        self.inodes.lock().get(number).ok_or(Errno::ESTALE)
    }

    fn find(&self, folder: INodeNo, entry: &OsStr) -> Result<FileAttr, Errno> {
        let found =
            self.names.find(&self.inode(folder)?.place, entry.to_str().ok_or(Errno::ENOENT)?);
        let place = found.map_err(errno)?.ok_or(Errno::ENOENT)?;
        let file = (place.form != Form::Folder).then(|| File::open(&self.names, &place));
        let file = match file.transpose().map_err(Error::without_reason) {
            Err(Error::PermissionDenied(_)) => None,
            file => file.map_err(errno)?,
        };
        Ok(self.inodes.lock().look_up(place, file))
    }

    fn open_file(&self, number: INodeNo) -> Result<Opened, Errno> {
        let Inode { place, identity, file, .. } = self.inode(number)?;
        let file = match file.upgrade() {
            Some(file) => file,
            None => Arc::new(File::open(&self.names, &place).map_err(errno)?),
        };
        // The kernel answers this by looking the name up again.
        if identity.as_ref() != Some(&file.identity) {
            return Err(Errno::ESTALE);
        }
        Ok(Opened::File(file))
    }

    fn open_folder(&self, number: INodeNo) -> Result<Opened, Errno> {
        let entries = self.names.entries(&self.inode(number)?.place).map_err(errno)?;
        let dots = [".", ".."].map(|name| (name.into(), Form::Folder));
        Ok(Opened::Folder(dots.into_iter().chain(entries).collect()))
    }

    fn hand_out(&self, opened: Result<Opened, Errno>, flags: FopenFlags, reply: ReplyOpen) {
        match opened {
            Ok(opened) => {
                let handle = self.next_handle.fetch_add(1, Ordering::Relaxed);
                self.handles.lock().insert(handle, opened);
                reply.opened(FileHandle(handle), flags);
            }
            Err(errno) => reply.error(errno),
        }
    }

    fn opened(&self, handle: FileHandle) -> Option<Opened> {
        self.handles.lock().get(&handle.0).cloned()
    }

    fn close(&self, handle: FileHandle, reply: ReplyEmpty) {
        let opened = self.handles.lock().remove(&handle.0);
        if let Some(Opened::File(file)) = opened {
            self.read_ahead.forget(&file);
        }
        reply.ok();
    }
}

impl fuser::Filesystem for Filesystem {
    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match self.find(parent, name) {
            Ok(found) => {
                reply.entry_with_ttls(&ATTRIBUTES_LAST, &Duration::ZERO, &found, Generation(0))
            }
            Err(errno) => reply.error(errno),
        }
    }

    fn forget(&self, _: &Request, number: INodeNo, lookups: u64) {
        self.inodes.lock().forget(number, lookups);
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        match self.inode(number) {
            Ok(inode) => reply.attr(&ATTRIBUTES_LAST, &inode.attributes),
            Err(errno) => reply.error(errno),
        }
    }

    fn open(&self, _: &Request, number: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        self.hand_out(self.open_file(number), FopenFlags::FOPEN_KEEP_CACHE, reply);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let Some(Opened::File(file)) = self.opened(handle) else {
            return reply.error(Errno::EBADF);
        };
        self.read_ahead.read(&file, offset..offset + u64::from(size), |read| match read {
            Ok(bytes) => reply.data(bytes),
            Err(error) => reply.error(failure(&error)),
        });
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.close(handle, reply);
    }

    fn opendir(&self, _: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.hand_out(self.open_folder(number), FopenFlags::empty(), reply);
    }

    fn readdir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let Some(Opened::Folder(entries)) = self.opened(handle) else {
            return reply.error(Errno::EBADF);
        };
        for (index, (name, form)) in entries.iter().enumerate().skip(offset as usize) {
            let kind =
                if *form == Form::Folder { FileType::Directory } else { FileType::RegularFile };
            let is_full = reply.add(UNKNOWN_INODE, index as u64 + 1, kind, name);
            if is_full {
                break;
            }
        }
        reply.ok();
    }

    fn releasedir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.close(handle, reply);
    }
}

fn errno(error: Error) -> Errno {
    match error.without_reason() {
        Error::NotFound(_) => Errno::ENOENT,
        Error::PermissionDenied(_) => Errno::EACCES,
        error => failure(&error),
    }
}

/// The program gets only a number, so the cause goes to the mount's own output, if anyone reads that.
fn failure(error: &Error) -> Errno {
    let _ = writeln!(std::io::stderr(), "saltpan: {error}");
    Errno::EIO
}
