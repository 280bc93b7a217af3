//! `saltpan wear`: what has been written to each drive, and for whom.

use std::collections::BTreeMap;
use std::io::{self, Write};

use anyhow::Result;
use saltpan_proto::Size;
use saltpan_proto::share::Payer;

use crate::accounts::user_name;
use crate::status::{self, Node};
use crate::table;
use crate::target::Target;
use crate::words::{duration, now_s, percent};

const DAY_S: u64 = 86_400;

pub fn print(target: &Target) -> Result<()> {
    let report = status::gather(target.stand_ins()?.as_ref())?;
    let headings = [">NODE", ">WRITTEN", ">OVER", ">DRIVE", ">DRIVE WRITES", ">A DAY"];
    table::print(&headings, report.nodes.iter().map(node_row))?;
    writeln!(io::stdout())?;
    let mut by_payer = BTreeMap::<_, u64>::new();
    for &(payer, bytes) in report.nodes.iter().flat_map(|node| &node.written_by) {
        *by_payer.entry(payer).or_default() += bytes;
    }
    let all: u64 = report.nodes.iter().map(|node| node.counter("wear_written_bytes")).sum();
    let rest = all.saturating_sub(by_payer.values().sum());
    let mut rows = Vec::from_iter(by_payer.into_iter().map(|(payer, bytes)| (name(payer), bytes)));
    rows.sort_by_key(|&(_, bytes)| !bytes);
    rows.push(("(caches, logs and tables)".into(), rest));
    let row = |(name, bytes)| {
        vec![name, Size(bytes).to_string(), percent(bytes as f64 / all.max(1) as f64)]
    };
    Ok(table::print(&["FOR", ">WRITTEN", ">SHARE"], rows.into_iter().map(row))?)
}

/// A drive that is not yet a day old is not judged as if it would go on so all day.
fn node_row(node: &Node) -> Vec<String> {
    let [written, drive] = ["wear_written_bytes", "wear_drive_bytes"].map(|it| node.counter(it));
    let age_s = now_s().saturating_sub(node.counter("wear_since_s"));
    let drive_writes = written as f64 / drive as f64;
    let metrics = [
        Size(written).to_string(),
        duration(age_s),
        Size(drive).to_string(),
        format!("{drive_writes:.2}"),
        format!("{:.2}", drive_writes * DAY_S as f64 / age_s.max(DAY_S) as f64),
    ];
    let metrics = metrics.map(|metric| if drive > 0 { metric } else { "-".into() });
    [node.id.to_string()].into_iter().chain(metrics).collect()
}

fn name(payer: Payer) -> String {
    match payer {
        Payer::User(uid) => user_name(uid),
        Payer::Operator => "(operators and compaction)".into(),
        Payer::Repair => "(repair and drains)".into(),
    }
}
