//! This node's links to one other, and its watch over them.

use std::sync::Arc;

use saltpan_runtime::Lane;

use crate::frame::{Frame, Kind, LANES};
use crate::link::Link;
use crate::liveness::{Liveness, Step};
use crate::shared::Shared;

/// Closing links after 20 s keeps an idle node's connections few, whatever the pool's size.
const IDLE_AFTER_TICKS: u32 = 200;

pub struct Peer {
    address: String,
    links: [Option<Arc<Link>>; LANES.len()],
    idle_ticks: [u32; LANES.len()],
    liveness: Liveness,
}

impl Peer {
    pub fn new(address: &str) -> Self {
        Self {
            address: address.to_owned(),
            links: Default::default(),
            idle_ticks: [IDLE_AFTER_TICKS; LANES.len()],
            liveness: Liveness::default(),
        }
    }

    /// The link to use now, or none while the peer is silent.
    pub fn link(&mut self, shared: &Arc<Shared>, lane: Lane) -> Option<Arc<Link>> {
        self.take_news();
        self.idle_ticks[lane as usize] = 0;
        self.liveness.handle_use();
        (!self.liveness.is_silent()).then(|| self.open(shared, lane).clone())
    }

    /// Does one tick's watching. Returns false once the peer can be forgotten.
    pub fn tick(&mut self, shared: &Arc<Shared>) -> bool {
        self.take_news();
        self.close_idle_links();
        let was_silent = self.liveness.is_silent();
        match self.liveness.poll_tick() {
            Step::Wait => {}
            Step::Ping => self.open(shared, Lane::Control).offer(Frame::bare(Kind::Ping)),
            Step::GiveUp => {
                if !was_silent {
                    tracing::warn!(peer = self.address, "a peer fell silent");
                    shared.silent_peer_events.add(1);
                }
                self.close_links();
            }
        }
        self.idle_ticks.iter().any(|&ticks| ticks < IDLE_AFTER_TICKS)
    }

    fn open(&mut self, shared: &Arc<Shared>, lane: Lane) -> &Arc<Link> {
        self.links[lane as usize].get_or_insert_with(|| Link::open(shared, &self.address, lane))
    }

    fn take_news(&mut self) {
        // The pings spoke for every link. If their link broke, the others may lead to a process
        // that is gone, and answers from its successor must not keep their calls waiting.
        if self.links[Lane::Control as usize].as_ref().is_some_and(|link| link.is_closed()) {
            self.close_links();
            self.liveness.handle_answer();
        }
        for slot in &mut self.links {
            if slot.as_ref().is_some_and(|link| link.take_heard()) {
                self.liveness.handle_answer();
            }
            slot.take_if(|link| link.is_closed());
        }
    }

    fn close_idle_links(&mut self) {
        for (lane, (slot, ticks)) in
            LANES.iter().zip(self.links.iter_mut().zip(&mut self.idle_ticks))
        {
            *ticks = ticks.saturating_add(1);
            if slot.as_ref().is_some_and(|link| link.has_calls()) {
                *ticks = 0;
                self.liveness.handle_use();
            }
            // The control link carries the pings, so it stays as long as the peer does.
            if let Some(link) =
                slot.take_if(|_| *ticks >= IDLE_AFTER_TICKS && *lane != Lane::Control)
            {
                link.close();
            }
        }
    }

    fn close_links(&mut self) {
        self.links.iter_mut().filter_map(Option::take).for_each(|link| link.close());
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.close_links();
    }
}
