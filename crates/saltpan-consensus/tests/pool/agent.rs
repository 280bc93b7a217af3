//! What runs on each node in place of the engine: it joins, holds its lease, writes and reads.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_consensus::{Control, Freshness};
use saltpan_proto::directory::{Answer, Applied, Command, Heartbeat, Query};
use saltpan_proto::recovery::Resume;
use saltpan_proto::{
    ArrayId, ArraySpec, CatalogChange, Error, ErrorKind, Incarnation, NodeId, Reason, TxnId, User,
    Version,
};
use saltpan_runtime::Host;
use tokio::time::sleep;

use crate::ledger::Ledger;

const WITHIN: Duration = Duration::from_secs(5);

pub fn operator() -> User {
    User { uid: 0, gids: vec![0], operator: true, job: None }
}

#[derive(Clone)]
pub struct Agent {
    pub node: NodeId,
    pub control: Control,
    host: Host,
    ledger: Arc<Mutex<Ledger>>,
    /// The last transaction of the present incarnation.
    txn: Arc<Mutex<Option<TxnId>>>,
}

impl Agent {
    pub fn new(node: NodeId, control: Control, host: Host, ledger: Arc<Mutex<Ledger>>) -> Self {
        Self { node, control, host, ledger, txn: Arc::default() }
    }

    pub async fn hold_lease(self, address: String, domain: String) {
        loop {
            if let Some(incarnation) = self.join(&address, &domain).await {
                *self.txn.lock() = Some(TxnId { node: self.node, incarnation, sequence: 0 });
                self.beat(incarnation).await;
                *self.txn.lock() = None;
            }
            sleep(Duration::from_millis(20)).await;
        }
    }

    async fn join(&self, address: &str, domain: &str) -> Option<Incarnation> {
        self.control.ask(Query::Membership, Freshness::Newest, WITHIN).await.ok()?;
        let join = Command::Join {
            node: self.node,
            after: self.control.prepare_join().await,
            instance: self.control.instance(),
            address: address.into(),
            domain: domain.into(),
            capacity_bytes: 1 << 30,
            directory_bytes: 1 << 40,
            programs_only: false,
            release: saltpan_proto::release::Release::own().clone(),
        };
        let Ok(Ok(Applied::Joined(incarnation))) = self.control.submit(join, WITHIN).await else {
            return None;
        };
        self.control
            .submit(Command::Ready { node: self.node, incarnation }, WITHIN)
            .await
            .ok()?
            .ok()?;
        Some(incarnation)
    }

    async fn beat(&self, incarnation: Incarnation) {
        let mut horizon = Version(0);
        for sequence in 1.. {
            let heartbeat = Heartbeat {
                node: self.node,
                incarnation,
                sequence,
                horizon,
                pins: Default::default(),
                open_writers: 0,
                coding: saltpan_proto::directory::Coding {
                    most_data_shards: 1,
                    is_wide: false,
                    least_coded_bytes: 1,
                },
                has_dependants: false,
                has_lapsed_writers: false,
                programs: Default::default(),
                flash_need: None,
                flash_claims: Default::default(),
                holds_writes_of: Some(Vec::new()),
                topped_up_for: Version(u64::MAX),
                membership: self.control.last_membership().changed,
                most_extent_bytes: u64::MAX,
                flash_latency: Duration::ZERO,
                repair_grace: saltpan_proto::directory::RESTART_GRACE,
                peers: Default::default(),
                activity: 0,
                repaired_bytes: 0,
                tasks_wanted: 0,
                tasks_done: Vec::new(),
            };
            match self.control.heartbeat(heartbeat, Duration::from_secs(1)).await {
                Ok(reply) if !reply.alive => return,
                Ok(reply) => horizon = reply.version,
                Err(_) => {}
            }
            sleep(Duration::from_millis(250)).await;
        }
    }

    pub fn spawn_resume(self, word: Resume) {
        self.ledger.lock().is_forced = true;
        self.host.spawn(async move { drop(self.control.resume(word).await) });
    }

    pub fn next_txn(&self) -> Option<TxnId> {
        let mut txn = self.txn.lock();
        txn.as_mut()?.sequence += 1;
        *txn
    }

