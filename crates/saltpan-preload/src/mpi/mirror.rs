//! A copy of a buffer's items, in memory whose pages stay where they are.

use std::collections::BTreeMap;
use std::ops::Range;

use saltpan_proto::PAGE_BYTES;

use super::arguments::{Arguments, Part, hull};
use super::packer::{Packer, is_packed_short};
use super::packing::Packing;
use super::places::{is_derived, places};
use super::shadow::Shadow;
use super::signature::{Buffer, Shape, Signature, User};
use crate::spans;
use crate::staging::Staging;
use crate::support::die;
use crate::transfer::readable;

const PAGE: usize = PAGE_BYTES as usize;
/// What the image has in place of the items of an overrun, until they are received. It only serves to
/// check a status, since a message may have the same bytes.
const UNRECEIVED: u8 = 0xA5;

pub struct Mirror {
    entries: Vec<Entry>,
    layout: Layout,
    /// Each part's bytes, with no gaps.
    image: Staging,
    /// The image as it was loaded, if the program may store there while MPI receives. Only bytes that
    /// differ from this are stored, so a short or absent message undoes none of the program's stores.
    twin: Option<Staging>,
    pub is_received: bool,
    may_split_item: bool,
    reach: Reach,
    /// Where each entry has bytes in views, if it receives after its call has returned.
    places: Vec<Vec<Range<usize>>>,
    /// The items with gaps that a receive has beyond the end of its view. They follow the one entry in
    /// the image. They may lie nowhere, so only those that the message has are ever touched.
    overrun: Option<Part>,
    /// MPI keeps a derived datatype of the program's until the request is freed.
    pub request_keeps_datatype: bool,
}

enum Layout {
    /// The items have no gaps, and MPI is given the image.
    Dense,
    /// MPI is given the image, and a description of it without the gaps. So a column takes the room
    /// of a column, and not of the array that it crosses.
    Packed(Packing),
    /// MPI needs the program's own datatype, so it is given a shadow that has the gaps too.
    Shadowed(Shadow),
}

/// How much is loaded of items with no gaps. Programs often give a receive a count that runs past the
/// end of an array, but one datatype may also cover two arrays that happen to be neighbours.
#[derive(Clone, Copy)]
enum Reach {
    /// It may be sent, so all that is mapped. What is sent to nobody may lie nowhere.
    Whole,
    /// The length of the message will say what is stored beyond the first view.
    FirstView,
    /// Nothing will, so the views that follow without a gap are loaded too.
    Neighbours,
}

struct Entry {
    /// The handle of its datatype is valid only until the call returns.
    part: Part,
    packer: Packer,
    in_image: Range<usize>,
    /// How many of the bytes were loaded, if they have no gaps.
    reached: usize,
    /// It has been loaded, and not yet stored.
    is_loaded: bool,
    target: Target,
}

/// Whether the transaction of the view in which some items lie has ended since they were loaded.
#[derive(Clone, Copy, PartialEq)]
enum Target {
    Open,
    /// It has failed, and the message is dropped with its other writes.
    Ended,
    /// Some of the items lie elsewhere, where the program may count on them.
    PartlyEnded,
}

impl Target {
    /// Whether the items are to be stored. A receive that was cancelled has no message.
    fn takes(self, has_message: bool) -> bool {
        if self == Self::PartlyEnded && has_message {
            die(
                "a transaction ended while MPI was receiving into one of its views, and the receive \
                 reaches beyond that view; complete the request before the transaction ends",
            );
        }
        self == Self::Open
    }
}

