//! Answers the kernel's requests.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, InitFlags,
    KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyDirectory, ReplyEmpty,
    ReplyEntry, ReplyOpen, Request,
};
use parking_lot::Mutex;
use saltpan_client::{Error, ErrorKind, Pool};

use super::Watch;
use super::file::File;
use super::inodes::{Inode, Inodes};
use super::lingering::LINGER;
use super::names::{Form, Names};
use super::read_ahead::ReadAhead;
use super::whole_reads::{WholeReads, is_awaited, is_probe};

/// An inode never changes. A name is looked up afresh each time, so that it has every commit so far.
const ATTRIBUTES_LAST: Duration = Duration::from_secs(24 * 3600);
/// A listing does not look at versions, so it has no inodes to give.
const UNKNOWN_INODE: INodeNo = INodeNo(u32::MAX as u64);

#[derive(Clone)]
enum Opened {
    File(Form, Arc<File>, Arc<WholeReads>),
    Folder(Arc<[(String, Form)]>),
}

pub(super) struct Filesystem {
    names: Names,
    inodes: Arc<Mutex<Inodes>>,
    handles: Mutex<HashMap<u64, Opened>>,
    next_handle: AtomicU64,
    read_ahead: Arc<ReadAhead>,
    watch: Arc<Watch>,
}

impl Filesystem {
    pub(super) fn new(pool: Pool, watch: Arc<Watch>) -> Self {
        let inodes = Arc::new(Mutex::new(Inodes::new()));
        let read_ahead = Arc::new(ReadAhead::new(pool.memory_bytes()));
        let (watched, kept) = (Arc::downgrade(&inodes), Arc::clone(&read_ahead));
        std::thread::spawn(move || {
            while watched.upgrade().map(|it| it.lock().lingering.end_overdue()).is_some() {
                kept.prune();
                std::thread::sleep(LINGER / 2);
            }
        });
        Self {
            names: Names::new(pool),
            inodes,
            handles: Mutex::default(),
            next_handle: 1.into(),
            read_ahead,
            watch,
        }
    }

    /// Shells and `glob` take a failed look-up, listing or open for a missing file, so the watch is told.
    fn errno(&self, error: Error) -> Errno {
        match error.kind {
            ErrorKind::NotFound => Errno::ENOENT,
            ErrorKind::PermissionDenied => Errno::EACCES,
            _ => {
                self.watch.failure.get_or_init(|| error.clone());
                failure(&error)
            }
        }
    }

    fn inode(&self, number: INodeNo) -> Result<Inode, Errno> {
        self.inodes.lock().get(number).ok_or(Errno::ESTALE)
    }

    fn find(&self, folder: INodeNo, entry: &OsStr, thread: u32) -> Result<FileAttr, Errno> {
        let found =
            self.names.find(&self.inode(folder)?.place, entry.to_str().ok_or(Errno::ENOENT)?);
        let place = found.map_err(|it| self.errno(it))?.ok_or(Errno::ENOENT)?;
        let file = (place.form != Form::Folder).then(|| File::open(&self.names, &place));
        let file = match file.transpose() {
            Err(Error { kind: ErrorKind::PermissionDenied, .. }) => None,
            file => file.map_err(|it| self.errno(it))?,
        };
        Ok(self.inodes.lock().look_up(place, file, thread))
    }

    fn open_file(&self, number: INodeNo, thread: u32) -> Result<Opened, Errno> {
        let Inode { place, file, .. } = self.inode(number)?;
        let file = match file.upgrade() {
            Some(file) => file,
            // It cannot be read, or its program was suspended after the lookup. The kernel answers
            // `ESTALE` by looking the name up again.
            None => {
                let newest = File::open(&self.names, &place).map_err(|it| self.errno(it))?;
                self.inodes.lock().reopen(number, newest).ok_or(Errno::ESTALE)?
            }
        };
        self.inodes.lock().lingering.end(thread);
        if place.form == Form::Dataset && !self.watch.is_guarded.load(Ordering::SeqCst) {
            return Err(Errno::EACCES);
        }
        let reads = WholeReads::of(&file, thread).map_err(|it| self.errno(it))?;
        Ok(Opened::File(place.form, file, reads.into()))
    }

    fn open_folder(&self, number: INodeNo) -> Result<Opened, Errno> {
        let entries =
            self.names.entries(&self.inode(number)?.place).map_err(|it| self.errno(it))?;
        let dots = [".", ".."].map(|name| (name.into(), Form::Folder));
        Ok(Opened::Folder(dots.into_iter().chain(entries).collect()))
    }

    fn hand_out(&self, opened: Result<Opened, Errno>, reply: ReplyOpen) {
        match opened {
            Ok(opened) => {
                let flags = match opened {
                    Opened::File(Form::Dataset, ..) => {
                        FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_KEEP_CACHE
                    }
                    Opened::File(..) => FopenFlags::FOPEN_KEEP_CACHE,
                    Opened::Folder(_) => FopenFlags::empty(),
                };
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
        drop(opened);
        self.read_ahead.prune();
        reply.ok();
    }
}

impl fuser::Filesystem for Filesystem {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> std::io::Result<()> {
        // Linux before 6.6 lacks this, and then refuses shared mappings of netCDF files.
        let _ = config.add_capabilities(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match self.find(parent, name, request.pid()) {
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

    fn open(&self, request: &Request, number: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        self.hand_out(self.open_file(number, request.pid()), reply);
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let Some(Opened::File(form, file, reads)) = self.opened(handle) else {
            return reply.error(Errno::EBADF);
        };
        let may_fail = form == Form::Dataset && is_probe(offset, size);
        let waiter = (is_awaited(owner.is_some(), size) && !may_fail).then(|| request.pid());
        let read = || self.read_ahead.read(&file, offset..offset + u64::from(size));
        match reads.request(waiter, &self.watch, read) {
            Ok(bytes) => reply.data(&bytes),
            Err(error) => reply.error(failure(&error)),
        }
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
        self.hand_out(self.open_folder(number), reply);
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

/// The program gets only a number, so the cause goes to the mount's own output, if anyone reads that.
fn failure(error: &Error) -> Errno {
    let _ = writeln!(std::io::stderr(), "saltpan: {error}");
    Errno::EIO
}
