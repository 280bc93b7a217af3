//! The messages by which the pager is reached.

use std::ops::Range;
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use saltpan_paging::{Forecast, PageSetId};
use saltpan_proto::local::{Handle, Reply};

use super::PinUser;
use super::fault_around::Probe;
use super::origin::Origin;
use crate::link::OwnedLink;
use crate::memory::Slot;
use crate::trap::{Fault, Span};
use crate::view_spec::ViewSpec;
use crate::{Error, Result};

/// What the pager hears. Its queue is bounded by what can be outstanding: a fault for each thread,
/// an answer for each slot, and a few events for each view, pin and copy call. The pager never waits
/// for the node, so it keeps up.
pub(super) enum Event {
    Open {
        view: u64,
        span: Span,
        spec: Box<ViewSpec>,
        origin: Arc<Mutex<Origin>>,
        is_inherited: bool,
    },
    Fault {
        view: u64,
        fault: Fault,
    },
    Loaded {
        view: u64,
        batch: PageSetId,
        reply: Result<Reply>,
        slot: Option<Slot>,
    },
    /// The answer to a [`Probe`], which counted as the load `number`.
    Probed {
        view: u64,
        number: PageSetId,
        probe: Probe,
        reply: Result<Reply>,
    },
    Stored {
        view: u64,
        number: u64,
        reply: Result<Reply>,
    },
    Stranded {
        txn: Handle,
        error: Error,
    },
    Salvaged {
        view: u64,
        reply: Result<Reply>,
        slot: Slot,
    },
    Pin {
        view: u64,
        pin: u64,
        blocks: Range<u64>,
        user: PinUser,
        done: SyncSender<Result<()>>,
    },
    Unpin {
        view: u64,
        pin: u64,
    },
    Forecast {
        view: u64,
        forecast: Forecast,
    },
    Freeze {
        view: u64,
        flushed: SyncSender<Result<()>>,
    },
    Hold {
        view: u64,
        limit: Duration,
        saved: SyncSender<Result<()>>,
    },
    LimitHold {
        view: u64,
        limit: Duration,
    },
    Release {
        view: u64,
        is_unchanged: SyncSender<bool>,
    },
    Close {
        view: u64,
    },
    /// Answered once the events before it have been taken in.
    CatchUp(SyncSender<()>),
    /// The node's next process has said welcome.
    Connected(OwnedLink),
    Claimed {
        view: u64,
        reply: Result<Reply>,
    },
    RoomChanged,
    Stop,
}
