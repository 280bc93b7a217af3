//! What is computed: everything that all the ranks of all the jobs must agree on.

use std::fmt;

use anyhow::{Result, ensure};
use saltpan_proto::Size;
use serde::{Deserialize, Serialize};

/// Temperature and salinity, as float32, at each of 256 levels.
const COLUMN_BYTES: u64 = 2 * 4 * 256;
const SCRATCH_SAVE_EVERY: i32 = 10;

/// One of the programs that make up the campaign.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "lowercase")]
pub enum Job {
    /// The whole campaign on plain memory, for the right answers. Not timed.
    Reference,
    /// Make the field from its seed. Not timed.
    Load,
    /// Diffuse the field, or carry on from its last commits.
    Stencil,
    /// k-means of water masses.
    Clustering,
    /// DBSCAN of anomalous cells.
    Density,
    /// Cut vertical sections.
    Sections,
    /// Read every result back, for the pool's answers. Not timed.
    Check,
}

impl Job {
    /// The jobs that run at once after the stencil.
    pub const ANALYSES: [Self; 3] = [Self::Clustering, Self::Density, Self::Sections];
}

impl fmt::Display for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

/// All of the workload but the field's size.
#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct Workload {
    /// Sweeps of the stencil, and of k-means.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(i32).range(1..=100_000))]
    pub sweeps: i32,
    /// Leave out the stencil, and analyse the field as it was loaded.
    #[arg(long)]
    pub read_only: bool,
    /// Save every tenth sweep of the stencil, and keep the others in scratch arrays.
    #[arg(long, conflicts_with = "read_only")]
    pub scratch: bool,
    /// Publish each sweep of the stencil as one batch, instead of a commit for each rank.
    #[arg(long, conflicts_with = "read_only")]
    pub batches: bool,
    /// As a team, sweep one field in place, and save only every Nth sweep. Implies --team.
    #[arg(long = "save-every", value_name = "N", conflicts_with_all = ["read_only", "scratch", "batches"])]
    #[arg(value_parser = clap::value_parser!(i32).range(1..))]
    // Off by default, since the campaign saves every sweep. Use it to measure what unsaved steps spare.
    // See journal/unsaved-steps.md.
    pub steps_per_save: Option<i32>,
    /// The field's width in water columns. Its size then decides how many rows it has.
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(i64).range(1..=65_536))]
    pub columns: i64,
    /// What the field is made from.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl Workload {
    /// How many whole rows a field of this size has: at least one for each rank.
    pub fn rows(&self, field: Size, ranks: u32) -> Result<i64> {
        let rows = field.0 / (self.columns as u64 * COLUMN_BYTES);
        ensure!(
            rows >= u64::from(ranks),
            "a field of {field} has {rows} rows for {ranks} ranks; use a larger --field or fewer --columns"
        );
        Ok(rows as i64)
    }

    /// The size of that many rows.
    pub fn bytes(&self, rows: i64) -> u64 {
        (rows * self.columns) as u64 * COLUMN_BYTES
    }

    pub fn stencil_sweeps(&self) -> i32 {
        if self.read_only { 0 } else { self.sweeps }
    }

    pub fn save_every(&self) -> i32 {
        if self.scratch { SCRATCH_SAVE_EVERY } else { 1 }
    }

    /// The arguments that give a rank this workload.
    pub fn arguments(&self, field: Size) -> Vec<String> {
        let mut arguments = vec![
            format!("--field={}", String::from(field)),
            format!("--sweeps={}", self.sweeps),
            format!("--columns={}", self.columns),
            format!("--seed={}", self.seed),
        ];
        arguments.extend(self.read_only.then(|| "--read-only".into()));
        arguments.extend(self.scratch.then(|| "--scratch".into()));
        arguments.extend(self.batches.then(|| "--batches".into()));
        arguments.extend(self.steps_per_save.map(|it| format!("--save-every={it}")));
        arguments
    }
}
