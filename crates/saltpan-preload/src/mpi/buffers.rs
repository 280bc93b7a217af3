//! Where a call's buffers are among its arguments, and how many items each has.

use std::ffi::c_int;

use super::mirror::Mirror;
use super::{Function, Words};
use crate::spans;

/// Each number is the place of an argument.
#[derive(Clone, Copy)]
pub struct Buffer {
    is_received: bool,
    address: usize,
    count: usize,
    datatype: usize,
    layout: Layout,
    communicator: usize,
    /// Set if the buffer means something only at the root.
    root: Option<usize>,
}

#[derive(Clone, Copy)]
enum Layout {
    Single,
    /// That many items for each rank.
    PerRank,
    /// The count is a list, one for each rank, and the next argument lists where each part starts.
    Listed,
}

pub const fn sent(address: usize, count: usize, datatype: usize) -> Buffer {
    let (layout, root) = (Layout::Single, None);
    Buffer { is_received: false, address, count, datatype, layout, communicator: 0, root }
}

pub const fn received(address: usize, count: usize, datatype: usize) -> Buffer {
    Buffer { is_received: true, ..sent(address, count, datatype) }
}

impl Buffer {
    pub const fn per_rank(self, communicator: usize) -> Self {
        Self { layout: Layout::PerRank, communicator, ..self }
    }

    pub const fn listed(self, communicator: usize) -> Self {
        Self { layout: Layout::Listed, communicator, ..self }
    }

    /// The communicator comes after the root.
    pub const fn at_root(self, root: usize) -> Self {
        Self { root: Some(root), communicator: root + 1, ..self }
    }

    /// Puts a mirror in place of the buffer, if that lies in a view.
    ///
    /// # Safety
    /// `words` must be right for `function`, which has this buffer.
    pub unsafe fn mirror(self, function: &Function, words: &mut Words) -> Option<Mirror> {
        let address = words[self.address];
        if !spans::contain(std::ptr::with_exposed_provenance(address), 1) {
            return None;
        }
        let ranks = match (self.layout, self.root) {
            (Layout::Single, None) => 1,
            _ => self.group(words).filter(|group| !group.is_remote)?.ranks,
        };
        let items = match self.layout {
            Layout::Single => 0..function.count(words[self.count]),
            Layout::PerRank => 0..function.count(words[self.count]).checked_mul(ranks as isize)?,
            Layout::Listed => {
                // SAFETY: the caller's promise.
                let [counts, starts] = unsafe { self.lists(function, words, ranks) }?;
                let parts = || starts.iter().zip(&counts).filter(|&(_, &count)| count > 0);
                let first = parts().map(|(&start, _)| start).min()?;
                let end = parts().map(|(start, count)| start + count).max()?;
                // What lies between the parts is not MPI's, and others may be changing it.
                (!self.is_received || counts.iter().sum::<isize>() == end - first)
                    .then_some(first..end)?
            }
        };
        let mirror = Mirror::of(address, items, words[self.datatype], self.is_received)?;
        words[self.address] = mirror.in_place_of(address);
        Some(mirror)
    }

    /// For a library that has no calls with long counts: checks the buffer's count, or puts short
    /// lists in place of its own. The result must be kept until the call returns.
    ///
    /// # Safety
    /// As for [`Self::mirror`], which must come first.
    pub unsafe fn shorten_counts(
        self,
        function: &Function,
        words: &mut Words,
    ) -> Option<[Vec<c_int>; 2]> {
        let shorten = |&count: &isize| {
            let advice = "this MPI library takes no count over 2^31; send the array in parts";
            c_int::try_from(count).unwrap_or_else(|_| crate::die(advice))
        };
        if !function.needs_short_counts() {
            return None;
        } else if !matches!(self.layout, Layout::Listed) {
            shorten(&function.count(words[self.count]));
            return None;
        }
        // SAFETY: the caller's promise.
        let long = unsafe { self.lists(function, words, self.group(words)?.ranks) }?;
        let short = long.map(|list| list.iter().map(shorten).collect::<Vec<_>>());
        for (at, list) in (self.count..).zip(&short) {
            words[at] = list.as_ptr().expose_provenance();
        }
        Some(short)
    }

    /// The counts and the starts, if they were given.
    unsafe fn lists(
        self,
        function: &Function,
        words: &Words,
        ranks: usize,
    ) -> Option<[Vec<isize>; 2]> {
        let lists = [words[self.count], words[self.count + 1]];
        // SAFETY: the caller's promise that each list has an entry for each rank.
        let entry = |list: usize, rank| unsafe {
            match function.has_long_counts {
                true => std::ptr::with_exposed_provenance::<isize>(list).add(rank).read(),
                false => std::ptr::with_exposed_provenance::<c_int>(list).add(rank).read() as isize,
            }
        };
        let read = |list| (0..ranks).map(|rank| entry(list, rank)).collect();
        (!lists.contains(&0)).then(|| lists.map(read))
    }

    /// The ranks that it has parts for. `None` if the buffer means nothing at this rank.
    fn group(self, words: &Words) -> Option<Group> {
        static IS_INTER: Function = Function::plain("PMPI_Comm_test_inter\0");
        static SIZE: Function = Function::plain("PMPI_Comm_size\0");
        static REMOTE_SIZE: Function = Function::plain("PMPI_Comm_remote_size\0");
        static RANK: Function = Function::plain("PMPI_Comm_rank\0");
        // SAFETY: each of these takes a communicator, and a place for an `int`.
        let ask = |function: &Function| unsafe { function.ask::<c_int>(words[self.communicator]) };
        let is_remote = ask(&IS_INTER)?[0] != 0;
        // Between two groups, the root names itself by a negative constant.
        let is_root = |root: c_int| {
            if is_remote { root < 0 } else { ask(&RANK).is_some_and(|it| it[0] == root) }
        };
        let ranks = ask(if is_remote { &REMOTE_SIZE } else { &SIZE })?[0] as usize;
        self.root
            .is_none_or(|root| is_root(words[root] as c_int))
            .then_some(Group { ranks, is_remote })
    }
}

struct Group {
    ranks: usize,
    /// They are the other group of an intercommunicator.
    is_remote: bool,
}
