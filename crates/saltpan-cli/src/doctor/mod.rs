//! `saltpan doctor`: checks, each of which says how to fix what it finds.

mod machine;
mod node;
mod slurm;

use std::io::{self, Write};
use std::path::Path;

use anyhow::{Result, ensure};
use saltpan_node::Config;
use saltpan_proto::Size;

use crate::status::{self, Health, Report};
use crate::target::Target;
use crate::words::count;

const USUAL_CONFIG: &str = "/etc/saltpan/node.toml";

/// What a check saw, and unless all is well, what to do about it.
enum Finding {
    Good(String),
    /// The pool works, but not as well as it could.
    Warning(String),
    Broken(String),
}

pub fn run(target: &Target, config: Option<&Path>) -> Result<()> {
    let stand_ins = if config.is_some() { None } else { target.stand_ins()? };
    let config = config.or(Some(Path::new(USUAL_CONFIG)).filter(|usual| usual.exists()));
    let nodes = match &stand_ins {
        Some(pool) => pool.nodes.clone(),
        None => config.map(Config::load).into_iter().collect::<Result<_>>()?,
    };
    let runs_programs = nodes.is_empty() || nodes.iter().any(Config::runs_programs);
    let mut findings = vec![("kernel", machine::kernel()), ("page size", machine::page_size())];
    if runs_programs {
        findings.extend([
            ("userfaultfd", machine::userfaultfd()),
            ("I/O on views", machine::system_calls()),
            ("spilling", machine::spilling()),
            ("mappings", machine::mappings()),
        ]);
    }
    findings.extend([("open files", machine::open_files()), ("processes", machine::processes())]);
    let budget = Size(nodes.iter().map(|node| node.memory.0).fold(0, u64::saturating_add));
    findings.push(("overcommit", machine::overcommit(budget)));
    if let Some(first) = nodes.first() {
        for dir in first.dir.all() {
            findings.push(("direct I/O", node::direct_io(dir)));
            findings.push(("free flash", node::free_flash(dir)));
        }
        findings.push(("memory", node::memory(&nodes, budget, stand_ins.is_some())));
        if stand_ins.is_none() {
            let slurm = runs_programs.then(|| slurm::memory(budget)).flatten();
            findings.extend(slurm.map(|finding| ("Slurm", finding)));
            findings.extend(node::unit().map(|finding| ("unit", finding)));
        }
        findings.push(("peers", node::peers(first)));
    }
    if !nodes.is_empty() || std::env::var_os("SALTPAN_SOCKET").is_some() {
        let report = match (&stand_ins, nodes.first()) {
            (None, Some(node)) => status::gather_at(&node.socket),
            _ => status::gather(stand_ins.as_ref()),
        };
        if let (None, Some(node), Ok(report)) = (&stand_ins, nodes.first(), &report) {
            findings.extend(node::service(node, report).map(|finding| ("service", finding)));
        }
        findings.extend(pool(report).into_iter().map(|finding| ("pool", finding)));
    }
    print(&findings)?;
    let broken =
        findings.iter().filter(|(_, finding)| matches!(finding, Finding::Broken(_))).count();
    ensure!(broken == 0, "{} failed; fix what is marked FAIL above", count(broken, "check"));
    Ok(())
}

fn pool(report: Result<Report>) -> Vec<Finding> {
    match report {
        Err(why) => vec![Finding::Broken(why.to_string())],
        Ok(report) if report.problems.is_empty() => [Finding::Good(report.summary())]
            .into_iter()
            .chain(report.notes.into_iter().map(Finding::Warning))
            .collect(),
        Ok(report) => {
            let grade = if matches!(report.health, Health::UserAtLimit | Health::Degraded) {
                Finding::Warning
            } else {
                Finding::Broken
            };
            report.problems.into_iter().map(grade).collect()
        }
    }
}

fn print(findings: &[(&str, Finding)]) -> io::Result<()> {
    findings.iter().try_for_each(|(subject, finding)| {
        let (mark, text) = match finding {
            Finding::Good(text) => ("ok", text),
            Finding::Warning(text) => ("warn", text),
            Finding::Broken(text) => ("FAIL", text),
        };
        writeln!(io::stdout(), "{mark:4}  {subject:11}  {text}")
    })
}
