//! What the calls of one connection share.

use std::sync::Arc;

use saltpan_proto::{Error, Result, User};

use super::loans::Loans;
use super::tickets::Tickets;
use super::transaction::Transactions;
use crate::account::Account;
use crate::gateway::Gateway;
use crate::keeper;
use crate::programs::{Attachment, Program};
use crate::shared_memory::{Arena, Slot, Workspace};

pub(super) struct Session {
    pub gateway: Arc<Gateway>,
    pub user: User,
    pub pid: u32,
    pub arena: Arc<Arena>,
    pub workspace: Arc<Workspace>,
    pub attachment: Attachment,
    pub account: Arc<Account>,
    pub loans: Loans,
    pub tickets: Tickets,
    pub transactions: Transactions,
}

impl Session {
    pub fn new(gateway: Arc<Gateway>, user: User, pid: u32) -> Result<Self> {
        let unavailable =
            |error| Error::Unavailable(format!("the node cannot make shared memory: {error}"));
        let arena = gateway.blocks.arena(Some(user.uid)).map_err(unavailable)?;
        let workspace = Arc::new(Workspace::new().map_err(unavailable)?);
        let cgroup = gateway.config.cgroup.as_deref();
        let in_cgroup = cgroup.is_some_and(|dir| keeper::contains_process(dir, pid));
        let program = Program { uid: user.uid, pid, in_cgroup, workspace: workspace.clone() };
        Ok(Self {
            attachment: gateway.programs.attach(program)?,
            account: Arc::new(Account::of_connection(gateway.account.clone())),
            loans: Loans::default(),
            tickets: Tickets::default(),
            transactions: Transactions::default(),
            gateway,
            user,
            pid,
            arena,
            workspace,
        })
    }

    pub fn allowance(&self) -> u32 {
        self.attachment.allowance.borrow().slots
    }

    /// Touching a slot can give it memory, which only the program frees. So the node touches none
    /// in a workspace that is already larger than the whole budget.
    pub fn workspace_slot(&self, slot: u32) -> Result<Slot> {
        if self.workspace.resident_bytes() > self.gateway.config.memory_bytes {
            let advice = "the workspace is larger than the node's memory; keep to the allowance";
            return Err(Error::Unavailable(advice.into()));
        }
        self.workspace.slot(slot)
    }
}
