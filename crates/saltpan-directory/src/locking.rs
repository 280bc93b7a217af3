//! Turns lock requests into claims, and keeps the claims of waiters true as arrays change.

use saltpan_proto::directory::{Answer, Applied, BeginQuery, LockRequest, NodeState};
use saltpan_proto::{ArrayId, Error, Intent, Result, TxnId};

use crate::Directory;
use crate::locks::{Claim, Request};
use crate::outcomes::Fate;

/// The most ranges that one transaction may lock.
const MAX_LOCKED_RANGES: usize = 4096;
/// Every voter works out [`Applied::Begun`], so it is given only where that is cheap.
const MAX_BEGUN_RANGES: usize = 4;

impl Directory {
    /// A request that is turned down is refused, so a delayed copy of it cannot take the locks.
    pub(crate) fn lock(&mut self, asked: LockRequest) -> Result<Applied> {
        let txn = asked.txn;
        if self.outcomes.fate(txn) != Fate::Undecided {
            return Err(self.why_no_locks(txn));
        }
        let is_blind = asked.ranges.len() <= MAX_BEGUN_RANGES
            && asked.ranges.iter().all(|range| !range.intent.reads());
        let next_question = is_blind.then(|| BeginQuery {
            user: asked.user.clone(),
            ranges: asked.ranges.iter().map(|range| (range.clone(), None)).collect(),
            at: Some(self.version),
        });
        if self.locks.get(txn).is_none() {
            let request = self.admit(asked).inspect_err(|error| self.refuse(txn, error.clone()))?;
            self.locks.request(request, self.version);
        }
        let granted = self.locks.get(txn).and_then(|request| request.granted);
        let Some(granted) = granted else { return Ok(Applied::Queued) };
        let begun =
            next_question.filter(|_| granted == self.version).map(|query| self.begin(&query));
        Ok(begun.and_then(Result::ok).map_or(Applied::Granted(granted), Applied::Begun))
    }

    fn admit(&self, asked: LockRequest) -> Result<Request> {
        let node = asked.txn.node;
        if matches!(self.nodes.state(node), Some(NodeState::Draining | NodeState::Drained)) {
            return Err(Error::Unavailable(format!(
                "node {node} is being drained and takes no new writes; use another node"
            )));
        }
        let claims = self.claims(&asked)?;
        let request = Request { ticket: self.version, asked, claims, granted: None };
        self.check_deadlock(&request)?;
        Ok(request)
    }

    fn check_deadlock(&self, request: &Request) -> Result<()> {
        match request.claims.first() {
            Some(claim) if self.locks.would_deadlock(request) => Err(Error::Deadlock(format!(
                "this thread would wait for ever for array {:?}, because of a transaction that it has open; declare all the ranges in one transaction",
                self.arrays.name(claim.array)
            ))),
            _ => Ok(()),
        }
    }

    /// Checks every range at the newest version, and resolves those that take a lock.
    fn claims(&self, asked: &LockRequest) -> Result<Vec<Claim>> {
        if asked.ranges.iter().filter(|range| range.intent.locks()).count() > MAX_LOCKED_RANGES {
            return Err(Error::BadValue(format!(
                "a transaction may write at most {MAX_LOCKED_RANGES} ranges; join some of them"
            )));
        }
        let mut claims: Vec<Claim> = Vec::new();
        for range in &asked.ranges {
            let array = self.arrays.existing(range.array)?;
            array.check_access(&asked.user, &range.intent)?;
            match &range.intent {
                Intent::Append(rows) => array.check_append(*rows)?,
                Intent::Read(index) => {
                    drop(index.resolve(&array.spec.shape, array.spec.item_bytes)?)
                }
                Intent::Write(index) | Intent::Update(index) => {
                    let Some(claim) = Claim::resolve(array.id, &array.spec, index)? else {
                        continue;
                    };
                    if claims.iter().any(|other| other.overlaps(&claim)) {
                        return Err(Error::BadValue(format!(
                            "two write ranges of array {:?} overlap in one transaction; declare one range that covers both",
                            array.spec.name
                        )));
                    }
                    claims.push(claim);
                }
            }
        }
        Ok(claims)
    }

    /// Resolves anew the requests that wait for arrays that have grown or gone. So whenever one is
    /// granted, its claims are what its indexes mean at that version.
    pub(crate) fn refresh_waiters(&mut self, arrays: &[ArrayId]) {
        let mut waiters: Vec<_> =
            arrays.iter().flat_map(|&array| self.locks.waiters_on(array)).collect();
        waiters.sort_unstable_by_key(|request| request.ticket);
        waiters.dedup_by_key(|request| request.ticket);
        let (mut changes, mut failures) = (Vec::new(), Vec::new());
        for request in waiters {
            let txn = request.asked.txn;
            match self.claims(&request.asked) {
                Ok(claims) if claims == request.claims => {}
                Ok(claims) => changes.push((txn, claims)),
                Err(error) => failures.push((txn, error)),
            }
        }
        let changed: Vec<_> = changes.iter().map(|&(txn, _)| txn).collect();
        // Those that fail give up their claims in the same step, or a stale claim could be granted.
        changes.extend(failures.iter().map(|&(txn, _)| (txn, Vec::new())));
        self.locks.replace_claims(changes, self.version);
        failures.into_iter().for_each(|(txn, error)| self.refuse(txn, error));
        for txn in changed {
            let waiting = self.locks.get(txn).filter(|request| request.granted.is_none());
            if let Some(Err(error)) = waiting.map(|request| self.check_deadlock(request)) {
                self.refuse(txn, error);
            }
        }
    }

    pub(crate) fn granted(&self, txn: TxnId) -> Result<Answer> {
        match (self.locks.get(txn), self.outcomes.fate(txn)) {
            (Some(request), _) => Ok(request.granted.map_or(Answer::Pending, Answer::Granted)),
            (None, Fate::Undecided) => Ok(Answer::Pending),
            (None, _) if txn.life.0 > self.version.0 => Ok(Answer::Pending),
            (None, _) => Err(self.why_no_locks(txn)),
        }
    }

    fn why_no_locks(&self, txn: TxnId) -> Error {
        match self.outcomes.answer(txn) {
            Some(Err(error)) if !matches!(error, Error::Refused(_)) => error,
            _ => Error::Unavailable(format!(
                "transaction {txn} has ended, or its node has lost its lease; begin again"
            )),
        }
    }
}
