//! What `status` says while a pool is being upgraded. Pure.

use std::collections::BTreeMap;

use saltpan_proto::directory::NodeState;

use super::report::Report;
use crate::words::list;

impl Report {
    pub(super) fn diagnose_releases(&mut self) {
        let Some(directory) = &self.directory else { return };
        let (mut by_name, mut newest) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for node in self.nodes.iter().filter(|it| it.state != NodeState::Drained || it.answering) {
            node.release.iter().for_each(|name| by_name.entry(name).or_default().push(node.id));
            newest.extend(directory.releases.get(&node.id).map(|it| it.newest));
        }
        let (format, required) = (directory.format, directory.required_format);
        if by_name.len() > 1 {
            let run = by_name.iter().map(|(name, ids)| format!("{name} on {}", list("node", ids)));
            self.notes.push(format!("the releases differ: {}", Vec::from_iter(run).join("; ")));
        }
        if required > format {
            self.notes.push(format!(
                "format {required} is half finalized, and no node can go back: run `saltpan upgrade finalize` again"
            ));
        } else if let Some(next) = newest.into_iter().min().filter(|&it| it > format) {
            self.notes.push(format!(
                "every node can follow to format {next}, and can still go back: `saltpan upgrade finalize` ends that"
            ));
        }
    }
}
