//! Shows arrays as `.npy` files and groups as classic netCDF files, with no copy made ahead.
//!
//! Either format is a header, and then raw values at offsets that can be computed. See journal/mount.md.

mod classic;
mod dtype;
mod layout;
mod mount;
mod npy;

pub use classic::{ClassicFile, untagged_json};
pub use mount::{FILESYSTEM_NAME, Mount, Watch, fail_requests};
