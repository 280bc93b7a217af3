//! Loopback ports for stand-ins.

use std::net::TcpListener;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail};
use saltpan_node::Config;

/// Below the ports that Linux hands to outgoing connections, which would otherwise take a stopped
/// node's port now and then.
const PORTS: RangeInclusive<u16> = 10_000..=32_767;
/// `FIRST-LAST`: the ports to choose from, in place of those.
// Unset by default: with a few pools on a machine, one seldom takes the port of another's stopped
// node, which then just moves. Give each pool its own ports if dozens run at once, as in the tests.
// See journal/quick-ci.md.
const PORTS_VARIABLE: &str = "SALTPAN_PORTS";
const ATTEMPTS: usize = 1000;

/// An address that is free now and that none of `nodes` has. Another process may yet take it first;
/// the node then fails to start, and is given another.
pub fn free_address(nodes: &[Config]) -> Result<String> {
    let ports = match std::env::var(PORTS_VARIABLE).unwrap_or_default().as_str() {
        "" => PORTS,
        text => parse_ports(text).with_context(|| {
            format!("{PORTS_VARIABLE} is {text:?}; give the first and last port, as 20000-20099")
        })?,
    };
    for _ in 0..ATTEMPTS {
        let address = format!("127.0.0.1:{}", rand::random_range(ports.clone()));
        if nodes.iter().all(|node| node.address != address) && TcpListener::bind(&address).is_ok() {
            return Ok(address);
        }
    }
    let (first, last) = ports.into_inner();
    bail!(
        "cannot find a free port on 127.0.0.1 from {first} to {last}; check that the loopback \
         interface is up, and {PORTS_VARIABLE} if it is set"
    )
}

fn parse_ports(text: &str) -> Option<RangeInclusive<u16>> {
    let (first, last) = text.split_once('-')?;
    let (first, last) = (first.parse().ok()?, last.parse().ok()?);
    (0 < first && first <= last).then_some(first..=last)
}

/// Whether the node's port is ours to choose. It is not if a proxy forwards to it.
pub fn is_movable(node: &Config) -> bool {
    node.listen.is_none() && node.address.starts_with("127.0.0.1:")
}

pub fn is_taken(node: &Config) -> bool {
    TcpListener::bind(&node.address)
        .is_err_and(|error| error.kind() == std::io::ErrorKind::AddrInUse)
}
