//! Who may put more on this node's flash.

use saltpan_proto::share::{
    Limit, OPERATOR_FLASH_PERCENT, Payer, USERS_FLASH_PERCENT, is_within_share,
};
use saltpan_proto::{PAGE_BYTES, ShardKey, TxnId};

use super::flash_shares::{FlashShares, State};
use super::peer::Failure;
use super::placed::has_lapsed;
use crate::node::Node;

/// A user's temporaries take at most as much flash as they leave free, since repair may need it.
const TEMPORARY_FACTOR: u64 = 1;
/// A rewrite needs room for both versions until it commits, and then frees the old one. So uncommitted
/// writes may come closer to filling the flash than what the directory lets a user keep.
const COMMIT_FACTOR: u64 = 31;
/// However small a user's quota is, it allows this much on each node that is not committed.
const LEAST_QUOTA_BYTES: u64 = 32 << 20;

/// What a new shard is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ShardUse {
    Commit,
    Temporary,
}

/// Where the flash for a shard comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Room {
    Ordinary,
    WriteReserve,
}

/// A charge for a shard that is being put. It is taken back unless it is [kept](Self::keep).
pub(crate) struct Admitted<'a> {
    shares: &'a FlashShares,
    key: Option<ShardKey>,
}

impl Admitted<'_> {
    pub fn keep(mut self) {
        self.key = None;
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.key.into_iter().for_each(|key| self.shares.forget(key));
    }
}

/// Charges `payer` for a shard before it is put, so that puts which run together cannot all take
/// the last of a share.
pub(crate) fn admit(
    node: &Node,
    (payer, shard_use): (Payer, ShardUse),
    key: ShardKey,
    bytes: u64,
) -> Result<Admitted<'_>, Failure> {
    let mut state = node.flash_shares.0.lock();
    let freed_bytes = if payer == Payer::Repair { replaced_bytes(node, key, bytes) } else { 0 };
    let room = check(node, &mut state, (payer, shard_use), bytes, freed_bytes)?;
    *node.written_by.lock().entry(payer).or_default() += bytes;
    if state.report_from_bytes.take_if(|&mut from| used_bytes(node) + bytes > from).is_some() {
        node.lease.news.notify_one();
    }
    let mut admitted = Admitted { shares: &node.flash_shares, key: None };
    if room == Room::WriteReserve && !node.store.contains(&key) {
        state.reserve.charge(payer, key, on_flash(bytes));
        admitted.key = Some(key);
    }
    if let Payer::User(uid) = payer
        && state.charge(uid, key, bytes)
    {
        admitted.key = Some(key);
    }
    Ok(admitted)
}

/// Whether a shard of `bytes` for a commit could be admitted now. What it replaces is not yet known.
pub(crate) fn check_room(node: &Node, payer: Payer, bytes: u64) -> Result<(), Failure> {
    check(node, &mut node.flash_shares.0.lock(), (payer, ShardUse::Commit), bytes, bytes).map(drop)
}

/// For a heartbeat: about how much a user who has nothing uncommitted here could be given now. The next
/// heartbeat comes early if an eighth of that goes.
pub(crate) fn room_for_writers(node: &Node) -> u64 {
    let (capacity_bytes, used_bytes) = (node.store.capacity_bytes(), used_bytes(node));
    let ordinary_bytes = (capacity_bytes / 100 * USERS_FLASH_PERCENT).saturating_sub(used_bytes);
    let mut state = node.flash_shares.0.lock();
    let room_bytes = (ordinary_bytes + state.reserve.free_bytes())
        .min(capacity_bytes.saturating_sub(used_bytes));
    state.report_from_bytes = Some(used_bytes + room_bytes / 8).filter(|_| room_bytes > 0);
    room_bytes
}

/// Frees a shard that the directory has called garbage. If it was of an old version, writers get its room back.
pub(crate) fn collect_shard(node: &Node, key: ShardKey) {
    // Repair frees one cut of an extent only once another has taken the room.
    let is_only_cut = node.store.keys_of(key.name.extent..=key.name.extent) == [key];
    let bytes = node.store.shard_bytes(key).filter(|_| is_only_cut);
    let users_bytes = node.store.capacity_bytes() / 100 * USERS_FLASH_PERCENT;
    let mut state = node.flash_shares.0.lock();
    if let Some(bytes) = bytes.filter(|_| !state.shards.contains_key(&key)) {
        let freed_bytes = on_flash(bytes) + repaired_by_rewrite(node, bytes);
        let freed_bytes = freed_bytes.saturating_sub(state.reserve.release(key));
        state.reserve.handle_freed(freed_bytes, used_bytes(node).saturating_sub(users_bytes));
    }
    drop(state);
    node.delete_shard(key);
}

