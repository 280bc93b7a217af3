//! The daemon: reads a node's [`Config`], claims its directory and sockets, and assembles its parts.

mod allocator;
mod archives;
mod config;
mod core_wait;
mod crowding;
mod daemon;
mod dirs;
mod drives;
mod flash_dir;
mod flash_share;
mod key_file;
mod mark;
mod mount_points;
mod offline;
mod parting;
mod process;
mod progress;
mod prometheus;
mod replica_room;
mod socket;
mod upgrade;
mod usage;
mod wear;

pub use archives::Archive;
pub use config::{Config, LogFormat};
pub use daemon::{PortInUse, STOP_WITHIN, run};
pub use dirs::Dirs;
pub use drives::Drives;

pub use offline::{address_record, check_may_change, found, inspect, rebuild, renumber};
pub use saltpan_consensus::{Addresses, DuplicateNode, Inspection};
pub use socket::{Presence, presence};
pub use upgrade::Upgrade;
