//! Gateways on real engines and real flash, spoken to in the raw protocol, so that the tests can
//! also be programs that misbehave.

mod budget;
mod caching;
mod endings;
mod model;
mod pool;
mod program;
mod sessions;
mod stranded;
mod tiers;
mod users;
mod wires;
