//! To whom this user may pass an array on. No I/O.
//!
//! An array can be moved, uncovered or named by users who may not read it, and a copy or a restore keeps no
//! trace of that. So its place says nothing of its owner's will, and only the modes that it has now decide.
//! The server, the mount and exports ask here.

use saltpan_client::Access;

const READ: u16 = 0o4;
const WRITE: u16 = 0o2;

/// Users who must all be able to read an array before it is passed on. Each entry is an array or a group,
/// and stands for its owner and for those who have one of these bits on it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Audience(Vec<(Access, u16)>);

impl Audience {
    /// Adds those who may read or write something.
    #[must_use]
    pub fn with_users_of(self, node: Access) -> Self {
        self.with(node, READ | WRITE)
    }

    /// Adds those who may write something.
    #[must_use]
    pub fn with_writers_of(self, node: Access) -> Self {
        self.with(node, WRITE)
    }

    fn with(mut self, node: Access, bits: u16) -> Self {
        if !self.0.contains(&(node, bits)) {
            self.0.push((node, bits));
        }
        self
    }

    /// Whether the modes show that they all may read an array.
    pub fn may_read(&self, array: Access) -> bool {
        let is_public = array.mode & 0o044 == 0o044;
        self.0.iter().all(|&(node, bits)| {
            let group_reads = is_public || (node.group == array.group && array.mode & 0o040 != 0);
            // An owner is in their node's Unix group, unless an operator has chosen otherwise.
            let needs_group =
                ![0, own_uid(), array.owner].contains(&node.owner) || node.mode & (bits << 3) != 0;
            (group_reads || !needs_group) && (is_public || node.mode & bits == 0)
        })
    }
}

pub(crate) fn own_uid() -> u32 {
    rustix::process::geteuid().as_raw()
}
