//! The addresses of one view.

use std::ops::Range;
use std::sync::Arc;

use rustix::io::{Errno, Result as SystemResult};

use super::userfault::ZEROS;
use super::{Fault, Heritage, Mechanism, Route, SpillPages, Trap, advice_filter, commit_limit};
use crate::descriptor::PrivateFd;
use crate::fork::{self, InChild};
use crate::mapping::{self, Mapping, Rights};
use crate::{Error, Result, background, interposer, lock, system_error};

/// A shorter span counts in full against a [`commit_limit`], and its pieces are cheaper for that.
const LEAST_UNCOUNTED_BYTES: usize = 64 << 20;

/// Some addresses, and the file and offset that they show, unless that is zeros.
pub(crate) type Shown<'a> = (Range<usize>, Option<(&'a PrivateFd, u64)>);

/// Where a forked child finds a view of its parent's, whose addresses have been fenced off.
#[derive(Clone, Copy)]
pub(crate) struct Inherited<'a> {
    pub(crate) address: usize,
    pub(crate) heritage: Option<&'a Heritage>,
}

/// Reserved addresses. At every instant each of them either shows the right bytes or traps.
pub(crate) struct Span {
    trap: &'static Trap,
    /// See [`Trap::open_empty_file`].
    empty: Option<Arc<PrivateFd>>,
    mapping: Mapping,
    rights: Rights,
    spill: Option<Arc<SpillPages>>,
}

impl Span {
    /// Reserves whole pages, whose faults go to `route`. That must not block. They lie on huge pages as
    /// they would in a mapping of their whole array, in which they start at `offset`.
    pub(crate) fn reserve(
        trap: &'static Trap,
        empty: Option<Arc<PrivateFd>>,
        is_temporary: bool,
        (offset, bytes): (u64, usize),
        inherited: Option<Inherited<'_>>,
        rights: Rights,
        route: impl Fn(Fault) + Send + 'static,
    ) -> Result<Self> {
        let (of_spills, heritage) =
            (trap.of_spills.filter(|_| is_temporary), inherited.and_then(|it| it.heritage));
        let spill = match (of_spills.map(|it| &it.mechanism), heritage) {
            (Some(Mechanism::Userfault(userfault)), _) => {
                let zeros = heritage.map(Heritage::zeros).unwrap_or_default();
                Some(Arc::new(SpillPages::new(userfault, zeros)))
            }
            (_, Some(_)) => return Err(Error::unavailable("it may not use userfaultfd")),
            (_, None) => None,
        };
        let trap = of_spills.unwrap_or(trap);
        if !trap.is_open() || empty.as_ref().is_some_and(|it| it.get().is_err()) {
            let problem = "the program has closed the library's descriptors; begin again";
            return Err(Error::unavailable(problem));
        }
        let is_counted = rights == Rights::ReadWrite && bytes >= LEAST_UNCOUNTED_BYTES;
        let empty = match &trap.mechanism {
            Mechanism::Signal(signals) => {
                signals.come_first().map_err(|error| system_error("catch page faults", error))?;
                empty
            }
            Mechanism::Userfault(_) => empty.filter(|_| is_counted && spill.is_none()),
        };
        let mapping = match inherited {
            // SAFETY: their old owner is the parent's, and is never dropped here.
            Some(Inherited { address: start, .. }) => unsafe {
                mapping::forbid(start..start + bytes).map(|()| Mapping::adopt(start..start + bytes))
            },
            None if is_temporary && spill.is_none() => advice_filter::reserve_undroppable(bytes),
            None if bytes < mapping::HUGE_PAGE => Mapping::reserve(bytes),
            None => Mapping::reserve_like(bytes, offset),
        };
        let mapping = mapping.and_then(|mapping| match &empty {
            // SAFETY: the addresses are the new mapping's.
            Some(empty) => unsafe { cover(mapping.addresses(), empty, mapping.addresses().start) }
                .map(|()| mapping),
            None => Ok(mapping),
        });
        let mapping = mapping.map_err(|error| {
            Error::unavailable(format!(
                "cannot reserve {bytes} bytes of address space for a view: {error}; a process has \
                 about 90 TB in one piece, so drop views that are no longer needed, or open a part"
            ))
        })?;
        let armed = trap.arm(mapping, rights, empty.is_none());
        let mapping = armed.map_err(|error| match commit_limit() {
            Some(limit) if error == Errno::NOMEM => Error::unavailable(format!(
                "cannot make {bytes} bytes writable, since {limit} counts them as memory; lift that limit"
            )),
            _ => system_error("catch a view's page faults", error),
        })?;
        let Range { start, end } = mapping.addresses();
        fork::register_span(start..end, InChild::Forbidden);
        interposer::add_span(start..end, spill.is_some());
        let route = Route { end, faults: Box::new(route), changes: spill.clone() };
        lock(&trap.routes).insert(start, route);
        let span = Self { trap, empty, mapping, rights, spill };
        // SAFETY: a heritage is of these addresses.
        if let Some(Err(error)) = heritage.map(|it| unsafe { it.apply() }) {
            background::die(&format!(
                "cannot give a forked child its parent's protections: {error}"
            ));
        }
        Ok(span)
    }

