//! Calls between nodes over TCP, for holders of the pool's key only.
//!
//! A node dials one connection (a `link`) for each `peer` and lane that it uses, or a few for a busy
//! bulk lane, and answers on the connections that others dial (`inbound`).
//! Each starts with a Noise `handshake`, and then carries
//! `frame`s cut into records that are `sealed` by a `cipher`.
//! `liveness` decides when a peer has fallen silent.

mod cipher;
mod frame;
mod handshake;
mod inbound;
mod key;
mod link;
mod liveness;
mod network;
mod packets;
mod peer;
mod sealed;
mod shared;

pub use handshake::probe;
pub use key::PoolKey;
pub use network::{NetConfig, TcpNetwork};
