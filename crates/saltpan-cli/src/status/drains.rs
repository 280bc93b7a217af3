//! What the leader says that a drain waits for, in words. Pure.

use saltpan_proto::safety::DrainWait;
use saltpan_proto::status::Dependant;
use saltpan_proto::{NodeId, Size};

use super::Report;
use crate::accounts::user_name;
use crate::words::count;

const MAX_PROGRAMS_NAMED: usize = 4;

impl Report {
    pub fn describe_wait(&self, id: NodeId, wait: DrainWait) -> String {
        let directory = self.directory.as_ref();
        let programs = self.node(id).map_or(&[][..], |node| &node.dependants);
        match wait {
            DrainWait::Data => {
                let held_bytes = directory.and_then(|it| it.held_bytes.get(&id).copied());
                format!("{} left to move", Size(held_bytes.unwrap_or(0)))
            }
            DrainWait::Operator => {
                format!("holds no data, and serves its programs until `saltpan drain {id}`")
            }
            DrainWait::Programs | DrainWait::Transactions if !programs.is_empty() => {
                waiting_for_programs(self, id, programs)
            }
            DrainWait::Programs | DrainWait::Transactions => {
                let locks = directory.iter().flat_map(|it| &it.locks);
                let locks = count(locks.filter(|lock| lock.txn.node == id).count(), "lock");
                format!(
                    "waiting for its open transactions ({locks}), and for others' to move their writes"
                )
            }
            DrainWait::AbsentPrograms => {
                "it is silent or has just restarted, and its programs have \
                up to five minutes to come back, unless you add --force"
                    .into()
            }
            DrainWait::SilentWriters => {
                "it may hold the open transactions of a silent node, which \
                are kept for five minutes"
                    .into()
            }
            DrainWait::Vote => "its vote is moving to another node".into(),
        }
    }
}

fn waiting_for_programs(report: &Report, id: NodeId, programs: &[Dependant]) -> String {
    let describe = |&Dependant { uid, pid, transactions, spills, is_rank }: &Dependant| {
        let needs = [
            is_rank.then(|| "its team's present step".into()),
            (transactions > 0).then(|| "open transactions or kept views".into()),
            (spills > 0).then(|| count(spills as usize, "spilled array")),
        ];
        let [job, command] = report.job_of(id, pid);
        let needs = Vec::from_iter(needs.into_iter().flatten()).join(", ");
        format!("process {pid} of {}, {command:?} in job {job:?} ({needs})", user_name(uid))
    };
    let named = Vec::from_iter(programs.iter().take(MAX_PROGRAMS_NAMED).map(describe)).join("; ");
    let more = if programs.len() > MAX_PROGRAMS_NAMED { "; ..." } else { "" };
    let all = count(programs.len(), "program");
    format!("waiting for {all}, unless you add --force: {named}{more}")
}
