//! Hot reads: every node reads one freshly committed range at once.

use anyhow::{Result, ensure};
use saltpan_proto::Size;
use serde::{Deserialize, Serialize};

use crate::arrays::{Found, commit_pattern, inspect};
use crate::log::Log;
use crate::report::Report;
use crate::team::Team;

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Hot {
    /// The size of the range.
    #[arg(long, default_value = "32MiB")]
    range: Size,
}

impl Hot {
    pub fn work(&self, team: &mut Team) -> Result<Log> {
        let bytes = 0..self.range.0;
        ensure!(
            bytes.end > 0 && bytes.end.is_multiple_of(8),
            "--range must be whole words of 8 bytes"
        );
        let (array, mut log) = (team.array("hot", &[bytes.end])?, Log::default());
        if team.is_root() {
            commit_pattern(&team.pool, array, &bytes)?;
        }
        team.sample_metrics("before", &mut log)?;
        log.mark("start");
        let found = log.time("whole_read", || inspect(&team.pool, array, &bytes))?;
        log.mark("read");
        log.check(found == Found::Pattern, || format!("worker {} read wrong bytes", team.worker));
        team.sample_metrics("after", &mut log)?;
        team.finish()?;
        Ok(log)
    }

    pub fn report(&self, log: &Log, report: &mut Report) {
        let Some(reading) = log.interval("before", "after") else { return };
        let sizes = |bytes: u64| bytes as f64 / self.range.0 as f64;
        report.figure("all_read_s", log.seconds("start", "read"));
        report.figure(
            "most_sent_by_one_node_over_size",
            sizes(reading.gains("data_sent_bytes").max()),
        );
        report.figure("sent_by_all_over_size", sizes(reading.gains("data_sent_bytes").sum()));
        report.figure(
            "served_from_flash_over_size",
            sizes(reading.gains("shards_served_bytes").sum()),
        );
    }
}
