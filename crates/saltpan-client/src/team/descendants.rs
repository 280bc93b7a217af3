//! Shows a rank's [`rules`](super::rules) to the processes that it starts, however and whenever it does.
//!
//! A process that may become a rank has a page of its own. A descendant finds those of its ancestors
//! among their open files, and follows the nearest that uses steps.

use std::fs::File;
use std::os::fd::{AsFd, IntoRawFd};
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use saltpan_proto::preload::FILE_LOG_VARIABLE;

use super::environment;
use super::rules::Rules;
use crate::per_process::PerProcess;

/// Its number must change with the layout of [`Rules`]. A job that a rank launches has another fence.
fn page_name() -> String {
    format!("saltpan-rank-1-{}", environment::fence().map_or(0, |it| it.record.0))
}

fn map(file: impl AsFd, access: ProtFlags) -> Option<&'static Rules> {
    // SAFETY: the kernel chooses an address that is free. The file holds `Rules`, and stays mapped.
    unsafe {
        let page =
            mmap(std::ptr::null_mut(), size_of::<Rules>(), access, MapFlags::SHARED, file, 0);
        page.ok()?.cast::<Rules>().as_ref()
    }
}

/// What this process shows.
pub(super) fn shown() -> Option<&'static Rules> {
    static PAGE: PerProcess<Option<&'static Rules>> = PerProcess::new();
    let make = || {
        environment::may_restart().then_some(())?;
        let file = memfd_create(page_name(), MemfdFlags::CLOEXEC).ok()?;
        ftruncate(&file, size_of::<Rules>() as u64).ok()?;
        map(&file, ProtFlags::READ | ProtFlags::WRITE).inspect(|_| _ = file.into_raw_fd())
    };
    *PAGE.get(|_| true, make)
}

/// Those of the rank for which this process works, unless it makes steps itself.
pub(super) fn of_rank() -> Option<&'static Rules> {
    static PAGES: PerProcess<Vec<&'static Rules>> = PerProcess::new();
    shown().filter(|own| !own.uses_steps.load(SeqCst))?;
    let find = || {
        let ancestors = std::iter::successors(parent_of("self"), |pid| parent_of(pid));
        ancestors.chain(starter()).filter_map(|pid| pages_of(&pid)).flatten().collect()
    };
    PAGES.get(|_| true, find).iter().copied().find(|it| it.uses_steps.load(SeqCst))
}

/// The process whose log of files this one inherited. One that was started with `&` has no other way
/// to it. A job that a rank has submitted inherits that too, but is in another session.
fn starter() -> Option<String> {
    // The process may have put a log of its own in the variable since it began.
    let variables = std::fs::read("/proc/self/environ").ok()?;
    let mut each = variables.split(|&byte| byte == 0);
    let value =
        each.find_map(|it| it.strip_prefix(FILE_LOG_VARIABLE.to_bytes())?.strip_prefix(b"="))?;
    let pid = str::from_utf8(value).ok()?.split(':').next()?;
    // SAFETY: the calls change nothing.
    unsafe { libc::getsid(pid.parse().ok()?) == libc::getsid(0) }.then(|| pid.into())
}

fn parent_of(pid: &str) -> Option<String> {
    let stat = std::fs::read(format!("/proc/{pid}/stat")).ok()?;
    String::from_utf8_lossy(&stat).rsplit_once(") ")?.1.split(' ').nth(1).map(Into::into)
}

fn pages_of(pid: &str) -> Option<Vec<&'static Rules>> {
    let name = format!("/memfd:{} (deleted)", page_name());
    let links = std::fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten().map(|it| it.path());
    let pages = links.filter(|it| it.read_link().is_ok_and(|target| *target == *name));
    let files = pages.filter_map(|it| File::open(it).ok());
    let ready = files.filter(|it| it.metadata().is_ok_and(|it| it.len() > 0));
    Some(ready.filter_map(|it| map(it, ProtFlags::READ)).collect())
}
