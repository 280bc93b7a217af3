//! Which calls the gate on the heap holds back, and which it may drop.

use saltpan_proto::Result;
use saltpan_proto::local::{Call, Reply};
use saltpan_runtime::HEAP;

use super::work::Work;

pub(super) enum Gating {
    /// It frees memory, as stores and deletes do, must answer when all else is stuck, or would lose
    /// something by a refusal. The engine gates a commit itself, so that the directory has the last word.
    Never,
    /// It may have had an effect before it ends, so it is refused only before it starts.
    AtStart,
    /// It can be dropped at any point.
    Throughout,
}

impl Gating {
    pub fn of(call: &Call) -> Self {
        match call {
            Call::Begin { .. }
            | Call::Pin { .. }
            | Call::PinCached { .. }
            | Call::PinPassing { .. }
            | Call::Load { .. }
            | Call::LoadRanges { .. }
            | Call::Read { .. }
            | Call::Gather { .. }
            | Call::Locate { .. }
            | Call::Stage { .. }
            | Call::ExternalMask { .. }
            | Call::FindDependent { .. } => Self::Throughout,
            Call::Arrays(_) | Call::Histories { .. } | Call::Jobs { .. } => Self::Throughout,
            Call::BeginBatch { .. }
            | Call::PinArrays { renews: None, .. }
            | Call::WaitForChange { .. } => Self::AtStart,
            _ => Self::Never,
        }
    }

    pub async fn run(self, work: Work) -> Result<Reply> {
        match self {
            Self::Never => work.await,
            Self::AtStart => {
                HEAP.admit().await?;
                work.await
            }
            Self::Throughout => HEAP.gated(work).await,
        }
    }
}