impl Mirror {
    /// Takes the place of `buffer` among the arguments. It `outlives_call` if MPI goes on using it.
    pub fn replace(
        arguments: &mut Arguments,
        signature: &Signature,
        buffer: &Buffer,
        parts: Vec<Part>,
        outlives_call: bool,
    ) -> Self {
        let bounds = hull(parts.iter().map(Part::bounds));
        let bytes = parts.iter().map(Part::bytes).sum::<usize>();
        let is_typed = matches!(buffer.shape, Shape::Typed { .. });
        let is_only_received =
            buffer.is_received && signature.has_length && !signature.is_replacing;
        let can_keep_type = |it: &Part| {
            !(it.datatype.has_gaps(it.count)
                || signature.may_pack_from(buffer) && is_packed_short(&it.datatype))
        };
        let layout = if !is_typed && parts.iter().all(can_keep_type) {
            Layout::Dense
        } else if let Some(packing) = Packing::new(signature, buffer, &parts) {
            Layout::Packed(packing)
        } else {
            if is_only_received && parts.iter().any(has_items_nowhere) {
                die(
                    "a receive's count runs past the end of a view or a spilled array, and its copy \
                     must keep its gaps; give it a count that ends within the array",
                );
            }
            Layout::Shadowed(Shadow::of(&parts))
        };
        let has_own_displs = is_typed || matches!(buffer.shape, Shape::Listed { .. });
        let first_item = parts.iter().map(|part| part.first_item).min();
        let first_item = first_item.filter(|_| !has_own_displs).unwrap_or(0);
        let mut end = 0;
        let place = |part: Part| {
            let start = match layout {
                Layout::Dense => part.bounds().start - bounds.start,
                _ if has_own_displs => end,
                _ => (part.first_item - first_item) as usize * part.datatype.size,
            };
            end = end.max(start + part.bytes());
            let packer = Packer::borrowed(part.datatype);
            Entry {
                part,
                packer,
                in_image: start..start + part.bytes(),
                reached: 0,
                is_loaded: false,
                target: Target::Open,
            }
        };
        let is_due_later = buffer.is_received && outlives_call;
        let places = parts.iter().filter(|_| is_due_later).map(places).collect();
        let mut entries: Vec<_> = parts.into_iter().map(place).collect();
        let overrun = match (&mut entries[..], &layout) {
            ([entry], Layout::Packed(_)) if is_only_received => entry.split_at_end_of_view(),
            _ => None,
        };
        let may_leave_some = signature.may_fall_short && !signature.has_length
            || arguments.gathers_in_place(signature);
        let is_broadcast = signature.root.is_some() && matches!(buffer.user, User::Both);
        let reach = match !buffer.is_received || signature.is_replacing || is_broadcast {
            true => Reach::Whole,
            false if signature.has_length => Reach::FirstView,
            false => Reach::Neighbours,
        };
        let has_twin = buffer.is_received && (outlives_call || may_leave_some);
        let request_keeps_datatype = signature.is_persistent
            && !matches!(layout, Layout::Packed(_))
            && entries.iter().any(|entry| is_derived(entry.part.datatype.handle));
        let mut mirror = Self {
            entries,
            layout,
            image: stage(end, bytes),
            twin: has_twin.then(|| stage(end, bytes)),
            is_received: buffer.is_received,
            may_split_item: signature.may_split_item,
            reach,
            places,
            overrun,
            request_keeps_datatype,
        };
        let address = arguments.0[buffer.address];
        arguments.0[buffer.address] = match &mut mirror.layout {
            Layout::Dense => {
                address.wrapping_sub(bounds.start).wrapping_add(mirror.image.address())
            }
            Layout::Shadowed(shadow) => shadow.address_for(address),
            Layout::Packed(packing) => {
                let placed: Vec<_> =
                    mirror.entries.iter().map(|it| (it.part, it.in_image.start)).collect();
                packing.describe(arguments, signature, buffer, &placed);
                let size = mirror.entries[0].part.datatype.size as isize;
                mirror.image.address().wrapping_add_signed(-first_item * size)
            }
        };
        let is_copied_later = is_due_later || signature.is_persistent;
        if is_copied_later && (signature.has_length || !matches!(mirror.layout, Layout::Dense)) {
            mirror.outlast_datatypes();
        }
        if buffer.is_received && signature.may_fall_short && !signature.is_replacing {
            mirror.allow_for_generous_counts();
        }
        mirror
    }

    /// Dense items have their [`Reach`] instead.
    fn allow_for_generous_counts(&mut self) {
        for entry in self.entries.iter_mut().filter(|_| !matches!(self.layout, Layout::Dense)) {
            if let Some(packer) = Packer::past_the_end(&entry.part) {
                entry.packer = packer;
            }
        }
    }

    /// The program may free a datatype as soon as the call returns.
    fn outlast_datatypes(&mut self) {
        let mut packers = BTreeMap::new();
        for Entry { part: Part { datatype, .. }, packer, .. } in &mut self.entries {
            let lasting = packers.entry(datatype.handle);
            *packer = lasting.or_insert_with(|| Packer::lasting(*datatype)).clone();
        }
    }

