//! What programs and nodes need of the kernel.

use std::fs;

use rustix::process::{Resource, getrlimit};

use saltpan_client::{commit_limit, has_kernel_faults, has_ordinary_spills, preload};
use saltpan_proto::Size;

use super::Finding::{self, Broken, Good, Warning};

/// From this kernel on, any program may use userfaultfd for its own faults, whatever the sysctl says.
const OWN_FAULTS_SINCE: (u32, u32) = (5, 11);
const LEAST_MAPPINGS: u64 = 65_530;
/// Four lanes each way to each of 1,024 peers, and as many again for programs and files.
const LEAST_OPEN_FILES: u64 = 16_384;

pub fn kernel() -> Finding {
    let sysctl = fs::read_to_string("/proc/sys/vm/unprivileged_userfaultfd").unwrap_or_default();
    judge_kernel(&rustix::system::uname().release().to_string_lossy(), &sysctl)
}

/// It holds for other users too, as [`userfaultfd`] does not when root asks.
fn judge_kernel(release: &str, unprivileged_userfaultfd: &str) -> Finding {
    let mut numbers = release.split(['.', '-']).map(|number| number.parse().unwrap_or(0));
    let version = (numbers.next().unwrap_or(0), numbers.next().unwrap_or(0));
    if version < OWN_FAULTS_SINCE && unprivileged_userfaultfd.trim() == "0" {
        Warning(format!(
            "Linux {release} is set to keep userfaultfd from all but root; \
             run `sysctl vm.unprivileged_userfaultfd=1`, or upgrade to 5.11 or later"
        ))
    } else {
        Good(format!("Linux {release}"))
    }
}

pub fn userfaultfd() -> Finding {
    match saltpan_client::fault_mechanism() {
        Ok("userfaultfd") if has_ordinary_spills() => Good("flat views and spills use it".into()),
        Ok("userfaultfd") => Warning(
            "flat views use it, but allocations that do not fit fail instead of spilling; that needs \
             /proc and write-protection, from Linux 5.7 on x86-64 and 6.10 on ARM"
                .into(),
        ),
        Ok(_) => Warning(
            "flat views fall back on a SIGSEGV handler, which programs need `saltpan exec` to keep, \
             and allocations that do not fit fail instead of spilling; \
             allow the userfaultfd system call in the seccomp filter, and before Linux 5.11 \
             set the sysctl vm.unprivileged_userfaultfd to 1"
                .into(),
        ),
        Err(error) => Broken(format!("flat views do not work here: {error}")),
    }
}

/// For the user who asks: root has kernel faults whether or not others do.
pub fn system_calls() -> Finding {
    let user =
        if rustix::process::geteuid().is_root() { "root (ask as a user too)" } else { "you" };
    match (has_kernel_faults(), preload::is_loaded(), crate::preload::library()) {
        (true, ..) => Good(format!("works through kernel faults, which {user} may have")),
        (_, true, _) => Good("works through the preloaded library".into()),
        (.., Some(_)) => Warning(
            "works only through the preloaded library; start programs with `saltpan exec`, \
             or allow kernel faults with deploy/udev/90-saltpan.rules"
                .into(),
        ),
        (.., None) => Warning(
            "fails unless they are pinned; install saltpan with pip, which brings the \
             preloaded library, or allow kernel faults with deploy/udev/90-saltpan.rules"
                .into(),
        ),
    }
}

pub fn spilling() -> Finding {
    match crate::preload::library() {
        Some(library) => Good(format!("`saltpan exec` preloads {}", library.display())),
        None => Warning(
            "there is no library to preload, so only NumPy's arrays spill; install saltpan with pip, \
             or name the library in SALTPAN_PRELOAD"
                .into(),
        ),
    }
}

pub fn mappings() -> Finding {
    let limit = fs::read_to_string("/proc/sys/vm/max_map_count")
        .ok()
        .and_then(|text| text.trim().parse::<u64>().ok());
    match limit {
        Some(limit) if limit >= LEAST_MAPPINGS => Good(format!("vm.max_map_count is {limit}")),
        Some(limit) => {
            Warning(format!("views may run out at {limit}; run `sysctl vm.max_map_count=1048576`"))
        }
        None => Broken("/proc cannot be read; mount it".into()),
    }
}

pub fn open_files() -> Finding {
    match getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX) {
        limit if limit >= LEAST_OPEN_FILES => Good(format!("a node may have {limit}")),
        limit => Warning(format!(
            "{limit} is too few for a large pool; raise the hard limit to {LEAST_OPEN_FILES}, with LimitNOFILE= or in limits.conf"
        )),
    }
}

pub fn page_size() -> Finding {
    match saltpan_client::check_page_size() {
        Ok(()) => Good("4 KiB".into()),
        Err(error) => Broken(error.to_string()),
    }
}

/// Whether a node can measure the programs of other users.
pub fn processes() -> Finding {
    let mounts = fs::read_to_string("/proc/self/mounts").unwrap_or_default();
    let mount = mounts.lines().rfind(|line| line.split(' ').nth(1) == Some("/proc"));
    match mount.and_then(|it| it.split([' ', ',']).find(|option| option.starts_with("hidepid="))) {
        Some(option) => Warning(format!(
            "/proc has {option}, so a node cannot measure other users' programs, and they spill early; \
             mount it with gid=, and give the unit that group in SupplementaryGroups="
        )),
        None => Good("/proc shows a node its programs".into()),
    }
}

/// For nodes with this `budget` between them.
pub fn overcommit(budget: Size) -> Finding {
    let is_strict =
        fs::read_to_string("/proc/sys/vm/overcommit_memory").is_ok_and(|it| it.trim() == "2");
    match (commit_limit(), meminfo("CommitLimit:")) {
        (None, _) => Good("memory counts only once it is used".into()),
        (Some(limit), most) if is_strict && most < budget => Broken(format!(
            "{limit} allows {most} in all, and the budget is {budget}; raise vm.overcommit_ratio, or lower `memory`"
        )),
        (Some(limit), _) => Warning(format!(
            "{limit} counts spilled allocations in full, so large ones fail; views are not affected"
        )),
    }
}

/// A line of `/proc/meminfo`, or zero.
pub fn meminfo(name: &str) -> Size {
    let text = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let kib = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
    Size(kib.and_then(|kib| kib.parse::<u64>().ok()).unwrap_or(0) << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_sysctl_of_an_old_kernel_keeps_userfaultfd_from_users() {
        let closed = judge_kernel("5.10.0-33-amd64", "0\n");
        assert!(matches!(closed, Warning(it) if it.contains("vm.unprivileged_userfaultfd=1")));
        for (release, sysctl) in [("5.10.0", "1\n"), ("4.18.0-553.el8", ""), ("5.11.0", "0\n")] {
            assert!(matches!(judge_kernel(release, sysctl), Good(_)), "{release}");
        }
    }
}
