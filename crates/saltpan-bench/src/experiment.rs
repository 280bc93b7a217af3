//! The experiments, each with its settings.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::log::Log;
use crate::report::Report;
use crate::team::Team;
use crate::{control, directory, hot, storm, wire};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "name", rename_all = "lowercase")]
pub enum Experiment {
    Storm(storm::Storm),
    Directory(directory::Directory),
    Hot(hot::Hot),
    Control(control::Control),
    Wire(wire::Wire),
}

impl Experiment {
    /// Does one worker's part.
    pub fn work(&self, team: &mut Team) -> Result<Log> {
        match self {
            Self::Storm(storm) => storm.work(team),
            Self::Directory(directory) => directory.work(team),
            Self::Hot(hot) => hot.work(team),
            Self::Control(control) => control.work(team),
            Self::Wire(wire) => wire.work(team),
        }
    }

    /// Judges what all the workers logged.
    pub fn report(&self, workers: u64, log: &Log) -> Report {
        let mut report = Report::new(serde_json::json!(self), workers, log);
        match self {
            Self::Storm(storm) => storm.report(log, &mut report),
            Self::Directory(directory) => directory.report(log, &mut report),
            Self::Hot(hot) => hot.report(log, &mut report),
            Self::Control(control) => control.report(log, &mut report),
            Self::Wire(_) => wire::report(log, &mut report),
        }
        report
    }
}
