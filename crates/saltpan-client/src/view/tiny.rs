//! A view so small that it is simply a copy in the program's own memory. It takes no faults and no
//! part of the allowance, and its writes travel in the same packet as the commit.

use std::mem::ManuallyDrop;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::blank::Blank;
use crate::changes::Baseline;
use crate::fork::{self, InChild};
use crate::mapping::{self, Mapping, Rights};
use crate::remote::RemoteRange;
use crate::view_spec::{InitialBytes, ViewSpec};
use crate::{Result, copy, system_error};

pub(super) struct Tiny {
    mapping: ManuallyDrop<Mapping>,
    /// MPI may yet store a message here, so the mapping stays writable, and is never freed.
    is_left_to_mpi: AtomicBool,
    range: RemoteRange,
    /// Only if it is writable.
    baseline: Option<Baseline>,
}

impl Tiny {
    pub(super) fn load(spec: ViewSpec) -> Result<Self> {
        let len = spec.range.grid.len as usize;
        let mapping = Mapping::anonymous(len.max(1), Rights::ReadWrite)
            .map_err(|error| system_error("allocate a view", error))?;
        // A temporary is the program's own memory, of which a child may do with its copy as it likes.
        if spec.opened.is_some() {
            fork::register_span(mapping.addresses(), InChild::ReadOnly);
        }
        let (mapping, is_left_to_mpi) = (ManuallyDrop::new(mapping), AtomicBool::new(false));
        let mut tiny = Self { mapping, is_left_to_mpi, range: spec.range, baseline: None };
        // SAFETY: the mapping is this long, and nobody else knows of it yet.
        let bytes = unsafe { std::slice::from_raw_parts_mut(tiny.start(), len) };
        let blank = Blank::of(spec.opened.as_ref());
        if let Some(read) = spec.bytes {
            bytes.copy_from_slice(&read);
        } else if spec.initial == InitialBytes::Node {
            copy::read(&tiny.range, 0, bytes)?;
        } else if !blank.is_zeros() {
            blank.paint(bytes);
        }
        match (spec.writable, spec.initial) {
            (false, _) => tiny.protect()?,
            (true, InitialBytes::Blank) => tiny.baseline = Some(Baseline::Blank(blank)),
            (true, InitialBytes::Node) => tiny.baseline = Some(Baseline::of(bytes)),
        }
        Ok(tiny)
    }

    pub(super) fn address(&self) -> usize {
        self.mapping.addresses().start
    }

    /// Its transaction has failed with a receive under way.
    pub(super) fn leave_to_mpi(&self) {
        self.is_left_to_mpi.store(true, Ordering::SeqCst);
    }

    /// Takes away the right to write, and queues what has changed.
    pub(super) fn freeze(&self) -> Result<()> {
        let is_own = !self.is_left_to_mpi.load(Ordering::SeqCst);
        let Some(baseline) = self.baseline.as_ref().filter(|_| is_own) else { return Ok(()) };
        self.protect()?;
        mapping::announce_unmapped(self.mapping.addresses());
        // SAFETY: the mapping is this long, and can no longer change.
        let bytes =
            unsafe { std::slice::from_raw_parts(self.start(), self.range.grid.len as usize) };
        copy::write_behind(&self.range, bytes, &baseline.changes(bytes, 0))
    }

    fn start(&self) -> *mut u8 {
        mapping::pointer(self.address()).cast()
    }

    fn protect(&self) -> Result<()> {
        // SAFETY: the addresses are this view's.
        unsafe { mapping::protect(self.mapping.addresses(), Rights::Read) }
            .map_err(|error| system_error("write-protect a view", error))
    }
}

impl Drop for Tiny {
    fn drop(&mut self) {
        fork::release_span(self.address());
        if !*self.is_left_to_mpi.get_mut() {
            mapping::announce_unmapped(self.mapping.addresses());
            // SAFETY: this is its last use.
            unsafe { ManuallyDrop::drop(&mut self.mapping) };
        }
    }
}
