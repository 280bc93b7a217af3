//! Series: the unit of bookkeeping.
//!
//! An extent is small because it is built in memory. What a transaction writes in order is one
//! series of extents, with one record and one run of offsets, so the map grows with the number of
//! writers and not with the number of bytes.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::extent::lost_ranges;
use crate::ids::mix;
use crate::{Extent, Holder, Layout, NodeId, SeriesId, ShardKey, TxnId};

/// A layout and its holders, which many extents of a series share.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HolderSet {
    /// How each of those extents is cut.
    pub layout: Layout,
    /// As in [`Extent::holders`], except that each extent starts at its own place in the list.
    pub holders: Vec<Option<Holder>>,
}

impl HolderSet {
    /// The holders that have not reported their shards missing.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.holders.iter().flatten().map(|holder| holder.node)
    }

    /// See [`Extent::spares`].
    pub fn spares(&self, reachable: impl Fn(NodeId) -> bool) -> i16 {
        self.nodes().filter(|&node| reachable(node)).count() as i16 - i16::from(self.layout.data)
    }
}

/// Extents whose bytes follow each other, and where they are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Series {
    /// Its identity. Each extent is named by this and its number.
    pub id: SeriesId,
    /// Goes up whenever a layout or a holder changes.
    pub generation: u32,
    sets: Vec<HolderSet>,
    /// By number.
    #[serde(serialize_with = "pack", deserialize_with = "unpack")]
    rows: Vec<Row>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Row {
    end: u64,
    compressed_len: Option<NonZeroU32>,
    /// [`NO_SET`] for an extent that has been freed, or was overwritten before its commit.
    set: u16,
    /// The place in the set of the first shard's holder. Parity rotates, and that makes no new set.
    rotation: u8,
}

const NO_SET: u16 = u16::MAX;

/// One extent of a series, without a copy of its holders.
#[derive(Clone, Debug)]
pub struct ExtentRef<'a> {
    /// Its number in the series.
    pub number: u32,
    /// Its offsets in the series.
    pub bytes: Range<u64>,
    /// Its place in [`Series::sets`].
    pub set_number: usize,
    /// That set.
    pub set: &'a HolderSet,
    row: Row,
    is_external: bool,
}

impl ExtentRef<'_> {
    /// Its size in bytes.
    pub fn plain_len(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }

    /// Its size after compression.
    pub fn stored_len(&self) -> u64 {
        self.row.compressed_len.map_or(self.plain_len(), |len| len.get().into())
    }

    /// The size of each of its shards.
    pub fn shard_bytes(&self) -> u64 {
        self.set.layout.shard_bytes(self.stored_len())
    }

    /// Whether any extent may have this size.
    pub fn has_possible_size(&self) -> bool {
        let (len, compressed_len) = (self.plain_len(), self.row.compressed_len);
        (1..=u64::from(u32::MAX)).contains(&len)
            && match compressed_len {
                Some(it) => self.is_external || u64::from(it.get()) > Extent::index_bytes(len),
                None => !self.is_external,
            }
    }

    /// Its offsets in the series that cannot be read if only the holders at the `present` places of
    /// its set answer. Those must be too few to decode it.
    pub fn lost(&self, present: &[bool]) -> impl Iterator<Item = Range<u64>> {
        let (start, rotation) = (self.bytes.start, usize::from(self.row.rotation));
        let has_shard = move |position| present[(position + rotation) % present.len()];
        let is_compressed = self.row.compressed_len.is_some();
        lost_ranges(self.set.layout, self.plain_len(), is_compressed, has_shard)
            .map(move |lost| start + lost.start..start + lost.end)
    }
}

impl Series {
    /// The most extents in a series. It bounds the work that one entry of a map can cause.
    pub const MAX_EXTENTS: u32 = 4096;

    /// The series of these extents, which are all of one, ascend, and are at least one.
    pub fn of(extents: &[Extent]) -> Self {
        let id = extents[0].id.series();
        let mut series = Self { id, generation: 0, sets: Vec::new(), rows: Vec::new() };
        for extent in extents {
            let gap = Row { end: series.bytes(), compressed_len: None, set: NO_SET, rotation: 0 };
            series.rows.resize(extent.id.number() as usize, gap);
            let (end, compressed_len) = (gap.end.saturating_add(extent.len), extent.compressed_len);
            series.rows.push(Row { end, compressed_len, ..gap });
        }
        series.set_holders(extents);
        series
    }

