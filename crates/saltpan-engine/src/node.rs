//! The state that all of an engine's tasks share.
//!
//! Each part is a type that knows nothing of [`Node`], and is imported from its own file. The code that
//! works on several parts takes a `Node`, and so stands above this file: imports run one way.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use saltpan_consensus::{Control, Freshness, Timeout};
use saltpan_flash::{Durability, ShardStore, StoreError};
use saltpan_proto::directory::{Answer, Applied, Command, Membership, NodeState, Query};
use saltpan_proto::share::Payer;
use saltpan_proto::status::Dependant;
use saltpan_proto::{ArrayId, Error, Result, SeriesId, ShardKey, TxnId};
use saltpan_runtime::{Counter, Host, Network, PooledShares};
use tokio::sync::{Notify, Semaphore};

use crate::budget::ByteSemaphore;
use crate::config::Config;
use crate::external::state::External;
use crate::flash_turns::FlashTurns;
use crate::maintenance::garbage_candidates::GarbageCandidates;
use crate::membership::aborts::Aborts;
use crate::membership::ids::Ids;
use crate::membership::lease::Lease;
use crate::membership::open_writes::OpenWrites;
use crate::membership::pins::Pins;
use crate::membership::roster::Roster;
use crate::outbox::Outbox;
use crate::programs::Programs;
use crate::refusals::Refusals;
use crate::registry::Registry;
use crate::residents::Residents;
use crate::shards::bulk_writers::BulkWriters;
use crate::shards::cache::ShardCache;
use crate::shards::cache_policy::CachePolicy;
use crate::shards::flash_shares::FlashShares;
use crate::shards::inbox::Inbox;
use crate::shards::index_cache::IndexCache;
use crate::shards::partial_puts::PartialPuts;
use crate::shards::referrals::Referrals;
use crate::shards::series_cache::SeriesCache;
use crate::shards::small_waits::SmallWaits;
use crate::stranded::Stranded;
use crate::throughput::Throughput;
use crate::transaction::begin_queue::BeginQueue;
use crate::transaction::map::MapCache;
use crate::transaction::recent_arrays::RecentArrays;
use crate::transaction::unsaved::Catalog;
use crate::transaction::usual_sizes::UsualSizes;
use crate::waiting::Waiting;

/// How long a call waits for the directory. It outlasts a failover, and leaves time to answer
/// within the promised ten seconds.
pub(crate) const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(8);
/// The same, for a call that has no promised end: an overloaded directory slows it down, and does not fail it.
pub(crate) const IN_ITS_TURN: Timeout = Timeout::unless_queued(DIRECTORY_TIMEOUT);
/// How many extents all tasks decode lost shards of at once. The others queue here, and not at the node's port.
pub(crate) const REBUILDS_AT_ONCE: usize = 4;
/// Longer than an end call, whose own deadline cuts the wait for a record's answer short.
pub(crate) const UNTIL_STOPPED: Duration = Duration::from_secs(60);

/// A user with their groups and job, a batch, each range's array and intent, and whether each intent reads and writes.
pub(crate) type CohortKey =
    (saltpan_proto::User, Option<TxnId>, Vec<(ArrayId, u8)>, Vec<[bool; 2]>);

