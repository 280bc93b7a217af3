//! The daemon: reads a node's [`Config`], claims its directory and sockets, and assembles its parts.

mod allocator;
mod config;
mod daemon;
mod flash_dir;
mod formats;
mod key_file;
mod offline;
mod process;
mod progress;
mod prometheus;
mod socket;
mod usage;
mod wear;

pub use config::{Config, LogFormat};
pub use daemon::{PortInUse, run};
pub use flash_dir::FlashDir;
pub use offline::{found, inspect, rebuild};
pub use saltpan_consensus::{DuplicateNode, Inspection};
pub use socket::{Presence, presence};