    /// Copies in the parts whose index is `chosen`. A buffer that receives is loaded too, since the
    /// message may be shorter, and an in-place call reads it.
    pub fn load(&mut self, chosen: impl Fn(usize) -> bool) {
        for entry in self.entries.iter_mut().filter(|entry| chosen(entry.part.index)) {
            let Entry { part, packer, in_image, reached, .. } = entry;
            let image = &mut self.image.bytes()[in_image.clone()];
            if let Layout::Dense = self.layout {
                *reached = self.reach.of(part.bounds());
                image[..*reached].copy_from_slice(dense_bytes(part, 0..*reached));
                image[*reached..].iter_mut().take(PAGE).for_each(|byte| *byte = UNRECEIVED);
            } else {
                packer.pack(part.address, image);
            }
            if let Some(in_shadow) = self.layout.shadow_of(part) {
                packer.unpack(image, in_shadow);
            }
            if let Some(twin) = &mut self.twin {
                twin.bytes()[in_image.clone()].copy_from_slice(image);
            }
            if let Some(overrun) = &self.overrun {
                self.image.bytes()[in_image.end..][..overrun.bytes()].fill(UNRECEIVED);
            }
            (entry.is_loaded, entry.target) = (true, Target::Open);
        }
    }

    /// Copies out what MPI has changed in the parts whose index is `chosen`, once for each load.
    pub fn store(&mut self, chosen: impl Fn(usize) -> bool) {
        for entry in self.entries.iter_mut().filter(|entry| chosen(entry.part.index)) {
            if !(std::mem::take(&mut entry.is_loaded) && self.is_received) {
                continue;
            }
            let Entry { part, packer, in_image, reached, target, .. } = entry;
            let image = &mut self.image.bytes()[in_image.clone()];
            let has_come_beyond = matches!(self.layout, Layout::Dense)
                && image[*reached..].iter().take(PAGE).any(|&byte| byte != UNRECEIVED);
            let twin = self.twin.as_mut().map(|twin| &twin.bytes()[in_image.clone()]);
            if let Some(in_shadow) = self.layout.shadow_of(part) {
                packer.pack(in_shadow, image);
            }
            if *target != Target::Open && !target.takes(twin != Some(image)) {
                continue;
            }
            if self.overrun.is_some() || has_come_beyond {
                die("MPI gave no length for a receive that reaches past the end of a view or a \
                     spilled array, as after an error; give it a count that ends within the array");
            }
            if let Layout::Dense = self.layout {
                merge(dense_bytes(part, 0..*reached), image, twin);
            } else {
                merge_items(part, packer, image, twin, self.may_split_item);
            }
        }
    }

    /// Copies out all of a message of this length, and no more. The twin cannot tell where one ends
    /// that has the buffer's old values, which the program may have overwritten in the meantime.
    pub fn store_message(&mut self, mut bytes: usize) {
        let [entry] = &mut self.entries[..] else { return };
        if !(entry.is_loaded && self.is_received && entry.target.takes(bytes > 0)) {
            return;
        }
        let Entry { part, packer, in_image, is_loaded, .. } = entry;
        let (image, beyond) = self.image.bytes()[in_image.start..].split_at_mut(in_image.len());
        if let Some(in_shadow) = self.layout.shadow_of(part) {
            packer.pack(in_shadow, image);
        }
        if let Some(overrun) = &self.overrun {
            let len = bytes.saturating_sub(image.len());
            let Some((message, rest)) = beyond[..overrun.bytes()].split_at_mut_checked(len) else {
                return;
            };
            if rest.first().is_some_and(|&byte| byte != UNRECEIVED) {
                return; // The status is wrong.
            }
            packer.unpack(message, overrun.address);
            bytes -= len;
        }
        let Some((message, rest)) = image.split_at_checked(bytes) else { return };
        let twin = self.twin.as_mut().map(|twin| &twin.bytes()[in_image.clone()]);
        // If the status is wrong, the twin must tell.
        if let Layout::Dense = self.layout {
            *is_loaded = !merge_dense_message(part, packer, image, bytes, twin);
        } else if twin.is_none_or(|twin| twin[bytes..] == *rest) {
            *is_loaded = false;
            merge_prefix(part, packer, message, None);
        }
    }

