//! Extents as shards on nodes: choosing holders, sending, holding, and fetching back.

mod coding;
mod compressor;
mod fetch;
mod fetched;
mod flash_shares;
mod holder;
mod inbox;
mod location;
pub(crate) mod peer;
mod placed;
mod placement;
mod protect;
mod reader;
mod stored;

pub use compressor::Compressed;
pub(crate) use compressor::Compressor;
pub(crate) use fetch::{KEEP_TRYING_FOR, fetch, fetch_whole};
pub(crate) use fetched::{FetchError, Fetched};
pub(crate) use flash_shares::{FlashShares, ShardUse, check_room};
pub(crate) use holder::PeerHandler;
pub(crate) use inbox::Inbox;
pub(crate) use location::Location;
pub use peer::Urgency;
pub(crate) use placed::{Placed, has_lapsed, lives_of};
pub(crate) use placement::{Load, Protection, Rings};
pub(crate) use protect::{Protector, planned_extent_bytes, prepare};
pub(crate) use stored::Stored;
