//! Running the chores that the leader hands out, a few at a time so that jobs keep their share.

use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_proto::directory::Chore;
use tracing::debug;

use super::{compact, repair};
use crate::node::Node;

const AT_ONCE: u32 = 2;

/// The chores of one life.
pub(crate) struct Chores {
    node: Arc<Node>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    running: u32,
    done: Vec<u64>,
}

impl Chores {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, state: Arc::default() }
    }

    pub fn wanted(&self) -> u32 {
        if self.node.lease.life().is_some() {
            AT_ONCE.saturating_sub(self.state.lock().running)
        } else {
            0
        }
    }

    pub fn done(&self) -> Vec<u64> {
        self.state.lock().done.clone()
    }

    /// Forgets what [`Chores::done`] gave, now that the leader has heard it.
    pub fn forget(&self, reported: &[u64]) {
        self.state.lock().done.drain(..reported.len());
    }

    pub fn start(&self, chores: Vec<(u64, Chore)>) {
        for (number, chore) in chores {
            self.state.lock().running += 1;
            let (node, state) = (self.node.clone(), self.state.clone());
            self.node.host.spawn(async move {
                let result = match chore {
                    Chore::Reprotect { extent, scratch, vacate, prefer } => {
                        repair::reprotect(&node, extent, scratch, vacate, prefer).await
                    }
                    Chore::Compact { array, scratch, bytes } => {
                        compact::compact(&node, array, scratch, bytes).await
                    }
                };
                if let Err(error) = result {
                    debug!(%error, "a chore failed; the leader will hand it out again");
                    node.count("chores_failed", 1);
                }
                let mut state = state.lock();
                state.running -= 1;
                state.done.push(number);
                node.lease.news.notify_one();
            });
        }
    }
}
