//! Keeps a user from connecting while the node cannot close their sockets.
//!
//! Connections are accepted in order, and each takes a descriptor until it is closed. So the only way
//! to take no more of one user's, and still take the others', is an ACL on the socket's file.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use parking_lot::Mutex;
use rustix::fs::XattrFlags;

/// A user is blocked once this many of their sockets wait to be closed, and until none does.
const MOST_WAITING: usize = 16;

pub(crate) struct Blocklist {
    socket: PathBuf,
    users: Mutex<BTreeMap<u32, Unclosed>>,
}

#[derive(Default)]
struct Unclosed {
    sockets: usize,
    is_blocked: bool,
}

/// Counts one socket against its user, until it is dropped.
pub(crate) struct Waiting<'a> {
    list: &'a Blocklist,
    uid: u32,
    /// Whether the user can add only a bounded number more.
    pub is_bounded: bool,
}

impl Blocklist {
    pub fn new(socket: PathBuf) -> Self {
        Self { socket, users: Mutex::default() }
    }

    /// Notes a socket whose close may never end.
    pub fn add(&self, uid: u32) -> Waiting<'_> {
        let mut users = self.users.lock();
        let user = users.entry(uid).or_default();
        user.sockets += 1;
        let mut is_bounded = true;
        if user.sockets >= MOST_WAITING && !std::mem::replace(&mut user.is_blocked, true) {
            tracing::warn!(uid, "a user sent descriptors that do not close, and may not connect");
            is_bounded = self.publish(&users);
            users.entry(uid).or_default().is_blocked = is_bounded;
        }
        Waiting { list: self, uid, is_bounded }
    }

    /// Writes the ACL, in the kernel's format. Returns whether the file system took it.
    fn publish(&self, users: &BTreeMap<u32, Unclosed>) -> bool {
        const VERSION: u32 = 2;
        let (owner, user, group, mask, other) = (0x01u16, 0x02, 0x04, 0x10, 0x20);
        let write = || -> std::io::Result<()> {
            let mode = std::fs::metadata(&self.socket)?.mode() as u16;
            let class = |tag, shift: u16| (tag, mode >> shift & 7, u32::MAX);
            let blocked = users.iter().filter(|(_, it)| it.is_blocked);
            let entries = std::iter::once(class(owner, 6))
                .chain(blocked.map(|(&uid, _)| (user, 0, uid)))
                .chain([class(group, 3), class(mask, 3), class(other, 0)]);
            let mut acl = VERSION.to_le_bytes().to_vec();
            for (tag, rights, id) in entries {
                acl.extend([tag.to_le_bytes(), rights.to_le_bytes()].concat());
                acl.extend(id.to_le_bytes());
            }
            let name = "system.posix_acl_access";
            Ok(rustix::fs::lsetxattr(&self.socket, name, &acl, XattrFlags::empty())?)
        };
        write().inspect_err(|error| tracing::warn!(%error, "cannot set the socket's ACL")).is_ok()
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut users = self.list.users.lock();
        let user = users.entry(self.uid).or_default();
        user.sockets -= 1;
        if user.sockets == 0 && users.remove(&self.uid).is_some_and(|it| it.is_blocked) {
            self.list.publish(&users);
        }
    }
}
