//! `saltpan demo`: a small campaign through two node losses.

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;

use super::run::run;
use super::settings::Settings;
use super::summary::Summary;

const INTRODUCTION: &str = "\
Ordinary C loops diffuse an ocean field that lives in a pool of eight nodes, committing every
sweep. Halfway through, two nodes are killed, the leader among them. The job resumes from its last
commits on the six that remain, and three analyses read its result. Every answer must match, to the
bit, what the same loops give on plain memory.
";

#[derive(Debug, clap::Args)]
pub struct DemoArgs {
    /// Where to make the pool's directory, which needs 2 GB and is deleted afterwards.
    #[arg(long, default_value = "/var/tmp")]
    dir: PathBuf,
}

/// Runs `saltpan demo`.
pub fn demo(args: DemoArgs) -> Result<()> {
    let mut settings =
        Settings::try_parse_from(["demo", "--field=256MiB", "--sweeps=20", "--kill-two"])?;
    settings.dir = args.dir;
    eprintln!("{INTRODUCTION}");
    let report = run(&settings)?;
    print!("\n{}", Summary(&report));
    report.verdict()
}
