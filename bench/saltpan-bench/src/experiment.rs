//! The experiments, each with its settings.

use anyhow::Result;
use saltpan_proto::Size;
use serde::{Deserialize, Serialize};

use crate::log::Log;
use crate::report::Report;
use crate::team::Team;
use crate::{control, directory, hot, scale, storm, wire};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "name", rename_all = "lowercase")]
pub enum Experiment {
    Scale(scale::Scale),
    Storm(storm::Storm),
    Directory(directory::Directory),
    Hot(hot::Hot),
    Control(control::Control),
    Wire(wire::Wire),
}

impl Experiment {
    /// The size to which the nodes must cut stripes, if it is not their own.
    pub fn tiny_stripe(&self) -> Option<Size> {
        match self {
            Self::Scale(scale) => Some(scale.stripe),
            Self::Directory(directory) => directory.tiny_stripe(),
            _ => None,
        }
    }

    /// Does one worker's part.
    pub fn work(&self, team: &mut Team) -> Result<Log> {
        match self {
            Self::Scale(scale) => scale.work(team),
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
            Self::Scale(scale) => scale.report(log, &mut report),
            Self::Storm(storm) => storm.report(log, &mut report),
            Self::Directory(directory) => directory.report(log, &mut report),
            Self::Hot(hot) => hot.report(log, &mut report),
            Self::Control(control) => control.report(log, &mut report),
            Self::Wire(_) => wire::report(log, &mut report),
        }
        report
    }
}
