//! Extents as shards on nodes: choosing holders, sending, holding, and fetching back.

mod batch;
mod coding;
mod compressor;
mod encoded;
mod fetch;
mod filling;
mod flash_shares;
mod frame_index;
pub(crate) mod group;
mod holder;
mod inbox;
mod index_cache;
mod location;
pub(crate) mod peer;
mod placed;
mod placement;
mod protect;
mod reader;
mod referrals;
#[cfg(test)]
mod samples;
mod stored;

pub(crate) use batch::{Batch, Route};
pub(crate) use compressor::Compressor;
pub use encoded::Encoded;
pub(crate) use fetch::{FetchError, KEEP_TRYING_FOR, fetch, fetch_whole};
pub(crate) use filling::{Filling, Limits};
pub(crate) use flash_shares::{FlashShares, ShardUse, admit, check_room};
pub(crate) use group::Grouping;
pub(crate) use holder::PeerHandler;
pub(crate) use inbox::Inbox;
pub(crate) use index_cache::IndexCache;
pub(crate) use location::Location;
pub use peer::Urgency;
pub(crate) use placed::{Placed, has_lapsed, lives_of};
pub(crate) use placement::{Load, Protection, Rings};
pub(crate) use protect::{Protector, finish, planned_extent_bytes};
pub(crate) use referrals::Referrals;
pub(crate) use stored::Stored;
