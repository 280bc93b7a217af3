//! Background work: deleting garbage, reporting what is damaged, and the
//! leader's tasks.

pub(crate) mod absences;
mod collect;
pub(crate) mod collect_stores;
mod compact;
pub(crate) mod drain_room;
pub(crate) mod flatten;
pub(crate) mod garbage_candidates;
mod handoff;
mod repair;
mod salvage;
pub(crate) mod schedules;
mod scrub;
mod tasks;

use std::collections::BTreeSet;
use std::sync::Arc;

use saltpan_proto::ShardKey;

pub(crate) use self::collect::{audit, delete_in_background};
pub(crate) use self::tasks::TaskRunner;
use crate::node::Node;

/// Deletes the last process's temporaries, but for those that it has `handed_over`.
pub(crate) fn start(node: &Arc<Node>, handed_over: &BTreeSet<ShardKey>) {
    let (handed_over, store) = (handed_over.clone(), node.store.clone());
    let is_stray = move |key: &ShardKey| {
        key.placed_by.is_read_only()
            && store.has_inherited(key.name.extent.series())
            && !handed_over.contains(key)
    };
    let temporaries = node.store.keys().into_iter().filter(&is_stray);
    let (node_for_task, temporaries) = (node.clone(), Vec::from_iter(temporaries));
    node.host.spawn(async move { collect::delete(&node_for_task, &temporaries) });
    node.host.spawn(collect::reconcile_for_ever(node.clone(), is_stray));
    node.host.spawn(collect::audit_for_ever(node.clone()));
    node.host.spawn(handoff::hand_off_while_draining(node.clone()));
    node.host.spawn(salvage::salvage_for_ever(node.clone()));
    node.host.spawn(crate::external::recheck_for_ever(node.clone()));
    node.host.spawn(scrub::scrub_for_ever(node.clone()));
    if node.config.flash_cache_bytes > 0 {
        node.host.spawn(crate::shards::rereads::expire_for_ever(node.clone()));
    }
}
