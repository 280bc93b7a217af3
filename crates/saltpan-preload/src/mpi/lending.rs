//! Gives MPI a view itself, where the call that starts or completes the operation may pass no
//! wrapper, and so could not load or store a mirror. See journal/bug-CL21-code-that-stays.md.
//! MPI also gets a view itself if that is small enough to be ordinary memory.

use std::ops::Range;

use super::arguments::{Part, hull};
use super::places::places;
use super::windows::{has_remote_access, only_this_process_touches_buffers};
use crate::client::{self, Pin};
use crate::spans;
use crate::support::die;

/// A buffer that MPI has been given itself.
pub struct Loan {
    pieces: Vec<Range<usize>>,
    is_received: bool,
    /// As far as the wrappers have seen.
    pub is_under_way: bool,
    /// Whether every call that could complete it passes a wrapper.
    pub is_watched: bool,
    _pins: Option<Vec<Pin>>,
}

impl Loan {
    /// That of a view so small that it is ordinary memory, which MPI is to receive into.
    pub fn of_small_view(parts: &[Part], is_watched: bool) -> Self {
        let pieces = parts.iter().flat_map(places).collect();
        Self { pieces, is_received: true, is_under_way: true, is_watched, _pins: None }
    }

    pub fn is_receiving(&self, addresses: &Range<usize>) -> bool {
        let overlaps = |it: &Range<usize>| it.start < addresses.end && addresses.start < it.end;
        self.is_received && self.is_under_way && self.pieces.iter().any(overlaps)
    }
}

/// Keeps a buffer in memory for the call of this name. If there is no room, it is left to page faults
/// where MPI is sure to wait for those. Elsewhere it is not lent if the call `may_have_proxy`, and
/// otherwise only if whatever cannot wait fails loudly.
pub fn lend(name: &str, parts: &[Part], is_received: bool, may_have_proxy: bool) -> Option<Loan> {
    let bounds = hull(parts.iter().map(Part::bounds));
    let places: Vec<_> = parts.iter().flat_map(places).collect();
    let mut pieces = spans::pieces(&bounds);
    pieces.retain(|piece| places.iter().any(|it| it.start < piece.end && piece.start < it.end));
    let pins: Option<Vec<_>> = pieces.iter().cloned().map(client::pin).collect();
    if pins.is_none() && may_have_proxy && !only_this_process_touches_buffers() {
        return None;
    }
    // A read that meets a missing page looks like the end of the file.
    let may_fall_short = name.contains("_File_") && !client::is_preloaded();
    if pins.is_none() && (has_remote_access() || may_fall_short) {
        die(&format!(
            "MPI's code cannot be changed here, so the {} bytes of a view or a spilled array that \
             {name} spans must stay in memory, and this node has no room; use a blocking call, a \
             smaller part, or memory from MPI_Alloc_mem",
            pieces.iter().map(Range::len).sum::<usize>()
        ));
    }
    Some(Loan { pieces, is_received, is_under_way: true, is_watched: false, _pins: pins })
}