/// While data lacks shards, a rewrite adds more to the nodes in service than it frees there, which repair
/// would have added otherwise. This is at most so much for `freed_bytes`, if stripes get narrower too.
fn repaired_by_rewrite(node: &Node, freed_bytes: u64) -> u64 {
    if !node.flash_turns.is_repair_due() {
        return 0;
    }
    let serving = node.roster.membership().members.values().filter(|it| it.takes_shards()).count();
    2 * freed_bytes * count_nodes_out(node) as u64 / serving.max(1) as u64
}

/// Cached shards give way to any other.
fn used_bytes(node: &Node) -> u64 {
    let free_bytes = node.store.free_bytes().saturating_add(node.cache.bytes());
    node.store.capacity_bytes().saturating_sub(free_bytes)
}

/// `freed_bytes` are those that a repair will free here once it is published.
fn check(
    node: &Node,
    state: &mut State,
    (payer, shard_use): (Payer, ShardUse),
    bytes: u64,
    freed_bytes: u64,
) -> Result<Room, Failure> {
    if shard_use == ShardUse::Commit && node.store.has_no_drive() {
        return Err(Failure::NoDrive);
    }
    let percent = match payer {
        Payer::Repair => 100,
        Payer::Operator => OPERATOR_FLASH_PERCENT,
        Payer::User(_) => USERS_FLASH_PERCENT,
    };
    node.cache.make_room(bytes);
    let capacity_bytes = node.store.capacity_bytes();
    let room_bytes = capacity_bytes / 100 * percent;
    let used_bytes = used_bytes(node);
    let (total_bytes, nodes_out) = (used_bytes.saturating_add(bytes), count_nodes_out(node));
    state.reserve.follow(nodes_out, used_bytes, capacity_bytes);
    if payer == Payer::Repair {
        let kept_bytes = state.reserve.kept_bytes(nodes_out, capacity_bytes);
        let fits = total_bytes.saturating_add(kept_bytes.saturating_sub(freed_bytes)) <= room_bytes;
        return fits.then_some(Room::Ordinary).ok_or(Failure::Full);
    }
    let fits_reserve =
        total_bytes <= capacity_bytes && state.reserve.has_room(payer, on_flash(bytes));
    let Payer::User(uid) = payer else {
        let ordinary = (total_bytes <= room_bytes).then_some(Room::Ordinary);
        let is_displaced = nodes_out > 0 || used_bytes > room_bytes;
        let reserve = (fits_reserve && is_displaced).then_some(Room::WriteReserve);
        return ordinary.or(reserve).ok_or(Failure::Full);
    };
    let held = &state.bytes_by_user.entry(uid).or_default().clone();
    let held_bytes = held.get().saturating_add(bytes);
    let factor = if shard_use == ShardUse::Temporary { TEMPORARY_FACTOR } else { COMMIT_FACTOR };
    let quota_bytes = node.roster.membership().quotas.get(&uid).copied().unwrap_or(u64::MAX);
    // Twice, because the shards of a commit are counted until this node hears of it.
    let most_bytes = quota_bytes.max(LEAST_QUOTA_BYTES).saturating_mul(2);
    // What is kept for silent nodes is the pool's to pay for, so no quota is a reason to release it.
    let fits_quota = held_bytes <= most_bytes
        || held_bytes.saturating_sub(lapsed_bytes(node, state, uid)) <= most_bytes;
    if fits_quota && is_within_share(held_bytes, total_bytes, room_bytes, factor) {
        Ok(Room::Ordinary)
    } else if fits_quota && fits_reserve {
        Ok(Room::WriteReserve)
    } else if held.get() == 0 {
        Err(Failure::Full)
    } else {
        node.refusals.note(uid, Limit::UncommittedFlash, held, node.host.now());
        Err(if fits_quota { Failure::OverShare } else { Failure::OverQuota })
    }
}

/// About how large this node's shard is of another cut of the same extent, if it has one.
fn replaced_bytes(node: &Node, key: ShardKey, bytes: u64) -> u64 {
    let keys = node.store.keys_of(key.name.extent..=key.name.extent);
    let is_other_cut =
        |it: &&ShardKey| it.name.data != key.name.data && !it.placed_by.is_read_only();
    let data = keys.iter().filter(is_other_cut).map(|it| it.name.data).max();
    data.map_or(0, |data| bytes * u64::from(key.name.data) / u64::from(data.max(1)))
}

fn on_flash(bytes: u64) -> u64 {
    bytes.next_multiple_of(PAGE_BYTES)
}

fn count_nodes_out(node: &Node) -> usize {
    let membership = node.roster.membership();
    membership.members.values().filter(|it| it.is_storage_node() && !it.takes_shards()).count()
}

/// What is here of a user's transactions whose nodes have lost their leases.
fn lapsed_bytes(node: &Node, state: &State, uid: u32) -> u64 {
    let membership = node.roster.membership();
    let is_lapsed = |by: TxnId| has_lapsed(&membership, by.node, by.incarnation);
    let lapsed = state.shards.iter().filter(|(key, it)| it.0 == uid && is_lapsed(key.placed_by));
    lapsed.map(|(_, it)| it.1).sum()
}