    /// Creates an array with `padding_bytes` of attributes, and enters the outcome in the ledger.
    pub async fn write(&self, padding_bytes: usize, within: Duration) -> Result<String, String> {
        let txn = self.next_txn().ok_or("the node has not joined")?;
        let number = self.ledger.lock().fresh_number();
        let name = format!("a{number}");
        let spec =
            ArraySpec { attrs: "x".repeat(padding_bytes), ..ArraySpec::of_bytes(&name, &[1024]) };
        let change = CatalogChange::Create { spec, mode: 0o644 };
        let command = Command::Catalog { txn, user: operator(), change, fresh_id: ArrayId(number) };
        match self.control.submit(command, within).await {
            Ok(Ok(_)) => {
                self.ledger.lock().acknowledged.push(name.clone());
                Ok(name)
            }
            Ok(Err(Error { reason: Some(Reason::InDoubt), name: None, .. })) => {
                if self.ledger.lock().may_rest_on_one_disk {
                    self.ledger.lock().stops_on_one_disk += 1;
                } else {
                    assert!(self.ledger.lock().is_forced, "stopped without an operator's word");
                    self.ledger.lock().stops += 1;
                }
                self.accept_recovery(within).await?;
                Box::pin(self.write(padding_bytes, within)).await
            }
            Ok(Err(refusal)) => Err(refusal.to_string()),
            Err(no_answer) => {
                self.ledger.lock().never_logged.extend((!no_answer.maybe_logged).then_some(name));
                Err(no_answer.why)
            }
        }
    }

    /// Runs `saltpan doubts accept`.
    pub async fn accept_recovery(&self, within: Duration) -> Result<(), String> {
        let txn = self.next_txn().ok_or("the node has not joined")?;
        let change = CatalogChange::AcceptRecovery { is_for_everyone: false };
        let command = Command::Catalog { txn, user: operator(), change, fresh_id: ArrayId(0) };
        let answer = self.control.submit(command, within).await.map_err(|it| it.why)?;
        answer.map(drop).map_err(|refusal| refusal.to_string())
    }

    pub async fn keep_writing(self) {
        while !self.ledger.lock().is_closed {
            let _ = self.write(0, Duration::from_millis(100 + self.host.random() % 3000)).await;
            sleep(Duration::from_millis(1 + self.host.random() % 200)).await;
        }
    }

    pub async fn keep_reading(self) {
        loop {
            self.check_newest().await;
            self.check_at_least().await;
            sleep(Duration::from_millis(1 + self.host.random() % 200)).await;
        }
    }

    async fn check_newest(&self) {
        let (name, seen) = {
            let ledger = self.ledger.lock();
            (ledger.acknowledged.last().cloned(), ledger.newest.0)
        };
        self.expect(name.clone(), Freshness::Newest).await;
        let answer = self.control.ask(Query::Status, Freshness::Newest, WITHIN).await;
        if let Ok(Answer::Status(status)) = answer {
            assert!(status.version >= seen, "Newest went back from {seen} to {}", status.version);
            let mut ledger = self.ledger.lock();
            if status.version > ledger.newest.0 {
                ledger.newest = (status.version, name);
            }
        }
    }

    async fn check_at_least(&self) {
        let (version, name) = self.ledger.lock().newest.clone();
        // Sometimes long enough for the question to go to a voter other than the leader.
        sleep(Duration::from_millis(self.host.random() % 400)).await;
        self.expect(name, Freshness::AtLeast(version)).await;
    }

    async fn expect(&self, name: Option<String>, freshness: Freshness) {
        let Some(name) = name else { return };
        match self.control.ask(Query::Array { name: name.clone() }, freshness, WITHIN).await {
            Ok(_) => self.ledger.lock().reads_checked += 1,
            Err(Error { kind: ErrorKind::Unavailable, reason: None, .. }) => {}
            Err(error) if error.reason == Some(Reason::InDoubt) => {
                assert!(self.control.last_rebuild().is_some())
            }
            Err(error) => panic!("node {}: {name} is missing at {freshness:?}: {error}", self.node),
        }
    }
}
