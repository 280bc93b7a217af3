//! The lines that ranks print: see c/report.c.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::workload::Job;

/// Digests and counts, by name.
pub type Answers = BTreeMap<String, serde_json::Value>;

/// One line. Times are in seconds since 1970.
#[derive(Clone, Debug, Deserialize)]
pub struct Event {
    pub job: Job,
    pub rank: u32,
    pub size: u32,
    pub at: f64,
    #[serde(flatten)]
    pub what: What,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "event", rename_all = "lowercase")]
pub enum What {
    Start,
    /// Its end call has returned. Its arithmetic was done at `computed`.
    Sweep {
        sweep: u32,
        begun: f64,
        computed: f64,
    },
    Answers {
        answers: Answers,
    },
    Finish,
}

impl Event {
    /// Allows for a label in front, as `mpiexec -l` and `srun -l` add.
    pub fn parse(line: &str) -> Option<Self> {
        serde_json::from_str(&line[line.find('{')?..]).ok()
    }
}
