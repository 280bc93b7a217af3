//! Names for a file that do not depend on where a process sees it mounted.
//!
//! A program in a container may see an archive at another path than its node does. So it also gives each
//! path's *origins*: a file system, and a place in that. The node turns those into paths of its own.

use std::path::{Path, PathBuf};

/// The file that [`Mounts::parse`] reads.
pub const MOUNT_TABLE: &str = "/proc/self/mountinfo";

/// What one process sees mounted.
pub struct Mounts(Vec<Mount>);

struct Mount {
    /// The device's number, the source, and the mounted folder's path there. NFS gives that path as a part
    /// of the source, and other file systems beside it.
    origin: PathBuf,
    point: PathBuf,
}

impl Mounts {
    /// Reads the text of a [`MOUNT_TABLE`].
    pub fn parse(table: &[u8]) -> Self {
        let mount = |line: &str| {
            let (front, back) = line.split_once(" - ")?;
            let [_, _, device, root, point, ..] = Vec::from_iter(front.split(' '))[..] else {
                return None;
            };
            let origin = format!("{device}/{}/{root}", back.split(' ').nth(1)?);
            Some(Mount { origin: unescape(&origin), point: unescape(point) })
        };
        Self(String::from_utf8_lossy(table).lines().filter_map(mount).collect())
    }

    /// One for each mount above a path that has no link, since the table does not say which hides which.
    pub fn origins_of<'a>(&'a self, path: &'a str) -> impl Iterator<Item = String> + 'a {
        self.0.iter().filter_map(move |it| moved(path, &it.point, &it.origin))
    }

    /// The paths at which this process sees an origin.
    pub fn paths_of<'a>(&'a self, origin: &'a str) -> impl Iterator<Item = String> + 'a {
        self.0.iter().filter_map(move |it| moved(origin, &it.origin, &it.point))
    }
}

fn moved(path: &str, from: &Path, to: &Path) -> Option<String> {
    let rest = Path::new(path).strip_prefix(from).ok()?;
    PathBuf::from_iter(to.components().chain(rest.components())).to_str().map(String::from)
}

fn unescape(field: &str) -> PathBuf {
    let escapes = [(r"\040", " "), (r"\011", "\t"), (r"\012", "\n"), (r"\134", r"\")];
    escapes.iter().fold(field.to_owned(), |text, (code, plain)| text.replace(code, plain)).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_in_a_container_leads_to_the_nodes_path() {
        let node = Mounts::parse(
            br"1 0 8:1 / / rw - ext4 /dev/sda1 rw
2 1 0:50 / /nfs rw shared:3 - nfs4 server:/export rw
3 1 0:60 / /tmp rw - tmpfs tmpfs rw",
        );
        let program = Mounts::parse(
            br"7 0 0:70 / / rw - overlay overlay rw
8 7 8:1 /my\040runs /data rw - ext4 /dev/sda1 rw
9 7 0:50 / /ocean rw - nfs4 server:/export/ocean rw
10 7 0:61 / /tmp rw - tmpfs tmpfs rw",
        );
        let seen = |path| {
            Vec::from_iter(
                program.origins_of(path).flat_map(|it| Vec::from_iter(node.paths_of(&it))),
            )
        };
        assert_eq!(seen("/data/a.nc"), ["/my runs/a.nc"]);
        assert_eq!(seen("/ocean/b/a.zarr"), ["/nfs/ocean/b/a.zarr"]);
        for path in ["/tmp/a.nc", "/database/a.nc", "s3://bucket/a.nc"] {
            assert!(seen(path).is_empty());
        }
    }
}
