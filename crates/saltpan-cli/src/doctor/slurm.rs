//! Whether Slurm leaves a node its memory.

use std::path::Path;
use std::process::Command;

use saltpan_proto::Size;

use super::Finding::{self, Good, Warning};
use super::machine::meminfo;

const USUAL_CONFIGS: [&str; 2] = ["/etc/slurm/slurm.conf", "/run/slurm/conf/slurm.conf"];

/// Nothing, unless Slurm runs jobs on this machine.
pub fn memory(budget: Size) -> Option<Finding> {
    // With no configuration, `scontrol` would search the network for one.
    if std::env::var_os("SLURM_CONF").is_none()
        && !USUAL_CONFIGS.iter().any(|it| Path::new(it).exists())
    {
        return None;
    }
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let name = std::env::var("SLURMD_NODENAME").unwrap_or(host.split('.').next()?.into());
    let shown =
        Command::new("timeout").args(["5", "scontrol", "show", "node", &name]).output().ok()?;
    let facts = String::from_utf8_lossy(&shown.stdout);
    let mib =
        |key| facts.split_whitespace().find_map(|it| it.strip_prefix(key)?.parse::<u64>().ok());
    let (real_mib, kept_mib) = (mib("RealMemory=")?, mib("MemSpecLimit=").unwrap_or(0));
    let for_jobs = Size(real_mib.saturating_sub(kept_mib) << 20);
    let left = Size(meminfo("MemTotal:").0.saturating_sub(budget.0));
    Some(if for_jobs <= left {
        Good(format!("it gives jobs {for_jobs}, and the node leaves {left}"))
    } else {
        Warning(format!(
            "it gives jobs {for_jobs}, but the node leaves {left}, so they may be killed; \
             set MemSpecLimit={} for {name} in slurm.conf, or lower `memory`",
            real_mib - (left.0 >> 20)
        ))
    })
}
