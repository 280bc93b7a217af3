//! Whether a user may read a file or search a folder: by its mode, or by its POSIX ACL if it has one.
//!
//! A node seldom runs as root, so it cannot have the kernel decide in the user's name.

use std::os::fd::{AsRawFd, BorrowedFd};

use rustix::fs::Statx;
use rustix::io::Errno;
use saltpan_proto::User;

pub(crate) const READ: u16 = 0o4;
pub(crate) const SEARCH: u16 = 0o1;

/// The tags of an ACL's entries, as in `linux/posix_acl.h`.
const NAMED_USER: u16 = 0x02;
const OWN_GROUP: u16 = 0x04;
const NAMED_GROUP: u16 = 0x08;
/// Room for 2,047 entries. A longer list is an error.
const MOST_ACL_BYTES: usize = 16 << 10;

/// An operator may read whatever the node can.
pub(crate) fn allows(
    opened: BorrowedFd<'_>,
    stat: &Statx,
    user: &User,
    wanted: u16,
) -> Result<bool, Errno> {
    if user.operator {
        return Ok(true);
    }
    // A folder's descriptor is only a path, and takes no `fgetxattr`.
    let (path, mut acl) = (format!("/proc/self/fd/{}", opened.as_raw_fd()), [0; MOST_ACL_BYTES]);
    let len = match rustix::fs::getxattr(path, "system.posix_acl_access", &mut acl[..]) {
        Err(Errno::NODATA | Errno::NOTSUP) => 0,
        len => len?,
    };
    let owners = (stat.stx_uid, stat.stx_gid);
    Ok(rights(owners, stat.stx_mode, &acl[..len], user) & wanted != 0)
}

/// The user's bits, by the algorithm of `acl(5)`. With an ACL, the mode's group bits are its mask.
fn rights((uid, gid): (u32, u32), mode: u16, acl: &[u8], user: &User) -> u16 {
    if user.uid == uid {
        return mode >> 6 & 0o7;
    }
    let mask = mode >> 3 & 0o7;
    let entry = |&[a, b, c, d, e, f, g, h]: &[u8; 8]| {
        (u16::from_le_bytes([a, b]), u16::from_le_bytes([c, d]), u32::from_le_bytes([e, f, g, h]))
    };
    let entries = match acl.get(4..) {
        Some(entries) => entries.as_chunks().0.iter().map(entry).collect(),
        None => vec![(OWN_GROUP, mask, 0)],
    };
    let own = entries.iter().find(|&&(tag, _, id)| (tag, id) == (NAMED_USER, user.uid));
    let of_groups = entries.iter().filter(|&&(tag, _, id)| match tag {
        OWN_GROUP => user.gids.contains(&gid),
        NAMED_GROUP => user.gids.contains(&id),
        _ => false,
    });
    let granted = own.map(|it| it.1).or_else(|| of_groups.map(|it| it.1).reduce(|a, b| a | b));
    granted.map_or(mode & 0o7, |bits| bits & mask)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reads(mode: u16, entries: &[(u16, u16, u32)], uid: u32, gids: &[u32]) -> bool {
        let entry = |&(tag, bits, id): &(u16, u16, u32)| {
            [&tag.to_le_bytes()[..], &bits.to_le_bytes(), &id.to_le_bytes()].concat()
        };
        let version = [2, 0, 0, 0].into_iter().filter(|_| !entries.is_empty());
        let acl = Vec::from_iter(version.chain(entries.iter().flat_map(entry)));
        rights((1, 10), mode, &acl, &User { uid, gids: gids.into(), operator: false, job: None })
            & READ
            != 0
    }

    #[test]
    fn the_first_class_that_has_the_user_decides() {
        assert!(!reads(0o044, &[], 1, &[10]));
        assert!(!reads(0o604, &[], 2, &[10]));
        assert!(reads(0o604, &[], 2, &[11]));
        assert!(reads(0o640, &[], 2, &[11, 10]));
    }

    #[test]
    fn an_acl_both_grants_and_denies() {
        let acl = [(NAMED_USER, 4, 2), (NAMED_USER, 0, 3), (OWN_GROUP, 0, 0), (NAMED_GROUP, 4, 20)];
        assert!(reads(0o640, &acl, 2, &[]));
        assert!(!reads(0o614, &acl, 2, &[]), "the mask has no read bit");
        assert!(!reads(0o644, &acl, 3, &[20]));
        assert!(!reads(0o644, &acl, 4, &[10]), "the group bits are only the mask");
        assert!(reads(0o640, &acl, 4, &[10, 20]));
    }
}
