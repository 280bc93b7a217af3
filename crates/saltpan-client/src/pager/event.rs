//! The messages by which the pager is reached.

use std::ops::Range;
use std::sync::mpsc::SyncSender;

use saltpan_proto::local::Reply;

use super::pieces::Batch;
use crate::Result;
use crate::memory::Slot;
use crate::trap::{Fault, Span};
use crate::view_spec::ViewSpec;

/// One block of one view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct BlockRef {
    pub(super) view: u64,
    pub(super) block: u64,
}

/// What the pager hears. Its queue is bounded by what can be outstanding: a fault for each thread,
/// an answer for each slot, and a few events for each view, pin and copy call. The pager never waits
/// for the node, so it keeps up.
pub(super) enum Event {
    Open {
        view: u64,
        span: Span,
        spec: ViewSpec,
    },
    Fault {
        view: u64,
        fault: Fault,
    },
    Answer {
        block: BlockRef,
        reply: Result<Reply>,
        slot: Option<Slot>,
    },
    Gathered {
        view: u64,
        batch: Batch,
        reply: Result<Reply>,
    },
    Scattered {
        view: u64,
        number: u64,
        reply: Result<Reply>,
    },
    Pin {
        view: u64,
        pin: u64,
        blocks: Range<u64>,
        done: SyncSender<Result<()>>,
    },
    Unpin {
        view: u64,
        pin: u64,
    },
    Freeze {
        view: u64,
        flushed: SyncSender<Result<()>>,
    },
    Checkpoint {
        view: u64,
        saved: SyncSender<Result<()>>,
    },
    /// The answer to a store of a block's copy.
    CopyStored {
        block: BlockRef,
        reply: Result<Reply>,
    },
    Close {
        view: u64,
    },
    /// Answered once the events before it have been taken in.
    CatchUp(SyncSender<()>),
    RoomChanged,
    Stop,
}
