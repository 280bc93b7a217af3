//! Every extent: who holds it, how much of it is still mapped, and whether it needs attention.

mod health;
mod holdings;
mod record;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range, RangeInclusive};
use std::sync::Arc;

use saltpan_proto::{
    ArrayId, Extent, ExtentId, Holder, NodeId, ShardKey, ShardName, TxnId, Version,
};
use serde::{Deserialize, Deserializer, Serialize};

use self::health::Health;
pub(crate) use self::health::Standing;
use self::holdings::Holdings;
pub(crate) use self::record::{Record, check_shape, malformed};
use crate::leaves::{Keyed, Leaves};
use crate::sets::set_member;
use crate::spans::hull;

/// The id is repeated beside the pointer, so that a search reads no record but the one it wants.
type Filed = (ExtentId, Arc<Record>);

impl Keyed for Filed {
    type Key = ExtentId;

    fn key(&self) -> ExtentId {
        self.0
    }
}

/// A snapshot holds the records and the standing; the indexes are built anew from them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub(crate) struct Extents {
    records: Leaves<Filed>,
    standing: Standing,
    /// Shards that their holders have lost, by the open transaction that placed them.
    missing: BTreeMap<TxnId, BTreeSet<(NodeId, ShardName)>>,
    #[serde(skip)]
    holdings: Holdings,
    #[serde(skip)]
    health: Health,
    #[serde(skip)]
    wasteful: BTreeSet<ExtentId>,
    /// Shards that the command being applied has unlisted.
    #[serde(skip)]
    freed: Vec<(NodeId, ShardKey)>,
}

impl<'de> Deserialize<'de> for Extents {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Stored {
            records: Leaves<Filed>,
            standing: Standing,
            missing: BTreeMap<TxnId, BTreeSet<(NodeId, ShardName)>>,
        }
        let Stored { records, standing, missing } = Stored::deserialize(deserializer)?;
        let mut extents = Self { standing, missing, ..Self::default() };
        for (_, record) in records.iter() {
            check_shape(&record.extent).map_err(serde::de::Error::custom)?;
            extents.index(record, true);
        }
        Ok(Self { records, ..extents })
    }
}

impl Extents {
    pub fn get(&self, id: ExtentId) -> Option<&Record> {
        self.records.get(id).map(|(_, record)| &**record)
    }

    fn get_mut(&mut self, id: ExtentId) -> Option<&mut Record> {
        self.records.get_mut(id).map(|(_, record)| Arc::make_mut(record))
    }

    /// A copy that shares the records and has no indexes: good only for a snapshot.
    pub fn frozen(&self) -> Self {
        let (records, standing) = (self.records.clone(), self.standing.clone());
        Self { records, standing, missing: self.missing.clone(), ..Self::default() }
    }

    pub fn shards(&self) -> u64 {
        self.holdings.shards()
    }

    /// An extent, if too few of its shards are in service to read all of it.
    pub fn unreadable(&self, id: ExtentId) -> Option<&Extent> {
        self.get(id).map(|record| &record.extent).filter(|it| self.standing.spares_left(it) < 0)
    }

    pub fn count(&self) -> u64 {
        self.records.len() as u64
    }

    pub fn standing(&self) -> &Standing {
        &self.standing
    }

    pub fn health(&self) -> &Health {
        &self.health
    }

    /// Extents that are mostly dead.
    pub fn wasteful(&self) -> &BTreeSet<ExtentId> {
        &self.wasteful
    }

    pub fn held_bytes(&self, node: NodeId) -> u64 {
        self.holdings.bytes(node)
    }

    /// The shard bytes on all nodes together.
    pub fn all_held_bytes(&self) -> u64 {
        self.holdings.all_bytes()
    }

    /// The extents of which `node` holds a shard, in order.
    pub fn held_by(&self, node: NodeId, from: Bound<ExtentId>) -> impl Iterator<Item = &Record> {
        self.holdings.of(node, from).filter_map(|id| self.get(id))
    }

    pub fn is_listed(&self, node: NodeId, key: ShardKey) -> bool {
        let record = self.get(key.name.extent);
        record.is_some_and(|record| record.extent.shards().any(|shard| shard == (node, key)))
    }

    /// The flash that `bytes` of an extent take, spare shards included.
    pub fn flash_bytes(&self, id: ExtentId, bytes: u64) -> u64 {
        self.get(id).map_or(0, |Record { extent, .. }| {
            let bytes = bytes * extent.stored_len() / extent.len;
            let (data, width) = (u64::from(extent.layout.data), extent.layout.width() as u64);
            bytes * width / data
        })
    }

    pub fn take_freed(&mut self) -> Vec<(NodeId, ShardKey)> {
        std::mem::take(&mut self.freed)
    }

    /// Adds an extent that [`refer`](Self::refer) will be told about. [`publish`](Self::publish)
    /// must follow in the same command.
    pub fn stage(&mut self, extent: Extent, scratch: bool, version: Version) {
        let record = Record {
            useful_bytes: extent.len,
            extent,
            scratch,
            shares_domain: false,
            uses: Vec::with_capacity(1),
            born: version,
            touched: version,
            moved: version,
            live_bytes: 0,
            kept_bytes: 0,
        };
        self.records.insert((record.extent.id, Arc::new(record)));
    }

    /// Notes the loss of a shard that is not listed yet, so that it never will be.
    pub fn note_missing(&mut self, node: NodeId, key: ShardKey) {
        self.missing.entry(key.placed_by).or_default().insert((node, key.name));
    }

    pub fn is_missing(&self, node: NodeId, key: ShardKey) -> bool {
        self.missing.get(&key.placed_by).is_some_and(|shards| shards.contains(&(node, key.name)))
    }

