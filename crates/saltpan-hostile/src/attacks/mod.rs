//! The attacks, grouped by what they try to use up.

mod batches;
mod catalog;
mod data;
mod locks;
mod random;
mod socket;
mod tiles;
mod trespass;

use crate::attacker::Attack;

pub const ALL: &[(&str, Attack)] = &[
    ("crafted-strides", locks::crafted_strides),
    ("many-ranges", locks::many_ranges),
    ("open-transactions", locks::open_transactions),
    ("lock-waiters", locks::lock_waiters),
    ("deadlock-chains", locks::deadlock_chains),
    ("change-waiters", locks::change_waiters),
    ("tickets", catalog::tickets),
    ("large-changes", catalog::large_changes),
    ("array-flood", catalog::array_flood),
    ("queries", catalog::queries),
    ("loads", data::loads),
    ("block_pins", data::block_pins),
    ("strided-reads", data::strided_reads),
    ("tiny-stores", data::tiny_stores),
    ("open-stores", data::open_stores),
    ("clears", data::clears),
    ("spills", data::spills),
    ("small-commits", data::small_commits),
    ("pins", data::pins),
    ("gathers", data::gathers),
    ("scatters", data::scatters),
    ("crossing-tiles", tiles::crossing_tiles),
    ("heirs", data::heirs),
    ("locations", data::locations),
    ("open-batches", batches::open_batches),
    ("large-batches", batches::large_batches),
    ("connections", socket::connections),
    ("reconnects", socket::reconnects),
    ("half-frames", socket::half_frames),
    ("unread-answers", socket::unread_answers),
    ("chatter", socket::chatter),
    ("shared-memory", socket::shared_memory),
    ("outcomes", trespass::outcomes),
    ("forbidden", trespass::forbidden),
    ("secrets", trespass::secrets),
    ("small-reads", data::small_reads),
    ("random", random::random),
];