    /// Says whether it may have bytes that have yet to be stored in a view, which will now take none.
    pub fn end_receives(&mut self, view: &Range<usize>) -> bool {
        let mut was_any = false;
        for (entry, places) in self.entries.iter_mut().zip(&self.places) {
            let overlaps = places.iter().any(|it| it.start < view.end && view.start < it.end);
            if overlaps && entry.is_loaded && entry.target != Target::Ended {
                let bounds = entry.part.bounds();
                let is_within = view.start <= bounds.start && bounds.end <= view.end;
                entry.target = match is_within && self.overrun.is_none() {
                    true => Target::Ended,
                    false => Target::PartlyEnded,
                };
                was_any = true;
            }
        }
        was_any
    }

    /// Whether it was too much for the process's share of memory.
    pub fn is_in_file(&self) -> bool {
        self.image.is_in_file()
    }

    /// Whether MPI may be using some of it.
    pub fn is_active(&self) -> bool {
        self.entries.iter().any(|entry| entry.is_loaded)
    }
}

impl Entry {
    /// Keeps the items that lie in the same view as the first, and returns the rest.
    fn split_at_end_of_view(&mut self) -> Option<Part> {
        let rest = beyond_view(&self.part)?;
        self.part.count -= rest.count;
        self.in_image.end = self.in_image.start + self.part.bytes();
        Some(rest)
    }
}

/// The items that do not lie in the same view as the first, if there are any.
fn beyond_view(part: &Part) -> Option<Part> {
    let &Part { address, count, datatype, .. } = part;
    let first = datatype.bounds(address, 1);
    let room = spans::end_of(first.start)?.checked_sub(first.end)?;
    let kept = room.checked_div(usize::try_from(datatype.extent).ok()?)? + 1;
    let rest = count.checked_sub(kept).filter(|&rest| rest > 0)?;
    let address = address.wrapping_add(kept * datatype.extent as usize);
    Some(Part { address, count: rest, ..*part })
}

/// Whether some of those start where nothing can be read. One item of each page is tried, and the last.
fn has_items_nowhere(part: &Part) -> bool {
    let Some(Part { address, count, datatype, .. }) = beyond_view(part) else { return false };
    let (first, extent) = (datatype.bounds(address, 1).start, datatype.extent as usize);
    (0..count).step_by((PAGE / extent).max(1)).chain([count - 1]).any(|nth| {
        // SAFETY: only its length is used.
        unsafe { readable(first.wrapping_add(nth * extent) as *const u8, 1) }.is_empty()
    })
}

impl Reach {
    /// How many of these bytes that is.
    fn of(self, bounds: Range<usize>) -> usize {
        let first = spans::end_of(bounds.start);
        let next = |&end: &usize| spans::end_of(end).filter(|_| end < bounds.end);
        let end = match self {
            Self::Whole => {
                let end = first.map_or(bounds.start, |end| end.min(bounds.end));
                // SAFETY: only its length is used.
                Some(end + unsafe { readable(end as *const u8, bounds.end - end) }.len())
            }
            Self::FirstView => first,
            Self::Neighbours => std::iter::successors(first, next).last(),
        };
        end.map_or(bounds.end, |end| end.min(bounds.end)) - bounds.start
    }
}

impl Layout {
    fn shadow_of(&self, part: &Part) -> Option<usize> {
        let Self::Shadowed(shadow) = self else { return None };
        Some(shadow.address_for(part.address))
    }
}

pub fn stage(len: usize, touched_bytes: usize) -> Staging {
    Staging::one_of_many(len, touched_bytes).unwrap_or_else(|| {
        die(&format!(
            "there is no room for a copy of {len} bytes of a view that MPI was given; pass it in \
             smaller parts, or set TMPDIR to a disk with room"
        ))
    })
}

/// A run of the program's own bytes.
fn dense_bytes<'a>(part: &Part, run: Range<usize>) -> &'a mut [u8] {
    // SAFETY: the program has handed these bytes to MPI. They are changed only if it receives there.
    unsafe {
        std::slice::from_raw_parts_mut((part.bounds().start + run.start) as *mut u8, run.len())
    }
}