    /// Its size, counting the extents that have been freed.
    pub fn bytes(&self) -> u64 {
        self.rows.last().map_or(0, |row| row.end)
    }

    /// If it is external, what its tables of chunks take.
    pub fn table_bytes(&self) -> u64 {
        if self.id.is_external() { self.extents().map(|it| it.stored_len()).sum() } else { 0 }
    }

    /// One more than the number of its last extent.
    pub fn count(&self) -> u32 {
        self.rows.len() as u32
    }

    /// The sets that its extents lie on.
    pub fn sets(&self) -> &[HolderSet] {
        &self.sets
    }

    /// An extent's offsets in the series, even if it has been freed. Its number must be in range.
    pub fn bytes_of(&self, number: u32) -> Range<u64> {
        let start = number.checked_sub(1).map_or(0, |before| self.rows[before as usize].end);
        start..self.rows[number as usize].end
    }

    /// The numbers of the extents that these offsets lie in.
    pub fn numbers_of(&self, bytes: &Range<u64>) -> Range<u32> {
        let first = self.rows.partition_point(|row| row.end <= bytes.start);
        let last = self.rows.partition_point(|row| row.end < bytes.end);
        first as u32..self.count().min(last as u32 + u32::from(!bytes.is_empty()))
    }

    /// An extent, unless it has been freed.
    pub fn get(&self, number: u32) -> Option<ExtentRef<'_>> {
        let (&row, set_number) = self.rows.get(number as usize).map(|it| (it, it.set.into()))?;
        let set = self.sets.get(set_number)?;
        let (bytes, is_external) = (self.bytes_of(number), self.id.is_external());
        Some(ExtentRef { number, bytes, set_number, set, row, is_external })
    }

    /// The extents that have not been freed.
    pub fn extents(&self) -> impl Iterator<Item = ExtentRef<'_>> {
        (0..self.count()).filter_map(|number| self.get(number))
    }

    /// An extent's descriptor, unless it has been freed.
    pub fn descriptor(&self, number: u32) -> Option<Extent> {
        let extent = self.get(number)?;
        let mut holders = extent.set.holders.clone();
        holders.rotate_left(usize::from(extent.row.rotation).min(extent.set.holders.len()));
        Some(Extent {
            id: self.id.extent(number),
            len: extent.plain_len(),
            compressed_len: extent.row.compressed_len,
            layout: extent.set.layout,
            holders,
            generation: self.generation,
        })
    }

    /// Gives some of its extents the layouts and the holders of these descriptors.
    pub fn set_holders(&mut self, extents: &[Extent]) {
        let mut numbers: BTreeMap<_, _> = self.sets.iter().cloned().zip(0..).collect();
        for Extent { id, layout, holders, .. } in extents {
            let least = (0..holders.len()).min_by_key(|&at| holders[at].map(|it| it.node));
            let (mut holders, least) = (holders.clone(), least.unwrap_or(0));
            holders.rotate_left(least);
            let row = &mut self.rows[id.number() as usize];
            row.rotation = ((holders.len() - least) % holders.len().max(1)) as u8;
            let set = HolderSet { layout: *layout, holders };
            row.set = *numbers.entry(set).or_insert_with_key(|set| {
                self.sets.push(set.clone());
                self.sets.len() as u16 - 1
            });
        }
        self.drop_unused_sets();
    }

    /// Forgets where these extents are. The others keep their offsets.
    pub fn free(&mut self, numbers: &[u32]) {
        numbers.iter().for_each(|&number| self.rows[number as usize].set = NO_SET);
        self.drop_unused_sets();
    }

    fn drop_unused_sets(&mut self) {
        let mut old: Vec<_> = self.sets.drain(..).map(|set| (Some(set), NO_SET)).collect();
        for row in &mut self.rows {
            if let Some((set, number)) = old.get_mut(usize::from(row.set)) {
                if let Some(set) = set.take() {
                    *number = self.sets.len() as u16;
                    self.sets.push(set);
                }
                row.set = *number;
            }
        }
        self.sets.shrink_to_fit();
        self.rows.shrink_to_fit();
    }

    /// The shards that a job has placed on a node, ascending.
    pub fn shards_on(&self, node: NodeId, placed_by: TxnId) -> impl Iterator<Item = ShardKey> {
        let holder = Some(Holder { node, placed_by });
        let place_in = |set: &HolderSet| set.holders.iter().position(|&it| it == holder);
        let places: Vec<_> = self.sets.iter().map(place_in).collect();
        self.rows.iter().zip(0..).filter_map(move |(row, number)| {
            let place = (*places.get(usize::from(row.set))?)?;
            let HolderSet { layout, holders } = &self.sets[usize::from(row.set)];
            let position =
                (place + 256 * holders.len() - usize::from(row.rotation)) % holders.len();
            Some(ShardKey { name: layout.shard_name(self.id.extent(number), position), placed_by })
        })
    }

    /// For each set that has too few `reachable` holders to decode, which of them are.
    pub fn sets_beyond_repair(&self, reachable: impl Fn(NodeId) -> bool) -> Vec<Option<Vec<bool>>> {
        let is_present = |holder: &Option<Holder>| holder.is_some_and(|it| reachable(it.node));
        let present = |set: &HolderSet| set.holders.iter().map(is_present).collect();
        self.sets.iter().map(|set| (set.spares(&reachable) < 0).then(|| present(set))).collect()
    }

    /// The runs of `bytes` that cannot be read from the nodes that are `reachable`, ascending.
    pub fn unreadable(
        &self,
        bytes: &Range<u64>,
        reachable: impl Fn(NodeId) -> bool,
    ) -> Vec<Range<u64>> {
        let (sets, mut runs) = (self.sets_beyond_repair(reachable), Vec::<Range<u64>>::new());
        for extent in self.numbers_of(bytes).filter_map(|number| self.get(number)) {
            let Some(present) = &sets[extent.set_number] else { continue };
            for lost in extent.lost(present) {
                let lost = lost.start.max(bytes.start)..lost.end.min(bytes.end);
                match runs.last_mut() {
                    _ if lost.is_empty() => {}
                    Some(last) if last.end == lost.start => last.end = lost.end,
                    _ => runs.push(lost),
                }
            }
        }
        runs
    }
}

