//! Where the report of any benchmark goes.

use std::fmt::Display;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Serialize;

/// The options that say so.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Output")]
pub struct Output {
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
    /// Also save the report, as JSON, in this file.
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
}

impl Output {
    /// Prints a report or its `summary`, and saves it if asked.
    pub fn show(&self, report: &impl Serialize, summary: impl Display) -> Result<()> {
        let json = serde_json::to_string_pretty(report)? + "\n";
        print!("{}", if self.json { &json as &dyn Display } else { &summary });
        if let Some(path) = &self.save {
            fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }
}
