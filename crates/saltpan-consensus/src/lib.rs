//! The directory (the pool's metadata), replicated by Raft; its service to other nodes; and
//! [`Control`], the client that every node uses.
//!
//! Every node runs the `client` and the `service`, and keeps a commit `watermark` on flash. Up to
//! five nodes are in the `voter_set`: each runs a `replica` over a `store`, and the leader replaces
//! them as `reconfiguration` says.
//!
//! No node trusts its own disk after a restart. Its `supervisor` keeps it out of Raft until a live
//! leader has admitted it, or a `recovery_poll` of the other nodes has shown how far its log may be
//! behind. That poll must hear every voter, or have the operator's `consent`, which `resume` hands
//! out. Nor does it trust that it is the only process with its id: see `identity`, `fence`, `misplaced` and
//! `duplicates`. Nor that whoever has the pool's key has its history: see `lineage`, `rivals` and `rebuild`.
//! Nor that its release knows the pool's format: see `formats`.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod accept;
mod acceptance;
mod calls;
mod client;
mod config;
mod consent;
mod control;
mod duplicates;
mod fence;
mod formats;
mod histories;
mod identity;
pub mod implant;
mod inbox;
mod lineage;
mod match_indexes;
mod misplaced;
mod moves;
mod operator;
mod pool_view;
mod position;
mod promise;
mod rebuild;
mod reconfiguration;
mod recovery_poll;
mod renumbering;
mod replica;
mod resume;
mod rivals;
mod served;
mod service;
mod shared;
mod store;
mod supervisor;
mod voter_set;
mod watermark;
mod wire;

pub use client::{NoAnswer, Timeout};
pub use config::Config;
pub use control::Control;
pub use formats::required_format;
pub use identity::DuplicateNode;
pub use operator::{Inspection, Rebuilt, found, inspect, rebuild};
pub use pool_view::Addresses;
pub use position::Position;
pub use renumbering::{AddressRecord, address_record, renumber};
pub use saltpan_runtime::on_behalf_of;
pub use shared::Role;
pub use store::frame::is_of_earlier_format;
pub use wire::Freshness;
