//! What a node needs of its disk, its memory and its peers.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use futures::future::join_all;
use saltpan_client::Pool;
use saltpan_node::Config;
use saltpan_proto::Size;
use saltpan_proto::directory::NodeState;

use super::Finding::{self, Broken, Good, Warning};
use crate::status::Report;
use crate::words::count;

const USUAL_UNIT: &str = "/etc/systemd/system/saltpan.service";
const SLOW_SYNC: Duration = Duration::from_millis(100);
const PEER_WITHIN: Duration = Duration::from_secs(2);
const LEAST_FREE: Size = Size(1 << 30);

#[repr(align(4096))]
struct Page([u8; 4096]);

/// A node's directory may not have been made yet. One that gives errors, as on an XFS that has shut down,
/// is not passed over for the file system above it.
fn nearest(dir: &Path) -> &Path {
    let is_out_of_sight = |dir: &Path| {
        let kind = dir.metadata().err().map(|error| error.kind());
        matches!(kind, Some(ErrorKind::NotFound | ErrorKind::PermissionDenied))
    };
    dir.ancestors().find(|dir| !is_out_of_sight(dir)).unwrap_or(dir)
}

pub fn direct_io(dir: &Path) -> Finding {
    let dir = nearest(dir);
    if rustix::fs::statfs(dir).is_ok_and(|stat| stat.f_type == libc::TMPFS_MAGIC) {
        return Warning(format!(
            "{} is in memory, and counts against the cap; move it to flash",
            dir.display()
        ));
    }
    let write = || {
        // The file has no name, so the node never sees it.
        let mut file = OpenOptions::new()
            .write(true)
            .custom_flags(libc::O_TMPFILE | libc::O_DIRECT)
            .open(dir)?;
        let started = Instant::now();
        file.write_all(&Page([0; 4096]).0)?;
        file.sync_data()?;
        io::Result::Ok(started.elapsed())
    };
    match write() {
        Ok(took) if took < SLOW_SYNC => {
            Good(format!("a synced write in {} took {took:.1?}", dir.display()))
        }
        Ok(took) => Warning(format!(
            "a synced write took {took:.1?}, and every commit waits for some; use local flash"
        )),
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Warning(format!(
            "this user cannot write in {}; run this as the node's user",
            dir.display()
        )),
        Err(error) => Broken(format!(
            "it fails in {}: {error}; use ext4 or XFS on a local disk",
            dir.display()
        )),
    }
}

pub fn free_flash(dir: &Path) -> Finding {
    match rustix::fs::statvfs(nearest(dir)).map(|stat| Size(stat.f_bavail * stat.f_frsize)) {
        Ok(free) if free >= LEAST_FREE => Good(format!("the file system has {free}")),
        Ok(free) => {
            Warning(format!("only {free} is left; delete arrays or snapshots, or add nodes"))
        }
        Err(error) => Broken(format!("cannot look at {}: {error}; check the mount", dir.display())),
    }
}

/// The installed unit file, if there is one. That of release 0.2 forbade `mincore`.
pub fn unit() -> Option<Finding> {
    let unit = fs::read_to_string(USUAL_UNIT).ok()?;
    let filters =
        Vec::from_iter(unit.lines().filter_map(|it| it.strip_prefix("SystemCallFilter=")));
    Some(if filters == ["@system-service"] {
        Warning(format!(
            "{USUAL_UNIT} forbids mincore, which slows writes; add it to SystemCallFilter"
        ))
    } else {
        Good(USUAL_UNIT.into())
    })
}

pub fn memory(nodes: &[Config], budget: Size, stand_ins: bool) -> Finding {
    let installed = super::machine::meminfo("MemTotal:");
    if budget > installed {
        Warning(format!("the budget is {budget}, and the machine has {installed}; lower `memory`"))
    } else if stand_ins && nodes.iter().any(|node| node.cgroup.is_none()) {
        Warning("the kernel does not enforce the cap; for that, start the pool from a login session of systemd's with cgroup v2, or as root".into())
    } else {
        Good(format!("a budget of {budget}, of the machine's {installed}"))
    }
}

/// A node that is down only degrades the pool, but no program can run on its own machine.
pub fn service(node: &Config, report: &Report) -> Option<Finding> {
    if let Err(why) = Pool::connect_socket(&node.socket).and_then(|pool| pool.check_diallable()) {
        return Some(Broken(why.to_string()));
    }
    let is_down = report.node(node.id).is_some_and(|it| it.state == NodeState::Down);
    is_down.then(|| Broken(format!("the pool counts node {} as down; see its log", node.id)))
}

/// Shakes hands with each seed, as the node would.
pub fn peers(node: &Config) -> Finding {
    let key = match node.load_key() {
        Ok(key) => key,
        Err(why)
            if why
                .downcast_ref()
                .is_some_and(|error: &io::Error| error.kind() == ErrorKind::PermissionDenied) =>
        {
            return Warning("this user cannot read the key; run this as the node's user".into());
        }
        Err(why) => return Broken(format!("{why:#}")),
    };
    let seeds: BTreeSet<_> = node.seeds.iter().collect();
    let probes = join_all(seeds.iter().map(async |seed| {
        let probed = tokio::time::timeout(PEER_WITHIN, saltpan_net::probe(seed, &key)).await;
        probed.unwrap_or_else(|late| Err(late.into())).err().map(|error| format!("{seed}: {error}"))
    }));
    let failures: Vec<_> = match tokio::runtime::Builder::new_current_thread().enable_all().build()
    {
        Ok(runtime) => runtime.block_on(probes).into_iter().flatten().collect(),
        Err(error) => {
            return Broken(format!("cannot open sockets: {error}; raise the limit on open files"));
        }
    };
    let Some(first) = failures.first() else {
        return Good(format!("{} proved the pool's key", count(seeds.len(), "seed")));
    };
    let grade = if failures.len() == seeds.len() { Broken } else { Warning };
    grade(format!(
        "{} of {} failed ({first}); start them, open the port, or copy the right key",
        failures.len(),
        count(seeds.len(), "seed")
    ))
}
