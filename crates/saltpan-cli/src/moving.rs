//! The two ways to change addresses: `move-node` while the directory runs, and `renumber` while the
//! whole pool is stopped.
//!
//! A pool that is renumbered may be a copy, whose original still exists. So it needs a key that was
//! made for its list of addresses, and no node of the one can then talk to a node of the other.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use saltpan_node::{Addresses, Config};
use saltpan_proto::NodeId;
use saltpan_proto::recovery::check_address;

use crate::standin;
use crate::target::Target;
use crate::words::{count, list, node_id};

#[derive(clap::Args)]
pub struct RenumberArgs {
    /// This stopped node's configuration, with its new `address` and `seeds`
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// On the first machine only: replace the pool's key. Then copy its file to the others
    #[arg(long)]
    new_key: bool,
    /// Every node's address, also of those that keep theirs. Give each node the same list
    #[arg(required = true, value_name = "K=ADDRESS", value_parser = node_and_address)]
    addresses: Vec<(NodeId, String)>,
}

fn node_and_address(text: &str) -> Result<(NodeId, String)> {
    let (node, address) = text.split_once('=').context("write it like 3=node3.cluster:461")?;
    check_address(address)?;
    Ok((node_id(node).map_err(anyhow::Error::msg)?, address.into()))
}

pub fn move_node(target: &Target, node: NodeId, address: &str) -> Result<()> {
    check_address(address)?;
    match target.stand_ins()? {
        Some(pool) => standin::move_node(pool, node, address)?,
        None => target.connect()?.move_node(node, address)?,
    }
    println!(
        "node {node}'s address is now {address}; it can join from there, and from nowhere else"
    );
    Ok(())
}

pub fn renumber(RenumberArgs { config, new_key, addresses: given }: &RenumberArgs) -> Result<()> {
    let (node, addresses) = (Config::load(config)?, Addresses::from_iter(given.iter().cloned()));
    ensure!(
        BTreeSet::from_iter(addresses.values()).len() == given.len(),
        "nothing was changed: the list has a node or an address twice"
    );
    ensure!(
        addresses.get(&node.id) == Some(&node.address),
        "nothing was changed: the list must have {}={}, as {} does",
        node.id,
        node.address,
        config.display()
    );
    // These turn down a node that runs, or another node's or user's directory, before the key is touched.
    saltpan_node::inspect(&node)?;
    saltpan_node::check_may_change(&node)?;
    require_key_for(&node, &addresses, *new_key)?;
    saltpan_node::renumber(&node, &addresses)?;
    println!(
        "node {} has the addresses of {}; do the same on each of them, and then start them all",
        node.id,
        count(addresses.len(), "node")
    );
    let members = saltpan_node::address_record(&node)?.members.into_keys();
    let left_out = Vec::from_iter(members.filter(|member| !addresses.contains_key(member)));
    if !left_out.is_empty() {
        println!(
            "note: the list leaves out {}, with no address until `saltpan move-node`",
            list("member", &left_out)
        );
    }
    Ok(())
}

/// A key that is for these addresses already is kept, so the command can be repeated.
fn require_key_for(node: &Config, addresses: &Addresses, may_replace: bool) -> Result<()> {
    let (key, path) = (node.load_key()?, node.key.display());
    let occasion: String = addresses.iter().map(|(id, at)| format!("{id}={at} ")).collect();
    if key.is_for(&occasion) {
        return Ok(());
    }
    ensure!(
        may_replace,
        "nothing was changed: {path} was not made for this list, so the machines at the old \
         addresses may have it too; add --new-key on one machine, and copy its {path} to the others"
    );
    let replaced = key.replaced_for(&occasion).replace(&node.key);
    replaced.with_context(|| format!("cannot replace {path}"))?;
    println!("{path} is new; copy it to every other machine of the list, and replace its backup");
    Ok(())
}
