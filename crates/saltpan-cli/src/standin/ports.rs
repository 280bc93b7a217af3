//! Loopback ports for stand-ins.

use std::net::TcpListener;
use std::ops::Range;

use anyhow::{Result, bail};
use saltpan_node::Config;

/// Below the ports that Linux hands to outgoing connections, which would otherwise take a stopped
/// node's port now and then.
const PORTS: Range<u16> = 10_000..32_768;
const ATTEMPTS: usize = 1000;

/// An address that is free now and that none of `nodes` has. Another process may yet take it first;
/// the node then fails to start, and is given another.
pub fn free_address(nodes: &[Config]) -> Result<String> {
    for _ in 0..ATTEMPTS {
        let address = format!("127.0.0.1:{}", rand::random_range(PORTS));
        if nodes.iter().all(|node| node.address != address) && TcpListener::bind(&address).is_ok() {
            return Ok(address);
        }
    }
    bail!("cannot find a free port on 127.0.0.1; check that the loopback interface is up")
}

/// Whether the node's port is ours to choose. It is not if a proxy forwards to it.
pub fn is_movable(node: &Config) -> bool {
    node.listen.is_none() && node.address.starts_with("127.0.0.1:")
}

pub fn is_taken(node: &Config) -> bool {
    TcpListener::bind(&node.address)
        .is_err_and(|error| error.kind() == std::io::ErrorKind::AddrInUse)
}
