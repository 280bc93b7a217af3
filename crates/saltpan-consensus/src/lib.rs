//! The directory, replicated by Raft; its service to other nodes; and [`Control`], the client that
//! every node uses.
//!
//! Every node runs the `client` and the `service`, and keeps a `witness` record of the newest commit
//! that it has seen. Up to five nodes also hold `seats`: each runs a `replica` over a `store`, and
//! the leader moves the seats as `seating` says.
//!
//! No node trusts its own disk after a restart. Its `supervisor` keeps it out of Raft until a live
//! leader has admitted it, or a `census` of the other nodes has shown how far its log may be behind.
//! Nor does it trust that it is the only process with its id: see `identity` and `rivals`.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod census;
mod client;
mod config;
mod control;
mod identity;
mod knowledge;
mod operator;
mod position;
mod reach;
mod replica;
mod rivals;
mod seating;
mod seats;
mod service;
mod shared;
mod store;
mod supervisor;
mod wire;
mod witness;

pub use client::NoAnswer;
pub use config::Config;
pub use control::Control;
pub use identity::DuplicateNode;
pub use operator::{Inspection, Rebuilt, found, inspect, rebuild};
pub use position::Position;
pub use saltpan_runtime::on_behalf_of;
pub use shared::Role;
pub use wire::Freshness;
