//! The report, for people.

use std::io::{self, Write};

use saltpan_proto::Size;
use saltpan_proto::directory::NodeState;
use saltpan_proto::status::DirectoryStatus;

use super::report::{Node, Report};
use crate::accounts::user_name;
use crate::table;
use crate::words::count;

impl Report {
    /// The pool in one line.
    pub fn summary(&self) -> String {
        let up = self.nodes.iter().filter(|node| node.state == NodeState::Up).count();
        let stored = self.directory.as_ref().map_or(String::new(), |directory| {
            format!(
                ", {} in {}",
                Size(directory.stored_bytes),
                count(directory.arrays as usize, "array")
            )
        });
        let (nodes, voters) = (count(self.nodes.len(), "node"), count(self.voters(), "voter"));
        format!("{}: {up} of {nodes} up, {voters}{stored}", self.health)
    }
}

pub fn print(report: &Report) -> io::Result<()> {
    let mut out = io::stdout();
    writeln!(out, "{}", report.summary())?;
    report.problems.iter().try_for_each(|problem| writeln!(out, "  ! {problem}"))?;
    report.notes.iter().try_for_each(|note| writeln!(out, "  note: {note}"))?;
    writeln!(out)?;
    let headings =
        [">NODE", "STATE", "ROLE", ">PID", ">MEMORY", ">PEAK", ">FLASH", ">SENT", "ADDRESS"];
    table::print(&headings, report.nodes.iter().map(node_row))?;
    report.directory.iter().try_for_each(print_ranges)
}

fn node_row(node: &Node) -> Vec<String> {
    let size =
        |name| if node.answering { Size(node.counter(name)).to_string() } else { "-".into() };
    vec![
        node.id.to_string(),
        node.state_name(),
        node.role_name().into(),
        node.pid
            .filter(|_| node.answering || node.state.serves())
            .map_or("-".into(), |pid| pid.to_string()),
        size("memory_used_bytes"),
        size("memory_peak_bytes"),
        size("flash_used_bytes"),
        size("data_sent_bytes"),
        node.address.clone(),
    ]
}

fn print_ranges(directory: &DirectoryStatus) -> io::Result<()> {
    let row = |(array, bytes): &(String, u64)| vec![array.clone(), Size(*bytes).to_string()];
    let lost = directory.lost.iter().map(|(array, bytes)| {
        vec![array.clone(), format!("{bytes:?}"), Size(bytes.end - bytes.start).to_string()]
    });
    print_if_any(&["LOST FROM", "BYTES", ">SIZE"], lost.collect())?;
    if directory.lost_is_cut_short {
        print_if_any(&["LOST FROM", ">IN ALL"], directory.lost_arrays.iter().map(row).collect())?;
    }
    let lost = directory.lost_versions.iter().map(|old| {
        let size = Size(old.lost_bytes).to_string();
        vec![old.array.clone(), old.version.to_string(), size, old.held_by.join(", ")]
    });
    print_if_any(&["LOST FROM OLD VERSION OF", ">VERSION", ">SIZE", "HELD BY"], lost.collect())?;
    let exposed = directory.under_protected.iter().map(row);
    print_if_any(&["UNDER-PROTECTED", ">SIZE"], exposed.collect())?;
    let in_place = directory.users.iter().filter(|(_, user)| user.external_bytes > 0);
    let in_place = in_place.map(|(&uid, user)| row(&(user_name(uid), user.external_bytes)));
    print_if_any(&["IN PLACE OR ARCHIVED", ">SIZE"], in_place.collect())?;
    let old = directory.old_versions.iter().map(|old| {
        let flash = Size(old.flash_bytes).to_string();
        vec![old.array.clone(), old.version.to_string(), flash, old.held_by.clone()]
    });
    print_if_any(&["OLD VERSION OF", ">VERSION", ">FLASH", "HELD BY"], old.collect())
}

fn print_if_any(headings: &[&str], rows: Vec<Vec<String>>) -> io::Result<()> {
    if rows.is_empty() {
        return Ok(());
    }
    writeln!(io::stdout())?;
    table::print(headings, rows)
}
