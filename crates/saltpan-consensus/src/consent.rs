//! The operator's consent to a restart that the nodes cannot vouch for by themselves.
//!
//! Only a running process holds it, so no image of a disk does.

use std::collections::BTreeSet;
use std::time::Duration;

use saltpan_proto::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::lineage::Lineage;

/// Longer than `saltpan resume` waits. One that has failed must not decide a later restart.
const VALID_FOR: Duration = Duration::from_secs(45);

/// Covers one restart of the directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Consent {
    /// The voters that the directory may go on without.
    pub lost: BTreeSet<NodeId>,
    /// The end of the newest log when it was given. A branch beyond that has used it up.
    pub after: u64,
    /// The restart puts nothing more in doubt: `saltpan up` has heard every node that the pool ever had,
    /// or a rebuild has stopped the users already.
    pub is_harmless: bool,
}

/// The last consent that a node has been given.
#[derive(Default)]
pub(crate) struct HeldConsent(Option<(Consent, Instant)>);

impl HeldConsent {
    pub fn give(&mut self, consent: Consent) {
        self.0 = Some((consent, Instant::now()));
    }

    pub fn withdraw(&mut self) {
        self.0 = None;
    }

    /// The consent, if it is still valid in this lineage.
    pub fn get(&self, lineage: &Lineage) -> Option<&Consent> {
        let (consent, given_at) = self.0.as_ref()?;
        (given_at.elapsed() < VALID_FOR && lineage.last_after() <= Some(consent.after))
            .then_some(consent)
    }
}