/// Each length is written as its difference from the one before, which is mostly none.
type PackedRow = (i64, u32, u16, u8);

fn pack<S: Serializer>(rows: &[Row], serializer: S) -> Result<S::Ok, S::Error> {
    let (mut end, mut len) = (0, 0u64);
    serializer.collect_seq(rows.iter().map(|row| -> PackedRow {
        let last_len = std::mem::replace(&mut len, row.end - std::mem::replace(&mut end, row.end));
        let compressed_len = row.compressed_len.map_or(0, NonZeroU32::get);
        (len.wrapping_sub(last_len) as i64, compressed_len, row.set, row.rotation)
    }))
}

fn unpack<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Row>, D::Error> {
    let (mut end, mut len) = (0u64, 0u64);
    let row = |&(longer_by, compressed_len, set, rotation): &PackedRow| {
        len = len.wrapping_add_signed(longer_by);
        end = end.saturating_add(len);
        Row { end, compressed_len: NonZeroU32::new(compressed_len), set, rotation }
    };
    Ok(Vec::deserialize(deserializer)?.iter().map(row).collect())
}

/// Names the shards of one series that one job has placed on a node. A node and the directory
/// compare their lists by these, and name single shards only where the lists differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SeriesKey {
    /// The series.
    pub series: SeriesId,
    /// See [`ShardKey::placed_by`].
    pub placed_by: TxnId,
}

impl SeriesKey {
    /// The key that covers a shard.
    pub fn of(key: ShardKey) -> Self {
        Self { series: key.name.extent.series(), placed_by: key.placed_by }
    }

    /// Sums up some of the shards that one key covers, in any order.
    pub fn digest(shards: impl Iterator<Item = ShardKey>) -> u64 {
        let word = |ShardKey { name, .. }| {
            u64::from(name.extent.number()) << 16
                | u64::from(name.data) << 8
                | u64::from(name.index)
        };
        shards.map(|key| mix(0, word(key))).fold(0, u64::wrapping_add)
    }
}

/// Shards that a node may delete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Garbage {
    /// They are among these,
    pub key: SeriesKey,
    /// and are of the extents with these numbers.
    pub numbers: Range<u32>,
}