    /// Forgets what is noted for these transactions.
    pub fn close(&mut self, txns: RangeInclusive<TxnId>) {
        self.missing.extract_if(txns, |_, _| true).for_each(drop);
    }

    /// Notes that `len` of these `bytes` of `array` are now mapped to an extent.
    pub fn refer(&mut self, id: ExtentId, array: ArrayId, bytes: &Range<u64>, len: u64) {
        let Some((_, record)) = self.records.get_mut(id) else { return };
        let record = Arc::make_mut(record);
        // A batch refers to extents long after they were indexed, and may have lost some meanwhile.
        let is_lost = self.standing.spares_left(&record.extent) < 0;
        if is_lost {
            self.health.count(record, &self.standing, false);
        }
        record.live_bytes += len;
        record.kept_bytes += len;
        match record.uses.iter_mut().find(|(user, _)| *user == array) {
            Some((_, span)) => *span = hull(span, bytes),
            None => record.uses.push((array, bytes.clone())),
        }
        if is_lost {
            self.health.count(record, &self.standing, true);
        }
    }

    /// Indexes a staged extent, or frees it if nothing refers to it. The output of compaction
    /// gives `outdated_bytes`, and only those count as waste: padding would be there again after
    /// another rewrite.
    pub fn publish(&mut self, id: ExtentId, outdated_bytes: Option<u64>) {
        let Some(record) = self.get_mut(id) else { return };
        if let Some(outdated_bytes) = outdated_bytes {
            record.useful_bytes = record.live_bytes + outdated_bytes;
        }
        let Some((_, record)) = self.records.get(id).cloned() else { return };
        if record.kept_bytes == 0 {
            self.records.remove(id);
            self.freed.extend(record.extent.shards());
        } else {
            self.index(&record, true);
        }
    }

    /// Notes that only older versions map `bytes` of an extent. True if those were its last.
    pub fn retire(&mut self, id: ExtentId, bytes: u64, version: Version) -> bool {
        let Some(record) = self.get_mut(id) else { return false };
        record.live_bytes -= bytes;
        record.touched = version;
        let was_last = record.live_bytes == 0;
        self.wasteful.remove(&id);
        was_last
    }

    /// Notes that no version maps those retired bytes any more.
    pub fn release(&mut self, id: ExtentId, bytes: u64) {
        let Some(record) = self.get_mut(id) else { return };
        record.kept_bytes -= bytes;
        if record.kept_bytes > 0 {
            let is_wasteful = record.is_wasteful();
            set_member(&mut self.wasteful, id, is_wasteful);
        } else if let Some((_, record)) = self.records.remove(id) {
            self.index(&record, false);
            self.freed.extend(record.extent.shards());
        }
    }

    /// Gives an extent the layout and holders of `new`, and frees the shards that it drops.
    pub fn replace(&mut self, new: Extent, shares_domain: bool, moved: Version) {
        let Some((id, record)) = self.records.remove(new.id) else { return };
        let mut record = Arc::unwrap_or_clone(record);
        self.index(&record, false);
        let generation = record.extent.generation.wrapping_add(1);
        let old = std::mem::replace(&mut record.extent, Extent { generation, ..new });
        (record.shares_domain, record.moved) = (shares_domain, moved);
        self.index(&record, true);
        self.freed.extend(old.shards().filter(|&it| record.extent.shards().all(|kept| kept != it)));
        self.records.insert((id, Arc::new(record)));
    }

    /// Changes one holder. The shard that was there is not freed: an order to delete it
    /// could arrive after its disk has come back.
    pub fn set_holder(
        &mut self,
        id: ExtentId,
        position: usize,
        holder: Option<Holder>,
        shares_domain: bool,
    ) {
        let Some((id, record)) = self.records.remove(id) else { return };
        let mut record = Arc::unwrap_or_clone(record);
        self.index(&record, false);
        record.extent.holders[position] = holder;
        record.extent.generation = record.extent.generation.wrapping_add(1);
        record.shares_domain = shares_domain;
        self.index(&record, true);
        self.records.insert((id, Arc::new(record)));
    }

    /// Unlists a shard that its holder no longer has.
    pub fn forget_shard(&mut self, node: NodeId, key: ShardKey) {
        let listed = self.get(key.name.extent).filter(|_| self.is_listed(node, key));
        let place = listed.and_then(|record| {
            let mut holders = record.extent.holders.iter();
            let position = holders.position(|holder| holder.is_some_and(|it| it.node == node))?;
            Some((position, record.shares_domain))
        });
        if let Some((position, shares_domain)) = place {
            self.set_holder(key.name.extent, position, None, shares_domain);
        }
    }

    /// Judges anew the extents of the nodes whose standing has changed. All extents are judged only
    /// when the number of copies wanted changes, which takes a pool of under three nodes.
    pub fn set_standing(&mut self, new: Standing) {
        let old = std::mem::replace(&mut self.standing, new);
        let affected: BTreeSet<_> = if old.wanted_spares(false)
            == self.standing.wanted_spares(false)
        {
            let changed = self.holdings.nodes().filter(|&node| old.differs(&self.standing, node));
            changed.flat_map(|node| self.holdings.of(node, Bound::Unbounded)).collect()
        } else {
            self.records.iter().map(Filed::key).collect()
        };
        for (_, record) in affected.into_iter().filter_map(|id| self.records.get(id)) {
            self.health.count(record, &old, false);
            self.health.count(record, &self.standing, true);
        }
    }

    fn index(&mut self, record: &Record, add: bool) {
        if add {
            self.holdings.add(&record.extent);
        } else {
            self.holdings.remove(&record.extent);
        }
        self.health.count(record, &self.standing, add);
        set_member(&mut self.wasteful, record.extent.id, add && record.is_wasteful());
    }
}
