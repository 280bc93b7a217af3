//! `saltpan locate`: where to start the ranks of a job that reads an array.

use std::io::{self, Write};
use std::ops::Range;

use anyhow::Result;
use saltpan_client::{BeginOptions, Pool};
use saltpan_proto::{ArrayInfo, Axis, Declared, Index, Intent, NodeId};

use crate::table;
use crate::target::Target;

#[derive(clap::Args)]
pub struct LocateArgs {
    /// The array
    name: String,
    /// Cut its first axis into this many equal parts, one for each rank
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    parts: u64,
    /// Print only the best host for each part, as a host file for Slurm or MPI
    #[arg(long)]
    hosts: bool,
}

pub fn run(target: &Target, args: &LocateArgs) -> Result<()> {
    let pool = target.connect()?;
    let (array, status) = (pool.open(&args.name)?, pool.status()?);
    let serving = status.nodes.iter().filter(|node| node.state.serves());
    let hosts: Vec<_> = serving.map(|node| (node.id, host_of(&node.address))).collect();
    let host = |id| hosts.iter().find(|&&(node, _)| node == id).map(|&(_, host)| host);
    let mut lines = Vec::new();
    for part in 0..args.parts {
        let rows = part_of(array.spec.rows(), part, args.parts);
        let (held, len) = locate(&pool, &array, &rows)?;
        if args.hosts {
            // A part that is unwritten may run anywhere, so those are dealt out in turn.
            let anywhere = hosts.get(part as usize % hosts.len().max(1)).map(|&(_, host)| host);
            let best = held.iter().find_map(|&(node, _)| host(node)).or(anywhere);
            writeln!(io::stdout(), "{}", best.unwrap_or_default())?;
            continue;
        }
        lines.extend(held.into_iter().map(|(node, bytes)| {
            let (rows, share) = (format!("{}:{}", rows.start, rows.end), 100 * bytes / len.max(1));
            vec![rows, node.to_string(), host(node).unwrap_or_default().into(), format!("{share}%")]
        }));
    }
    if !args.hosts {
        table::print(&["ROWS", ">NODE", "HOST", ">HOLDS"], lines)?;
    }
    Ok(())
}

/// Who holds these rows, and their size in bytes.
fn locate(pool: &Pool, array: &ArrayInfo, rows: &Range<u64>) -> Result<(Vec<(NodeId, u64)>, u64)> {
    let slice =
        Axis::Slice { start: Some(rows.start as i64), stop: Some(rows.end as i64), step: 1 };
    let index = Index(array.spec.shape.first().map(|_| slice).into_iter().collect());
    let declared = Declared { array: array.id, intent: Intent::Read(index) };
    let txn = pool.begin(&[(declared, <_>::default())], BeginOptions::default())?;
    Ok((txn.locate(0)?, txn.ranges()[0].selection.len()))
}

fn part_of(rows: u64, part: u64, parts: u64) -> Range<u64> {
    let edge = |part| (u128::from(rows) * u128::from(part) / u128::from(parts)) as u64;
    edge(part)..edge(part + 1)
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}
