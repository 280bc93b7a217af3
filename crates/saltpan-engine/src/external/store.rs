//! The Zarr stores that the pool writes: their names, and how an array is cut into their chunks.
//!
//! A store's folder has `data.zarr`, and beside it the table of each part and a note for people.

use std::fmt;
use std::ops::Range;

use saltpan_proto::{ArraySpec, SeriesId, TxnId};
use xxhash_rust::xxh3::xxh3_128;

/// A store is written and swapped in *parts* of up to so many chunks. Each is one series.
pub(crate) const PART_CHUNKS: u64 = 64;
/// To delete a store, a node asks about each of its parts.
pub(crate) const MOST_PARTS: u32 = 1 << 20;

/// A store has this folder from when the directory has recorded it, which is before its first chunk, until
/// the directory has released it. So one without it has never been mapped, or is half deleted.
pub(crate) const RECORDED: &str = "recorded";

/// A store has this folder once a pool that may be a copy has mapped it. Nothing says when the last of them
/// is done with it, so none deletes it.
pub(crate) const SHARED: &str = "shared";

/// The name of a store's folder. It says all that the directory must be asked about the store.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StoreName {
    pub owner: u32,
    /// The job during which it is written and swapped in.
    pub writer: TxnId,
    pub parts: u32,
    /// Drawn at random.
    pub seed: u64,
}

impl StoreName {
    /// `None` for any name that the pool has not made.
    pub fn parse(text: &str) -> Option<Self> {
        let [owner, writer, parts, seed] = Vec::from_iter(text.split('-')).try_into().ok()?;
        let name = Self {
            owner: owner.parse().ok()?,
            writer: writer.parse().ok()?,
            parts: parts.parse().ok().filter(|it| (1..=MOST_PARTS).contains(it))?,
            seed: u64::from_str_radix(seed, 16).ok()?,
        };
        (name.to_string() == text).then_some(name)
    }

    pub fn series(&self, part: u32) -> SeriesId {
        SeriesId::of_store(self.seed, part)
    }
}

impl fmt::Display for StoreName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{}-{}-{:016x}", self.owner, self.writer, self.parts, self.seed)
    }
}

/// What a `Fingerprint::Checksum` has of a chunk's decoded bytes.
pub(crate) fn checksum(values: &[u8]) -> [u64; 2] {
    let sum = xxh3_128(values);
    [(sum >> 64) as u64, sum as u64]
}

/// A regular grid of chunks, each of which is one run of the array's bytes: it is 1 along the first few
/// axes, is cut along the next, and is whole along the rest.
pub(crate) struct ChunkGrid {
    /// A chunk's lengths.
    pub shape: Vec<u64>,
    /// A chunk's size. The last along the cut axis is padded to it.
    pub chunk_bytes: u64,
    /// How many chunks there are along each axis.
    counts: Vec<u64>,
    /// The size of the cut axis with all those after it.
    slab_bytes: u64,
}

impl ChunkGrid {
    /// Its chunks are as even as can be, and have up to `most_bytes` or one element.
    pub fn new(spec: &ArraySpec, most_bytes: u64) -> Self {
        let (mut shape, mut chunk_bytes) = (vec![1; spec.shape.len()], spec.item_bytes);
        let mut slab_bytes = chunk_bytes;
        for (axis, length) in spec.shape.iter().map(|&it| it.max(1)).enumerate().rev() {
            let count = length.div_ceil((most_bytes / chunk_bytes).max(1));
            shape[axis] = length.div_ceil(count);
            (slab_bytes, chunk_bytes) =
                (chunk_bytes.saturating_mul(length), chunk_bytes * shape[axis]);
            if count > 1 {
                break;
            }
        }
        let counts = spec.shape.iter().zip(&shape).map(|(all, &one)| all.div_ceil(one)).collect();
        Self { shape, chunk_bytes, counts, slab_bytes }
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().fold(1, |all, &it| all.saturating_mul(it))
    }

    /// The array's bytes in the chunk of this number. Chunks are numbered in C order.
    pub fn bytes_of(&self, number: u64) -> Range<u64> {
        let in_slab = self.slab_bytes.div_ceil(self.chunk_bytes);
        let slab_start = number / in_slab * self.slab_bytes;
        let start = slab_start + number % in_slab * self.chunk_bytes;
        start..(start + self.chunk_bytes).min(slab_start + self.slab_bytes)
    }

    /// Its key in Zarr 3's default encoding.
    pub fn key_of(&self, mut number: u64) -> String {
        let mut key = String::new();
        for count in self.counts.iter().rev() {
            key.insert_str(0, &format!("/{}", number % count));
            number /= count;
        }
        format!("c{key}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_make_up_the_array_in_order() {
        for shape in [&[][..], &[1], &[1000], &[7, 3], &[3, 0, 5], &[5, 11, 13], &[2, 3, 101, 1]] {
            for most_bytes in [1, 4, 50, 64, 600, 1 << 20] {
                let spec = ArraySpec { item_bytes: 4, ..ArraySpec::of_bytes("a", shape) };
                let grid = ChunkGrid::new(&spec, most_bytes);
                assert!(grid.chunk_bytes <= most_bytes.max(4));
                let end = (0..grid.count()).map(|it| grid.bytes_of(it)).fold(0, |end, bytes| {
                    assert!(bytes.start == end && bytes.end > end);
                    bytes.end
                });
                assert_eq!(end, spec.bytes(), "{shape:?} in {most_bytes}");
            }
        }
    }

    /// Stores that exist would be deleted if their names came to mean other series.
    #[test]
    fn a_name_keeps_its_series() {
        let name = StoreName::parse("1000-2.17.5-3-00000000000000ff").unwrap();
        assert_eq!(name.series(2), SeriesId([2_971_919_307, 2_368_364_775, 0xe87e_4a41]));
        assert!(name.series(2).is_archived());
        assert!(StoreName::parse("1000-2.17.5-0-00000000000000ff").is_none());
        assert!(StoreName::parse("1000-2.17.5-3-ff").is_none());
    }
}