pub(crate) struct Node {
    pub config: Config,
    pub host: Host,
    pub network: Arc<dyn Network>,
    pub control: Control,
    pub store: ShardStore,
    pub lease: Lease,
    pub ids: Ids,
    pub aborts: Aborts,
    pub roster: Roster,
    pub pins: Pins,
    pub attempts: crate::transaction::attempts::Attempts,
    pub open_writes: OpenWrites,
    pub begins: BeginQueue,
    /// The small ranges that may share extents, by user, array and batch.
    pub pack_groups: Registry<(u32, ArrayId, Option<TxnId>)>,
    /// The transactions that may share log entries.
    pub cohorts: Registry<CohortKey>,
    /// Their keys have no batch, since each step may have its own.
    pub cohort_sizes: UsualSizes<CohortKey>,
    pub waiting: Waiting,
    /// What jobs have written here since their last saves, and how much of that is in memory.
    pub unsaved: Catalog,
    pub residents: Arc<Residents>,
    pub recent_arrays: RecentArrays,
    pub maps: Mutex<MapCache>,
    pub series: Arc<SeriesCache>,
    pub referrals: Mutex<Referrals>,
    pub frame_indexes: IndexCache,
    pub external: External,
    /// Shards that others are sending here.
    pub inbox: Inbox,
    pub bulk_writers: BulkWriters,
    pub partial_puts: PartialPuts,
    pub cache: ShardCache,
    pub cache_policy: Mutex<CachePolicy>,
    /// Series that have arrived, and that the directory has not yet listed or called garbage.
    pub garbage_candidates: GarbageCandidates,
    /// What each user has on this flash that is not committed.
    pub flash_shares: FlashShares,
    pub flash_turns: FlashTurns,
    pub refusals: Refusals,
    /// Lists its programs, for status.
    pub programs: OnceLock<Box<dyn Programs>>,
    /// The shard bytes that its flash has taken for each payer.
    pub written_by: Mutex<BTreeMap<Payer, u64>>,
    /// Wakes the scrub.
    pub damage_found: Notify,
    /// Extents being filled or sent.
    pub outbox: Outbox,
    pub small_waits: SmallWaits,
    /// Held by the one waiting program that asks whether holders have fallen silent.
    pub watching_holders: tokio::sync::Mutex<()>,
    pub throughput: Throughput,
    /// Extents that no flash has taken, until their programs take the bytes back.
    pub stranded: Stranded,
    /// Bytes on their way here.
    pub fetching: ByteSemaphore,
    /// Turns to read for a repair. Each is taken before any room in the outbox.
    pub rebuilding: Semaphore,
    /// What is fetched for plans that are put together from many parts.
    pub assembling: PooledShares<Payer>,
    /// The records of end calls that have many pieces.
    pub recording: PooledShares<Payer>,
    /// For work that is skipped if there is no room: compressing blocks before they have room in the
    /// outbox, and gathering the edges of tiles.
    pub staging: ByteSemaphore,
    /// Bytes read from this flash for others.
    pub serving: ByteSemaphore,
    /// Counts the threads that have an extent open for themselves.
    pub thread_streams: ByteSemaphore,
    /// Range lookups, which are too frequent to count by name.
    pub lookups: Counter,
}

impl Node {
    /// The flash that the pool may count on for shards.
    pub fn offered_flash_bytes(&self) -> u64 {
        if self.config.is_directory_only { 0 } else { self.store.capacity_bytes() }
    }

    /// An id for a transaction that will not commit.
    pub fn read_only_id(&self) -> TxnId {
        self.ids.next_read_only(self.config.node, self.lease.incarnation(), self.control.instance())
    }

