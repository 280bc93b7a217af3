//! Bugs planted on purpose, to show that the checkers can fail, and a next release to upgrade to.
//!
//! Only tests turn the feature `planted` on. Without it [`Bug::is_planted`] is the constant `false`,
//! and none of the wrong code is in the binary.

use crate::directory::Command;
use crate::release::PoolFormat;

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A holder acknowledges a shard that it has not synced.
    AckBeforeSync,
    /// A writer that has lost its lease, and so its locks, still commits.
    NoFencing,
    /// A begin takes the word of any voter, without a quorum.
    StaleBegin,
    /// Bytes that are lost read as zeros.
    ZerosForLost,
    /// Old versions are collected whoever is reading them.
    EarlyCollection,
    /// An operator's word is taken as proof that no commit is missing.
    TrustedRecovery,
    /// A follower answers a node's begins without the leader's read index.
    NoReadIndex,
    /// A begin shares the answer to a question that was sent before its call.
    LateBegin,
    /// A hull's error is given to all the begins that it stands for.
    SharedLoss,
    /// A voter shows a commit that three nodes alone have recorded.
    NoFourthRecord,
    /// A joint commit also decides the ranks that were only granted their locks with its own.
    SharedOutcome,
    /// An extent that has lost holders is committed although it would survive only one more loss.
    CommitTooThin,
    /// Bytes are remapped to an archive although they have been written since it got them.
    SwapOverWrites,
    /// An archived chunk is believed without its checksum.
    TrustedArchive,
    /// A store is deleted once its writer has ended, whatever maps it.
    EarlyStoreDeletion,
    /// A begin at a named version is answered by any voter that has that version, with the permissions that it knows.
    StaleRights,
    /// A node that has lost its lease may begin to read.
    NoLeaseCheck,
    /// A begin lets its low watermark go when it asks, and not when it has its pin.
    EarlyWatermark,
    /// The planted release sends its new command before the upgrade is finalized.
    NoGate,
    /// A commit counts every holder that has a lease, however long it has been silent.
    TrustedLeases,
    /// A batch is published although its staged extents have lost holders.
    TrustedStaging,
    /// Only directory-only nodes vote, even while too few of them are up.
    UnfilledVotes,
    /// Three logs are believed after a power cut, although the other two voters have none.
    TrustedThirdLog,
}

#[cfg(feature = "planted")]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = Bug::from_environment().into();
}

#[cfg(feature = "planted")]
impl Bug {
    /// The one that `$SALTPAN_PLANTED` names, which is how a real process gets one.
    fn from_environment() -> Option<Self> {
        use Bug::*;
        let name = std::env::var("SALTPAN_PLANTED").ok()?;
        [
            AckBeforeSync,
            NoFencing,
            StaleBegin,
            ZerosForLost,
            EarlyCollection,
            TrustedRecovery,
            CommitTooThin,
            SwapOverWrites,
            NoGate,
        ]
        .into_iter()
        .find(|bug| format!("{bug:?}") == name)
    }

    /// Plants it for the rest of this thread's life.
    pub fn plant(self) {
        PLANTED.set(Some(self));
    }

    /// Whether the code is to go wrong in this way.
    pub fn is_planted(self) -> bool {
        PLANTED.get() == Some(self)
    }
}

#[cfg(not(feature = "planted"))]
impl Bug {
    /// Whether the code is to go wrong in this way: never.
    pub const fn is_planted(self) -> bool {
        false
    }
}

/// The name in `$SALTPAN_PLANTED_RELEASE`, which makes this process the next release. That knows one more
/// format, which has a new command and a new field that counts it.
pub fn next_release() -> Option<String> {
    cfg!(feature = "planted").then(|| std::env::var("SALTPAN_PLANTED_RELEASE").ok())?
}

/// The next release's new command, if a node is to send it, and how many there have been.
#[cfg(feature = "planted")]
pub fn new_command(format: PoolFormat) -> Option<(Command, u64)> {
    use crate::release::{Gate, Upgrade};
    let is_allowed = format.allows(Gate::Planted) || Bug::NoGate.is_planted();
    next_release()
        .filter(|_| is_allowed)
        .map(|_| (Command::Upgrade(Upgrade::Planted), format.planted))
}

/// The next release's new command: none.
#[cfg(not(feature = "planted"))]
pub const fn new_command(_: PoolFormat) -> Option<(Command, u64)> {
    None
}