    /// Present if it is one private mapping for life. Parts of that are never [shown](Self::show), and
    /// are withdrawn where others are [uninstalled](Self::uninstall).
    pub(crate) fn spill(&self) -> Option<&Arc<SpillPages>> {
        self.spill.as_ref()
    }

    pub(crate) fn addresses(&self) -> Range<usize> {
        self.mapping.addresses()
    }

    pub(crate) fn is_writable(&self) -> bool {
        self.rights == Rights::ReadWrite
    }

    /// Shows parts of files, or zeros, at parts of the span that are in order.
    pub(crate) fn show(&self, mut parts: Vec<Shown<'_>>) -> SystemResult<()> {
        parts.dedup_by(|(next, next_source), (part, source)| {
            let continues = part.end == next.start
                && source.map(|(file, at)| (file.number(), at + part.len() as u64))
                    == next_source.map(|(file, at)| (file.number(), at));
            part.end = if continues { next.end } else { part.end };
            continues
        });
        for adjacent in parts.chunk_by(|(part, _), (next, _)| part.end == next.start) {
            let all = adjacent[0].0.start..adjacent[adjacent.len() - 1].0.end;
            for (part, source) in adjacent {
                let source =
                    source.map(|(file, at)| file.get().map(|file| (file, at))).transpose()?;
                // SAFETY: the part is this span's.
                unsafe { mapping::place(self.own(part.clone()), source, self.rights) }?;
            }
            mapping::hide_from_children(all.clone())?;
            mapping::ignore_recency(all);
        }
        Ok(())
    }

    /// Makes a part trap again, and frees its page tables. When this returns, no thread can reach
    /// what was there. A spill's part must have been withdrawn.
    pub(crate) fn hide(&self, part: Range<usize>) -> SystemResult<()> {
        let part = self.own(part);
        if let Some(spill) = &self.spill {
            spill.free_tables(part);
            return Ok(());
        }
        if let (Mechanism::Signal(_), Some(empty)) = (&self.trap.mechanism, &self.empty) {
            // SAFETY: the part is this span's.
            unsafe { cover(part.clone(), empty, part.start) }?;
            mapping::hide_from_children(part.clone())?;
        } else {
            // A mapping made in place would read as zeros until it was registered. So it is made
            // and registered elsewhere, and moved here in one step.
            let elsewhere = Mapping::apart(part.len())?;
            if let Some(empty) = &self.empty {
                // SAFETY: the addresses are the new mapping's.
                unsafe { cover(elsewhere.addresses(), empty, part.start) }?;
            }
            let armed = self.trap.arm(elsewhere, self.rights, self.empty.is_none())?;
            // SAFETY: the part is this span's.
            unsafe { armed.move_to(part.start) }?;
        }
        mapping::announce_unmapped(part);
        Ok(())
    }

    /// Whether parts of it can be [installed](Self::install), and taken out again with no store lost.
    pub(crate) fn takes_copies(&self) -> bool {
        match &self.trap.mechanism {
            Mechanism::Userfault(userfault) => userfault.write_protects || !self.is_writable(),
            Mechanism::Signal(_) => true,
        }
    }

    /// Whether each installed part takes entries in the kernel's list of mappings.
    pub(crate) fn copies_take_mappings(&self) -> bool {
        self.empty.is_some()
    }

    /// Shows a private copy of some bytes, or zeros, in a part that traps.
    pub(crate) fn install(&self, part: Range<usize>, bytes: Option<&[u8]>) -> SystemResult<()> {
        let part = self.own(part);
        assert!(bytes.is_none_or(|bytes| bytes.len() == part.len()), "the bytes fill the part");
        if let Some(spill) = &self.spill {
            return spill.install(part, bytes);
        }
        if let (Mechanism::Userfault(_), Some(_)) = (&self.trap.mechanism, &self.empty) {
            let private = self.trap.arm(Mapping::reserve(part.len())?, self.rights, true)?;
            // SAFETY: the part is this span's.
            unsafe { private.move_to(part.start) }?;
        }
        match (&self.trap.mechanism, bytes) {
            (Mechanism::Userfault(userfault), Some(bytes)) => userfault.copy(part.start, bytes),
            (Mechanism::Userfault(userfault), None) => (part.clone().step_by(ZEROS.len()))
                .try_for_each(|at| userfault.copy(at, &ZEROS[..ZEROS.len().min(part.end - at)])),
            (Mechanism::Signal(_), None) => self.show(vec![(part, None)]),
            (Mechanism::Signal(_), Some(bytes)) => {
                let copy = Mapping::anonymous(part.len(), Rights::ReadWrite)?;
                mapping::hide_from_children(copy.addresses())?;
                // SAFETY: the copy is as long as the bytes and is nobody else's; the part is this span's.
                unsafe {
                    let to = mapping::pointer(copy.addresses().start).cast();
                    std::ptr::copy_nonoverlapping(bytes.as_ptr(), to, bytes.len());
                    mapping::protect(copy.addresses(), self.rights)?;
                    copy.move_to(part.start)
                }
            }
        }
    }