    pub fn new(
        host: Host,
        network: Arc<dyn Network>,
        control: Control,
        store: ShardStore,
        config: Config,
    ) -> Self {
        let series = Arc::new(SeriesCache::new(config.memory_bytes));
        Self {
            lease: Lease::default(),
            ids: Ids::default(),
            aborts: Aborts::default(),
            roster: Roster::new(control.last_membership()),
            pins: Pins::default(),
            attempts: Default::default(),
            pack_groups: Registry::new(),
            cohorts: Registry::new(),
            cohort_sizes: UsualSizes::default(),
            open_writes: OpenWrites::default(),
            begins: BeginQueue::default(),
            waiting: Waiting::default(),
            unsaved: Catalog::default(),
            residents: Residents::new(&host, config.memory_bytes / 4),
            recent_arrays: RecentArrays::default(),
            maps: Mutex::new(MapCache::new(config.memory_bytes, &control, &host, &series)),
            series,
            referrals: Mutex::new(Referrals::new(config.memory_bytes)),
            external: External::new(config.memory_bytes),
            frame_indexes: IndexCache::new(config.memory_bytes),
            inbox: Inbox::new(config.transfer_bytes()),
            bulk_writers: BulkWriters::default(),
            partial_puts: PartialPuts::default(),
            cache_policy: Mutex::new(CachePolicy::new(config.memory_bytes)),
            cache: ShardCache::new(store.clone(), &config, host.metrics()),
            garbage_candidates: GarbageCandidates::default(),
            flash_shares: FlashShares::default(),
            flash_turns: FlashTurns::new(),
            programs: OnceLock::new(),
            written_by: Mutex::default(),
            refusals: Refusals::default(),
            damage_found: Notify::new(),
            outbox: Outbox::new(config.outbox_bytes(), config.extent_bytes(config.data_shards))
                .with_ranks_room(config.ranks_room_bytes()),
            small_waits: SmallWaits::default(),
            watching_holders: tokio::sync::Mutex::default(),
            throughput: Throughput::new(),
            stranded: Stranded::new(config.outbox_bytes()),
            staging: ByteSemaphore::new(3 * config.transfer_bytes()),
            fetching: ByteSemaphore::new(3 * config.transfer_bytes()),
            rebuilding: Semaphore::new(REBUILDS_AT_ONCE),
            assembling: PooledShares::new(2 * config.transfer_bytes(), 4 * config.transfer_bytes())
                .for_work_that_may_hang(),
            recording: PooledShares::new(config.memory_bytes / 16, config.memory_bytes / 8),
            thread_streams: ByteSemaphore::new(config.thread_streams()),
            serving: ByteSemaphore::new(config.transfer_bytes()),
            lookups: host.metrics().counter("lookups"),
            config,
            host,
            network,
            control,
            store,
        }
    }

    /// The programs that a drain waits for, if this node is draining in `membership`.
    pub fn dependants(&self, membership: &Membership) -> Vec<Dependant> {
        let own = membership.members.get(&self.config.node);
        // Reads may still begin on a node that is drained.
        let is_leaving =
            own.is_some_and(|it| matches!(it.state, NodeState::Draining | NodeState::Drained));
        self.programs.get().filter(|_| is_leaving).map_or(Vec::new(), |it| it.dependants())
    }

    /// Asks the directory, as of now.
    pub async fn ask(&self, query: Query) -> Result<Answer> {
        self.control.ask(query, Freshness::Newest, IN_ITS_TURN).await
    }

    /// Logs a command whose fate nobody needs to know if no answer comes.
    pub async fn submit(&self, command: Command) -> Result<Applied> {
        let answer = self.control.submit(command, IN_ITS_TURN).await;
        answer.map_err(|silence| Error::unavailable(silence.why))?
    }

    /// Puts a shard on this node's flash, in place of cached ones if it must.
    pub async fn store_shard(
        &self,
        key: ShardKey,
        shard: Bytes,
        durability: Durability,
    ) -> Result<(), StoreError> {
        // Without a clone, the shard's memory is free once it is written, before its sync.
        let again = (self.cache.bytes() > 0).then(|| shard.clone());
        let stored = self.store.put(key, shard, durability).await;
        // The disk may be shared, and so be full before the store is.
        if stored == Err(StoreError::Full)
            && self.cache.clear()
            && let Some(shard) = again
        {
            return self.store.put(key, shard, durability).await;
        }
        stored
    }

    /// Frees a shard on this node's flash.
    pub fn delete_shard(&self, key: ShardKey) {
        self.store.delete(key);
        self.flash_shares.forget(key);
        self.cache.remove_beside(key);
    }

    pub fn new_series_id(&self) -> SeriesId {
        let id = SeriesId([(); 3].map(|()| self.host.random() as u32));
        if id.is_external() { self.new_series_id() } else { id }
    }

    /// Runs `work`, and adds the microseconds that it takes to one of the node's counters.
    pub async fn timed<T>(&self, name: &'static str, work: impl Future<Output = T>) -> T {
        let started = self.host.now();
        let output = work.await;
        self.count(name, (self.host.now() - started).as_micros() as u64);
        output
    }

    /// Adds to one of the node's counters.
    pub fn count(&self, name: &'static str, amount: u64) {
        self.host.metrics().counter(name).add(amount);
    }
}
