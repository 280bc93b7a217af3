//! A simulated world, replayable from a seed: hosts, a network and disks that fail on command.
//!
//! ```
//! use saltpan_runtime::fake::{FakeDisk, FakeNetwork, World};
//!
//! World::run(7, async |world| {
//!     let (network, disk) = (FakeNetwork::new(&world), FakeDisk::new(&world));
//!     let node = world.boot();
//!     let (_host, _network, files) = (node.host(), network.attach(&node, "a"), disk.mount(&node));
//!     files.open("log").await.unwrap();
//!     node.kill();
//!     disk.cut_power();
//!     let _restarted = disk.mount(&world.boot());
//! });
//! ```

mod archives;
mod disk;
mod host;
mod medium;
mod network;
mod rng;
mod world;

pub use archives::{ArchiveFaults, FakeArchives};
pub use disk::FakeDisk;
pub use host::FakeHost;
pub use medium::DiskImage;
pub use network::{Conditions, FakeNetwork};
pub use rng::SeededRng;
pub use world::World;
