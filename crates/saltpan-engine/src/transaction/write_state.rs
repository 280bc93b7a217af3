//! What a transaction shares with the extents that it writes.

use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_proto::share::Payer;
use saltpan_proto::{Error, Result, TxnId};
use tokio::sync::watch;

use crate::node::Node;

pub(super) struct WriteState {
    pub node: Arc<Node>,
    pub id: TxnId,
    pub payer: Payer,
    /// Only one of its extents waits for the user's turn, so that their other commits need not wait for all.
    pub first_in_line: tokio::sync::Mutex<()>,
    state: Mutex<State>,
    in_flight: watch::Sender<usize>,
}

#[derive(Default)]
struct State {
    ended: bool,
    /// A commit record has been sent, so only the directory may free the shards.
    proposed: bool,
    failure: Option<Error>,
}

/// One extent on its way to its holders.
pub(super) struct InFlight(Arc<WriteState>);

impl Drop for InFlight {
    fn drop(&mut self) {
        self.0.in_flight.send_modify(|count| *count -= 1);
    }
}

impl WriteState {
    pub fn new(node: Arc<Node>, id: TxnId, payer: Payer) -> Arc<Self> {
        Arc::new(Self {
            node,
            id,
            payer,
            first_in_line: tokio::sync::Mutex::default(),
            state: Mutex::default(),
            in_flight: watch::Sender::new(0),
        })
    }

    /// Fails if the transaction has ended, or can no longer commit.
    pub fn check_open(&self) -> Result<()> {
        let state = self.state.lock();
        match &state.failure {
            Some(error) => Err(error.clone()),
            None if state.ended => Err(Error::BadValue("the transaction has ended".into())),
            None => Ok(()),
        }
    }

    /// Takes no more writes. True for the first caller only.
    pub fn end(&self) -> bool {
        !std::mem::replace(&mut self.state.lock().ended, true)
    }

    /// Dooms the transaction, because some of its bytes are nowhere.
    pub fn fail(&self, error: Error) -> Error {
        self.state.lock().failure.get_or_insert(error).clone()
    }

    pub fn mark_proposed(&self) {
        self.state.lock().proposed = true;
    }

    pub fn was_proposed(&self) -> bool {
        self.state.lock().proposed
    }

    pub fn start_placing(self: &Arc<Self>) -> InFlight {
        self.in_flight.send_modify(|count| *count += 1);
        InFlight(self.clone())
    }

    /// Waits until every sealed extent is on its holders.
    pub async fn landed(&self) -> Result<()> {
        let _ = self.in_flight.subscribe().wait_for(|&count| count == 0).await;
        self.state.lock().failure.clone().map_or(Ok(()), Err)
    }
}
