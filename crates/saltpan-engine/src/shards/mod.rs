//! Extents as shards on nodes: choosing holders, sending, holding, and fetching back.

pub(crate) mod bulk_writers;
pub(crate) mod cache;
pub(crate) mod cache_policy;
mod coding;
mod compressor;
mod discards;
mod encoded;
mod extent_buffer;
mod fetch;
pub(crate) mod flash_shares;
mod forward;
mod frame_index;
pub(crate) mod handoff;
mod read_queue;

mod holder;
pub(crate) mod inbox;
pub(crate) mod index_cache;
mod landing;
pub(crate) mod location;
pub(crate) mod partial_puts;
pub(crate) mod peer;
mod piecewise;
mod placed;
pub(crate) mod placement;
mod protect;
mod reader;
pub(crate) mod rebuild;
pub(crate) mod referrals;
mod remake;
pub(crate) mod rereads;
mod room;
#[cfg(test)]
mod samples;
pub(crate) mod series_cache;
mod silence;
pub(crate) mod small_waits;
mod stored;
mod write_reserve;

pub(crate) use compressor::Compressor;
pub(crate) use discards::Discards;
pub use encoded::Encoded;
pub(crate) use extent_buffer::{ExtentBuffer, Limits};
pub(crate) use fetch::{FetchError, fetch, fetch_for, fetch_into, fetch_stored, fetch_whole};
pub(crate) use holder::PeerHandler;
pub(crate) use location::Location;
pub use peer::Urgency;
pub(crate) use placed::{Placed, has_lapsed, incarnations_of};
pub(crate) use placement::Protection;
pub(crate) use protect::{Contents, Protector, finish, planned_extent_bytes};
pub use read_queue::Sources;
pub(crate) use read_queue::{ReadQueue, Route};
pub(crate) use reader::refresh;
pub(crate) use room::{ShardUse, admit, check_room, collect_shard, room_for_writers};
pub(crate) use silence::watch_holders;
pub(crate) use stored::Stored;
