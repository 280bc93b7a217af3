//! One version of a file, which the pool keeps while this lives.

use std::ops::Range;
use std::sync::Arc;

use saltpan_client::{ArrayId, ArraySpec, Axis, Index, Listing, PinnedTree, Result, Version};

use super::names::{Form, Names, Place};
use crate::layout::Layout;
use crate::members::{Lengths, Members, Readers};
use crate::shared_pin::SharedPin;
use crate::{classic, npy};

/// A read opens this many arrays at a time, which bounds what it takes of its user's share of the node.
const ARRAYS_AT_ONCE: usize = 64;

/// Files with the same identity have the same bytes.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct Identity {
    header: Vec<u8>,
    arrays: Vec<(ArrayId, Version)>,
}

pub(super) struct File {
    layout: Layout,
    /// Without their attributes.
    specs: Vec<ArraySpec>,
    /// All that the file holds on its node between reads.
    pin: SharedPin,
    pub(super) identity: Arc<Identity>,
    pub(super) modified_s: u64,
    /// No later version has changed anything that it shows.
    pub(super) last_change: Version,
}

impl File {
    /// The version that a place has now.
    pub(super) fn open(names: &Names, place: &Place) -> Result<Self> {
        let PinnedTree { listing, changes, pin } =
            names.pin(place, |listed| Ok(members(listed, place, Lengths::Unknown)?.sorted()))?;
        let Members { group, arrays, .. } = members(&listing, place, Lengths::Exact)?;
        let change_of =
            |name: &str| changes[listing.arrays.partition_point(|it| it.spec.name.as_str() < name)];
        let changes = Vec::from_iter(arrays.iter().map(|it| (it.id, change_of(&it.spec.name))));
        let mut specs = Vec::from_iter(arrays.iter().map(|it| it.spec.clone()));
        let external =
            Vec::from_iter((0..arrays.len()).filter(|&at| arrays[at].external_bytes > 0));
        let layout = match group {
            Some(group) => classic::layout(group, &specs, &external)?,
            None => npy::layout(&specs[0]),
        };
        specs.iter_mut().for_each(|spec| spec.attrs = String::new());
        let dates = arrays.iter().map(|it| it.modified_s).chain(group.map(|it| it.modified_s));
        let versions = changes.iter().map(|(_, it)| it.last_change.max(it.last_entry_change));
        let identity = Identity {
            header: layout.header.clone(),
            arrays: changes.iter().map(|&(id, it)| (id, it.last_change)).collect(),
        };
        Ok(Self {
            layout,
            specs,
            pin: pin.into(),
            identity: identity.into(),
            modified_s: dates.max().unwrap_or(0),
            last_change: versions.chain(group.map(|it| it.version)).max().unwrap_or_default(),
        })
    }

    pub(super) fn len(&self) -> u64 {
        self.layout.len
    }

    /// A version of the pool that has it.
    pub(super) fn version(&self) -> Version {
        self.pin.get().version()
    }

    /// Takes over the pin of a file with the same identity.
    pub(super) fn renew(&self, same: Self) {
        self.pin.renew(same.pin);
    }

    /// Those of some bytes that the file has.
    pub(super) fn read(&self, bytes: Range<u64>) -> Result<Vec<u8>> {
        let mut out = vec![0; bytes.end.min(self.len()).saturating_sub(bytes.start) as usize];
        self.layout.read_header(bytes.start, &mut out);
        let (pin, pieces) = (self.pin.get(), self.layout.pieces(bytes.start, out.len()));
        for pieces in pieces.chunks(ARRAYS_AT_ONCE) {
            let covers = pieces.iter().map(|piece| {
                let (index, start) = cover(&self.specs[piece.array()], piece.words());
                ((self.identity.arrays[piece.array()].0, index), start)
            });
            let (ranges, starts): (Vec<_>, Vec<_>) = covers.unzip();
            let txn = pin.read(ranges)?;
            for (range, (piece, start)) in pieces.iter().zip(starts).enumerate() {
                piece.read(&mut out, |from, buffer| txn.read_into(range, from - start, buffer))?;
            }
        }
        Ok(out)
    }

    /// Fails if any of its bytes are known to be lost, or closed to this user.
    pub(super) fn check_readable(&self) -> Result<()> {
        let (pin, ids) = (self.pin.get(), &self.identity.arrays);
        self.layout.sections.chunks(ARRAYS_AT_ONCE).try_for_each(|sections| {
            pin.read(sections.iter().map(|it| (ids[it.array].0, Index::default())).collect())
                .map(drop)
        })
    }
}

fn members<'a>(tree: &'a Listing, place: &Place, lengths: Lengths) -> Result<Members<'a>> {
    match place.form {
        Form::Array => Members::of_array(tree, &place.name),
        _ => Members::of_group(tree, &place.name, lengths, Readers::Own),
    }
}

/// The smallest range that is one run and has all of some bytes, and where it starts.
fn cover(spec: &ArraySpec, bytes: Range<u64>) -> (Index, u64) {
    let (mut axes, mut start) = (Vec::new(), 0);
    let mut stride = spec.item_bytes * spec.shape.iter().product::<u64>();
    for length in &spec.shape {
        stride /= length;
        let (first, last) = ((bytes.start - start) / stride, (bytes.end - 1 - start) / stride);
        axes.push(Axis::range(first as i64, last as i64 + 1));
        start += first * stride;
        if first != last {
            break;
        }
    }
    (Index(axes), start)
}
