//! Extents as shards on nodes: choosing holders, sending, holding, and fetching back.

mod coding;
mod compression;
mod compressor;
mod fetch;
mod holder;
mod inbox;
mod location;
pub(crate) mod peer;
mod placed;
mod placement;
mod protect;

pub(crate) use compression::{Fetched, Stored};
pub use compressor::Compressed;
pub(crate) use compressor::Compressor;
pub(crate) use fetch::{FetchError, KEEP_TRYING_FOR, fetch, fetch_whole};
pub(crate) use holder::Holder;
pub(crate) use inbox::Inbox;
pub(crate) use location::Location;
pub use peer::Urgency;
pub(crate) use placed::{Placed, has_lapsed};
pub(crate) use placement::{Load, Protection, Rings};
pub(crate) use protect::{Protector, planned_extent_bytes, prepare};
