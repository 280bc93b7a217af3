//! Which folder an archive is, as this node has seen it. Every call but `new` and `is` blocks.
//!
//! An empty mount point looks like an archive to which nothing has been sent yet. So the node notes the
//! folder's inode on its own disk when it first sees it, and again wherever it finds the pool's stores.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};

pub(crate) struct Identity {
    /// It has the inode, a space, and the archive's path. A note of another path counts as none.
    file: PathBuf,
    root: String,
    /// What was last read or written, or 0.
    inode: AtomicU64,
    writing: Mutex<()>,
}

impl Identity {
    pub fn new(file: PathBuf, root: &Path) -> Self {
        Self { file, root: root.display().to_string(), inode: 0.into(), writing: Mutex::new(()) }
    }

    /// Whether this is known to be the noted inode.
    pub fn is(&self, inode: u64) -> bool {
        self.inode.load(Ordering::Relaxed) == inode
    }

    /// Whether a folder without stores is the archive. The first that the node sees is.
    pub fn recognises(&self, inode: u64) -> io::Result<bool> {
        self.note(inode, false)
    }

    /// Takes a folder that has the pool's stores for the archive, which may have been moved.
    pub fn adopt(&self, inode: u64) -> io::Result<()> {
        self.note(inode, true).map(drop)
    }

    fn note(&self, inode: u64, replaces: bool) -> io::Result<bool> {
        if self.is(inode) {
            return Ok(true);
        }
        let _turn = self.writing.lock().unwrap_or_else(PoisonError::into_inner);
        match self.read()? {
            Some(noted) if noted == inode => {}
            Some(_) if !replaces => return Ok(false),
            _ => self.write(inode)?,
        }
        self.inode.store(inode, Ordering::Relaxed);
        Ok(true)
    }

    fn read(&self) -> io::Result<Option<u64>> {
        let bytes = match fs::read(&self.file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read?,
        };
        let text = String::from_utf8_lossy(&bytes);
        Ok(text.split_once(' ').filter(|it| it.1 == self.root).and_then(|it| it.0.parse().ok()))
    }

    fn write(&self, inode: u64) -> io::Result<()> {
        let new = self.file.with_extension("new");
        let mut file = File::create(&new)?;
        file.write_all(format!("{inode} {}", self.root).as_bytes())?;
        file.sync_all()?;
        fs::rename(new, &self.file)?;
        self.file.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    }
}
