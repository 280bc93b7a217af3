//! What an import needs to know to tell, before it starts, that it will not fit.

use std::collections::{BTreeMap, BTreeSet};

use pyo3::prelude::*;
use saltpan_codec::{Encoder, FRAME_BYTES, Grain, Learnt};
use saltpan_proto::directory::{NodeState, ProgramsOnly};
use saltpan_proto::share::OPERATOR_FLASH_PERCENT;
use saltpan_proto::status::{NodeStatus, PoolStatus, UserStatus};

use crate::call::waiting;
use crate::connection::Connection;

/// A user's quota, and the pool's flash.
#[pyclass(frozen, get_all, module = "saltpan._native")]
pub struct Room {
    quota_bytes: Option<u64>,
    /// The user's arrays. Snapshots count towards a quota too, so at least this much of it is used.
    own_bytes: u64,
    /// Every user's arrays and old versions, before compression and coding.
    kept_bytes: u64,
    /// How far anyone may fill the flash. Unknown while a node that is in service does not answer.
    flash_bytes: Option<u64>,
    /// The shards on flash, among which some may be about to be freed.
    held_bytes: u64,
    /// The failure domains that have flash.
    domains: usize,
    /// By Unix group, its quota and how much of that is used.
    group_quotas: BTreeMap<u32, (u64, u64)>,
}

impl Room {
    fn of(status: PoolStatus, uid: u32) -> Option<Self> {
        let directory = status.directory.ok()?;
        let offered =
            |node: &NodeStatus| node.report.as_ref()?.counters.get("flash_capacity_bytes").copied();
        let keeps_data = |it: &&NodeStatus| {
            it.state != NodeState::Drained && it.programs_only != ProgramsOnly::Yes
        };
        let serving = || status.nodes.iter().filter(keeps_data);
        let holders = serving().filter(|node| offered(node) != Some(0));
        let flash_bytes: Option<u64> = serving().map(offered).sum();
        let kept = |user: &UserStatus| user.stored_bytes + user.old_version_bytes;
        let user = directory.users.get(&uid);
        Some(Self {
            quota_bytes: user.and_then(|it| it.quota_bytes),
            own_bytes: user.map_or(0, |it| it.stored_bytes),
            kept_bytes: directory.users.values().map(kept).sum(),
            flash_bytes: flash_bytes.map(|bytes| bytes / 100 * OPERATOR_FLASH_PERCENT),
            held_bytes: directory.held_bytes.values().sum(),
            domains: BTreeSet::from_iter(holders.map(|node| &node.domain)).len(),
            group_quotas: (directory.group_quotas.iter())
                .map(|(&gid, it)| (gid, (it.quota_bytes, it.stored_bytes)))
                .collect(),
        })
    }
}

/// `None` if the directory does not answer at once.
#[pyfunction]
pub fn room(py: Python<'_>, connection: &Connection, uid: u32) -> PyResult<Option<Room>> {
    Ok(Room::of(waiting(py, || connection.pool.status())?, uid))
}

/// What the pool's compression leaves of these rows.
#[pyfunction]
pub fn compressed_bytes(rows: &[u8], item_bytes: u64, row_bytes: u64) -> usize {
    let mut encoder = Encoder::new(Grain { item_bytes, row_bytes }, Learnt::for_samples());
    let frames = rows.chunks(FRAME_BYTES);
    frames.map(|frame| encoder.encode(frame).map_or(frame.len(), <[u8]>::len)).sum()
}
