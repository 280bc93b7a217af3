//! `saltpan demo`: a small campaign through a crash and a drain.

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;

use super::run::run;
use super::settings::Settings;
use super::summary::Summary;

const INTRODUCTION: &str = "\
Ordinary C loops diffuse an ocean field that lives in a pool of eight nodes, committing every
sweep. Two nodes are killed, the leader among them, and later a third is drained and switched off.
Each time the job goes on by itself from its last commit. Three analyses then read its result.
Every answer must match, to the bit, what the same loops give on plain memory.
";

#[derive(Debug, clap::Args)]
pub struct DemoArgs {
    /// Where to make the pool's directory, which needs 2 GB and is deleted afterwards.
    #[arg(long, default_value = "/var/tmp")]
    dir: PathBuf,
}

/// Runs `saltpan demo`.
pub fn demo(args: DemoArgs) -> Result<()> {
    let options = ["demo", "--field=256MiB", "--sweeps=30", "--kill-two", "--drain-one"];
    let mut settings = Settings::try_parse_from(options)?;
    settings.dir = args.dir;
    eprintln!("{INTRODUCTION}");
    let report = run(&settings)?;
    print!("\n{}", Summary(&report));
    report.verdict()
}
