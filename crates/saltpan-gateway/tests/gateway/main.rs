//! Gateways on real engines and real flash, spoken to in the raw protocol, so that the tests can
//! also be programs that misbehave.

mod budget;
mod caching;
mod cut_off;
mod endings;
mod model;
mod passing;
mod pool;
mod program;
mod racing_stores;
mod sessions;
mod tiers;
mod users;
mod wires;
