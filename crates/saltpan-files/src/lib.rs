//! Shows arrays as `.npy` files and groups as classic netCDF files or Zarr stores, with no copy made ahead.
//!
//! Each format is metadata, and raw values at places that can be computed. See journal/mount.md and
//! journal/serving.md.

mod audience;
mod axes;
mod classic;
mod dtype;
mod layout;
mod members;
mod mount;
mod movers;
mod npy;
mod paths;
mod shared_pin;
mod tagged;
mod zarr;

pub use audience::Audience;
pub use classic::{ClassicFile, untagged_json};
pub use mount::{FILESYSTEM_NAME, Mount, Watch, fail_requests};
pub use zarr::{Subject, ZarrChunk, ZarrEntry, ZarrFormat, ZarrOptions, ZarrStore};