/// Stores a message that MPI has put in an image with the program's own datatype. Returns false, with
/// nothing stored, if that cannot be unpacked or the twin shows a change outside the message.
fn merge_dense_message(
    part: &Part,
    packer: &Packer,
    image: &[u8],
    bytes: usize,
    twin: Option<&[u8]>,
) -> bool {
    let (datatype, in_last) = (&part.datatype, bytes % part.datatype.size);
    if in_last > 0 && !packer.can_pack() {
        return false;
    }
    // An item with no gaps may still be out of order, so only unpacking shows which bytes its start has.
    let mut marks = (in_last > 0).then(|| {
        let [mut packed, marks] = [(); 2].map(|()| stage(datatype.size, datatype.size));
        packed.bytes()[..in_last].fill(1);
        packed.bytes()[in_last..].fill(0);
        packer.unpack(packed.bytes(), marks.address().wrapping_sub(datatype.bounds(0, 1).start));
        marks
    });
    let marks = marks.as_mut().map_or(&[][..], |it| it.bytes());
    let whole = bytes - in_last;
    // Each run of the image, and whether the message has it.
    let runs = || {
        let of_last = marks.chunk_by(|a, b| a == b).scan(whole, |end, run| {
            *end += run.len();
            Some((*end - run.len()..*end, run[0] == 1))
        });
        [(0..whole, true), (whole + marks.len()..image.len(), false)].into_iter().chain(of_last)
    };
    if twin.is_some_and(|twin| runs().any(|(run, has)| !has && twin[run.clone()] != image[run])) {
        return false;
    }
    for (run, _) in runs().filter(|(_, has)| *has) {
        merge(dense_bytes(part, run.clone()), &image[run], None);
    }
    true
}

/// From the first byte that differs to the last.
fn changed(new: &[u8], old: &[u8]) -> Option<Range<usize>> {
    let pages = || new.chunks(PAGE).zip(old.chunks(PAGE)).enumerate().filter(|(_, (a, b))| a != b);
    let (nth, (a, b)) = pages().next()?;
    let start = nth * PAGE + a.iter().zip(b).position(|(a, b)| a != b)?;
    let (nth, (a, b)) = pages().next_back()?;
    Some(start..nth * PAGE + a.iter().zip(b).rposition(|(a, b)| a != b)? + 1)
}

/// Like [`merge`], for items with gaps. Those after the last that has changed are not touched, nor
/// the rest of that one if the call `may_split_item`.
fn merge_items(
    part: &Part,
    packer: &Packer,
    new: &[u8],
    twin: Option<&[u8]>,
    may_split_item: bool,
) {
    let Some(run) = twin.map_or(Some(0..new.len()), |twin| changed(new, twin)) else { return };
    let len = match may_split_item {
        true => packer.round_up(run.end),
        false => run.end.next_multiple_of(part.datatype.size),
    };
    merge_prefix(part, packer, &new[..len], twin);
}

/// Touches only as many bytes of the items as `new` has.
fn merge_prefix(part: &Part, packer: &Packer, new: &[u8], twin: Option<&[u8]>) {
    let len = new.len().next_multiple_of(part.datatype.size);
    let mut items = stage(len, len);
    packer.pack(part.address, items.bytes());
    let current = &mut items.bytes()[..new.len()];
    if merge(current, new, twin) {
        packer.unpack(current, part.address);
    }
}

/// Stores the bytes of `new` that differ from the twin, or if there is none, from `current`. Pages
/// with no such byte are left alone: the root of a broadcast may have a view that is read-only.
/// Returns whether there were any.
fn merge(current: &mut [u8], new: &[u8], twin: Option<&[u8]>) -> bool {
    let mut has_changed = false;
    for (at, page) in (0..).step_by(PAGE).zip(current.chunks_mut(PAGE)) {
        let (new, old) = (&new[at..at + page.len()], twin.map(|twin| &twin[at..at + page.len()]));
        // Another thread may be storing just beyond the end of the message.
        let Some(run) = changed(new, old.unwrap_or(page)) else { continue };
        let (new, old, page) = (&new[run.clone()], old.map(|it| &it[run.clone()]), &mut page[run]);
        has_changed = true;
        match old {
            Some(old) if old != page => {
                let changed =
                    page.iter_mut().zip(new).zip(old).filter(|((_, new), old)| new != old);
                changed.for_each(|((byte, new), _)| *byte = *new);
            }
            _ => page.copy_from_slice(new),
        }
    }
    has_changed
}
