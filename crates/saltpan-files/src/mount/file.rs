//! One version of a file, which the pool keeps while this lives.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use saltpan_client::{
    ArrayId, ArraySpec, Axis, BeginOptions, Declared, Error, Hints, Index, Intent, Opened, Pool,
    Result, Transaction, Version,
};

use super::members::Members;
use super::names::{Names, Place, Tree};
use crate::layout::Layout;
use crate::{classic, npy};

/// Names or attributes that change faster than they can be listed are given up on after this long.
const PATIENCE: Duration = Duration::from_secs(10);

/// Files with the same identity have the same bytes.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct Identity {
    header: Vec<u8>,
    arrays: Vec<(ArrayId, Version)>,
}

pub(super) struct File {
    pool: Pool,
    layout: Layout,
    /// Keeps the version. Its ranges are empty, so that no lost byte can fail it.
    pin: Transaction,
    /// A read of each whole array, once it is needed.
    reads: Vec<OnceLock<Transaction>>,
    pub(super) identity: Arc<Identity>,
    pub(super) modified_s: u64,
}

impl File {
    /// The version that a place has now.
    pub(super) fn open(names: &Names, place: &Place) -> Result<Self> {
        let (pool, tree, started) = (&names.pool, names.tree(place)?, Instant::now());
        let at = if let Tree::Kept(listing) = &tree { Some(listing.version) } else { None };
        while started.elapsed() < PATIENCE {
            let members = Members::of(&tree, place)?;
            let nothing = |spec: &ArraySpec| {
                Index(Vec::from_iter(spec.shape.first().map(|_| Axis::range(0, 0))))
            };
            let pin = begin(pool, members.arrays.iter().map(|it| (it.id, nothing(&it.spec))), at);
            if members.are_current()? {
                return Self::new(pool, members, pin?);
            }
        }
        Err(Error::Unavailable(format!("names or attributes under {:?} keep changing", place.name)))
    }

    fn new(
        pool: &Pool,
        Members { group, arrays, .. }: Members<'_>,
        pin: Transaction,
    ) -> Result<Self> {
        let dates =
            arrays.iter().map(|it| it.modified_s).chain(group.iter().map(|it| it.modified_s));
        let modified_s = dates.max().unwrap_or(0);
        let pinned = arrays.into_iter().zip(pin.ranges());
        let specs: Vec<_> = pinned
            .map(|(listed, it)| ArraySpec { shape: it.array.spec.shape.clone(), ..listed.spec })
            .collect();
        let layout = match &group {
            Some(group) => classic::layout(group, &specs)?,
            None => npy::layout(&specs[0]),
        };
        let arrays = pin.ranges().iter().map(|it| (it.array.id, it.last_change.min(pin.version())));
        let identity =
            Arc::new(Identity { header: layout.header.clone(), arrays: arrays.collect() });
        let reads = specs.iter().map(|_| OnceLock::new()).collect();
        Ok(Self { pool: pool.clone(), layout, pin, reads, identity, modified_s })
    }

    pub(super) fn len(&self) -> u64 {
        self.layout.len
    }

    /// Those of some bytes that the file has.
    pub(super) fn read(&self, bytes: Range<u64>) -> Result<Vec<u8>> {
        let mut out = vec![0; bytes.end.min(self.len()).saturating_sub(bytes.start) as usize];
        self.layout.read(bytes.start, &mut out, |array, from, out| self.load(array, from, out))?;
        Ok(out)
    }

    fn load(&self, array: usize, from: u64, out: &mut [u8]) -> Result<()> {
        if let Some(read) = self.reads[array].get() {
            return read.read_into(0, from, out);
        }
        let Opened { array: info, .. } = &self.pin.ranges()[array];
        let begin = |index| begin(&self.pool, [(info.id, index)], Some(self.pin.version()));
        match begin(Index::default()) {
            Ok(read) => self.reads[array].get_or_init(|| read).read_into(0, from, out),
            // The bytes that are wanted may not be among the lost ones.
            Err(Error::RangeLost { .. }) => {
                let (index, start) = cover(&info.spec, from..from + out.len() as u64);
                begin(index)?.read_into(0, from - start, out)
            }
            Err(error) => Err(error),
        }
    }
}

fn begin(
    pool: &Pool,
    ranges: impl IntoIterator<Item = (ArrayId, Index)>,
    at: Option<Version>,
) -> Result<Transaction> {
    let declare =
        |(array, index)| (Declared { array, intent: Intent::Read(index) }, Hints::default());
    let ranges: Vec<_> = ranges.into_iter().map(declare).collect();
    pool.begin(&ranges, BeginOptions { at, ..BeginOptions::default() })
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
