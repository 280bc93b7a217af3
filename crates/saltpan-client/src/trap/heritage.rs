//! What a forked child needs of a spill beside its bytes: the program's drops and protections.
//!
//! The mapping itself is not inherited, since it would read as zeros until the child had registered it.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::ops::Range;

use rangemap::{RangeMap, RangeSet};
use rustix::mm::{self, Advice, MprotectFlags};

use super::SpillPages;
use crate::mapping;

/// What the program has set for some of its addresses, where that is not as for `malloc`.
#[derive(Default)]
pub(crate) struct Protections {
    rights: RangeMap<usize, MprotectFlags>,
    keys: RangeMap<usize, libc::c_int>,
    wiped_on_fork: RangeSet<usize>,
}

const ORDINARY: MprotectFlags = MprotectFlags::READ.union(MprotectFlags::WRITE);

impl Protections {
    /// The whole process's. The kernel walks its page tables for this, as it does for a fork.
    pub(crate) fn read() -> io::Result<Self> {
        Self::parse(BufReader::new(File::open("/proc/thread-self/smaps")?))
    }

    /// Only the rights, which is quicker.
    pub(crate) fn read_rights() -> io::Result<Self> {
        Self::parse(BufReader::new(File::open("/proc/thread-self/maps")?))
    }

    fn parse(text: impl BufRead) -> io::Result<Self> {
        let (mut all, mut area) = (Self::default(), 0..1);
        let number = |hex: &str| usize::from_str_radix(hex, 16).ok();
        for line in text.split(b'\n') {
            let line = String::from_utf8_lossy(&line?).into_owned();
            let (first, rest) = line.split_once(' ').unwrap_or_default();
            let addresses = first.split_once('-').and_then(|(a, b)| Some(number(a)?..number(b)?));
            if let Some(addresses) = addresses {
                area = addresses;
                let flags = [MprotectFlags::READ, MprotectFlags::WRITE, MprotectFlags::EXEC];
                let given = rest.chars().zip(flags).filter(|&(letter, _)| letter != '-');
                let rights = given.map(|(_, flag)| flag).collect();
                all.rights.extend((rights != ORDINARY).then(|| (area.clone(), rights)));
            } else if first == "ProtectionKey:" {
                let key = rest.trim().parse().ok().filter(|&key| key != 0);
                all.keys.extend(key.map(|key| (area.clone(), key)));
            } else if first == "VmFlags:" && rest.split(' ').any(|flag| flag == "wf") {
                all.wiped_on_fork.insert(area.clone());
            }
        }
        Ok(all)
    }

    fn within(&self, span: &Range<usize>) -> Self {
        let clip = |it: &Range<usize>| it.start.max(span.start)..it.end.min(span.end);
        Self {
            rights: self.rights.overlapping(span).map(|(it, &rights)| (clip(it), rights)).collect(),
            keys: self.keys.overlapping(span).map(|(it, &key)| (clip(it), key)).collect(),
            wiped_on_fork: self.wiped_on_fork.overlapping(span).map(clip).collect(),
        }
    }
}

/// A spill's drops and protections at one instant.
pub(crate) struct Heritage {
    span: Range<usize>,
    dropped: RangeSet<usize>,
    protections: Protections,
}

impl Heritage {
    pub(crate) fn of(span: Range<usize>, pages: &SpillPages, protections: &Protections) -> Self {
        Self { dropped: pages.dropped(), protections: protections.within(&span), span }
    }

    /// Whether no other thread has changed them since.
    pub(crate) fn is_current(&self, pages: &SpillPages, now: &Protections) -> bool {
        self.dropped == pages.dropped() && self.protections.rights == now.within(&self.span).rights
    }

    /// The pages that are zeros in the child.
    pub(super) fn zeros(&self) -> RangeSet<usize> {
        self.dropped.iter().chain(self.protections.wiped_on_fork.iter()).cloned().collect()
    }

    /// Gives the protections to the child's new mapping.
    ///
    /// # Safety
    /// The caller must own the span.
    pub(super) unsafe fn apply(&self) -> rustix::io::Result<()> {
        let Protections { rights, keys, wiped_on_fork } = &self.protections;
        // SAFETY: the caller's promise.
        unsafe {
            for (part, &key) in keys.iter() {
                mapping::protect_with_key(part.clone(), ORDINARY, key)?;
            }
            for (part, &rights) in rights.iter() {
                mm::mprotect(mapping::pointer(part.start), part.len(), rights)?;
            }
            wiped_on_fork.iter().try_for_each(|part| {
                mm::madvise(mapping::pointer(part.start), part.len(), Advice::LinuxWipeOnFork)
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_not_ordinary_within_a_span_is_kept() {
        let smaps = b"1000-3000 ---p 00000000 00:00 0 /a \xff-b\nProtectionKey:  0\nVmFlags: mr \n\
            3000-5000 rw-p 00000000 00:00 0\nProtectionKey:  2\nVmFlags: rd wf um \n\
            5000-9000 r-xp 00000000 00:00 0\n";
        let found = Protections::parse(&smaps[..]).unwrap().within(&(0x2000..0x6000));
        let code = MprotectFlags::READ | MprotectFlags::EXEC;
        let rights = [(0x2000..0x3000, MprotectFlags::empty()), (0x5000..0x6000, code)];
        assert_eq!(Vec::from_iter(found.rights), rights);
        assert_eq!(Vec::from_iter(found.keys), [(0x3000..0x5000, 2)]);
        assert_eq!(found.wiped_on_fork, [0x3000..0x5000; 1].into());
    }
}