    /// Makes stores to an installed part trap, so that it can be saved and then uninstalled.
    pub(crate) fn stop_stores(&self, part: Range<usize>) -> SystemResult<()> {
        match &self.trap.mechanism {
            Mechanism::Userfault(userfault) => {
                if self.spill.is_none() {
                    // The program may have made it unreadable, by a call that passed no wrapper.
                    // SAFETY: the part is this span's.
                    unsafe { mapping::protect(self.own(part.clone()), self.rights) }?;
                }
                userfault.write_protect(self.own(part), true)
            }
            // SAFETY: the part is this span's.
            Mechanism::Signal(_) => unsafe { mapping::protect(self.own(part), Rights::Read) },
        }
    }

    /// Undoes [`Self::stop_stores`]. Wakes nobody.
    pub(crate) fn allow_stores(&self, part: Range<usize>) -> SystemResult<()> {
        match &self.trap.mechanism {
            Mechanism::Userfault(userfault) => userfault.write_protect(self.own(part), false),
            // SAFETY: the part is this span's.
            Mechanism::Signal(_) => unsafe { mapping::protect(self.own(part), self.rights) },
        }
    }

    /// Makes installed parts trap again. Their page tables stay.
    pub(crate) fn uninstall(&self, parts: &[Range<usize>]) -> SystemResult<()> {
        for part in parts.iter().map(|part| self.own(part.clone())) {
            // SAFETY: the part is this span's. Dropping fails if the program has locked its memory.
            if !self.copies_take_mappings() && unsafe { mapping::drop_pages(part.clone()) }.is_ok()
            {
                mapping::announce_unmapped(part);
            } else {
                self.hide(part)?;
            }
        }
        Ok(())
    }

    /// Makes every access to a part raise SIGBUS, as it does beyond the end of a file.
    pub(crate) fn poison(&self, part: Range<usize>) -> SystemResult<()> {
        self.spill.iter().for_each(|spill| spill.expect_poison(part.clone()));
        // SAFETY: the part is this span's.
        unsafe { mapping::poison(self.own(part.clone()), self.rights) }?;
        mapping::hide_from_children(part)
    }

    /// Takes away the right to write, for good. `shown` is all that is shown now.
    pub(crate) fn revoke_writes(
        &mut self,
        mut shown: impl Iterator<Item = Range<usize>>,
    ) -> SystemResult<()> {
        self.rights = Rights::Read;
        // SAFETY: the part is this span's.
        let protect = |part| unsafe { mapping::protect(self.own(part), Rights::Read) };
        match self.trap.mechanism {
            Mechanism::Userfault(_) => protect(self.addresses())?,
            // Here the rest traps only because it cannot be read, and must stay so.
            Mechanism::Signal(_) => shown.try_for_each(protect)?,
        }
        mapping::announce_unmapped(self.addresses());
        Ok(())
    }

    fn own(&self, part: Range<usize>) -> Range<usize> {
        let all = self.addresses();
        assert!(all.start <= part.start && part.end <= all.end, "{part:x?} is outside {all:x?}");
        part
    }
}

/// Maps the empty file with no rights. The offset is the `address` at which the part will lie, so that
/// neighbours merge into one entry in the kernel's list of mappings.
///
/// # Safety
/// The caller must own the addresses.
unsafe fn cover(part: Range<usize>, empty: &PrivateFd, address: usize) -> SystemResult<()> {
    // Where threads cannot have descriptors of their own, the program may have closed it.
    let source = empty.get().ok().map(|file| (file, address as u64));
    // SAFETY: the caller's promise.
    unsafe { mapping::place(part, source, Rights::None) }
}

impl Drop for Span {
    fn drop(&mut self) {
        let start = self.addresses().start;
        let route = lock(&self.trap.routes).remove(&start);
        drop(route);
        // Or else its unmapping would be reported when another spill may have these addresses.
        if let (Some(_), Mechanism::Userfault(userfault)) = (&self.spill, &self.trap.mechanism) {
            let _ = userfault.unregister(self.addresses());
        }
        // A child that is forked in between must not have a span at addresses that are free.
        interposer::remove_span(start);
        fork::release_span(start);
        mapping::announce_unmapped(self.addresses());
    }
}
