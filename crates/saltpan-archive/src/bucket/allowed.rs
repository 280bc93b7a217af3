//! Who may use an archive on S3. Objects have no modes, so the operator says.

use nix::unistd;
use saltpan_proto::User;

/// Stands for everyone among the users.
const ALL: &str = "*";

/// Each is a name or a number. Operators always may.
#[derive(Clone, Debug, Default)]
pub struct Allowed {
    /// `*` is everyone.
    pub users: Vec<String>,
    /// Their members may.
    pub groups: Vec<String>,
}

impl Allowed {
    /// Names are looked up each time, which may block.
    pub(super) fn has(&self, user: &User) -> bool {
        let uid = |name: &String| {
            name.parse().ok().or_else(|| Some(unistd::User::from_name(name).ok()??.uid.as_raw()))
        };
        let gid = |name: &String| {
            name.parse().ok().or_else(|| Some(unistd::Group::from_name(name).ok()??.gid.as_raw()))
        };
        user.operator
            || self.users.iter().any(|it| it == ALL || uid(it) == Some(user.uid))
            || self.groups.iter().filter_map(gid).any(|it| user.gids.contains(&it))
    }
}
