//! This node's links to one other, and its watch over them.

use std::sync::Arc;

use saltpan_runtime::{Lane, Packets};

use crate::frame::{Frame, Kind, LANES};
use crate::link::Link;
use crate::liveness::{Liveness, Step};
use crate::shared::Shared;

/// Closing links after 20 s keeps an idle node's connections few, whatever the pool's size.
const IDLE_AFTER_TICKS: u32 = 200;
/// A connection with this many calls under way has no time to spare, as one thread encrypts for it.
const BUSY_CALLS: usize = 2;

pub struct Peer {
    address: String,
    /// A bulk lane may have several.
    links: [Vec<Slot>; LANES.len()],
    idle_ticks: u32,
    liveness: Liveness,
}

struct Slot {
    link: Arc<Link>,
    idle_ticks: u32,
}

impl Peer {
    pub fn new(address: &str) -> Self {
        Self {
            address: address.to_owned(),
            links: Default::default(),
            idle_ticks: 0,
            liveness: Liveness::default(),
        }
    }

    /// The link to use now, or none while the peer is silent.
    pub fn link(&mut self, shared: &Arc<Shared>, lane: Lane) -> Option<Arc<Link>> {
        self.take_news();
        self.idle_ticks = 0;
        self.liveness.handle_use();
        (!self.liveness.is_silent()).then(|| self.choose(shared, lane).clone())
    }

    pub fn packets(&self) -> Packets {
        self.links.iter().flatten().filter_map(|slot| slot.link.packets.read()).sum()
    }

    /// Does one tick's watching. Returns false once the peer can be forgotten.
    pub fn tick(&mut self, shared: &Arc<Shared>) -> bool {
        self.take_news();
        self.close_idle_links();
        let was_silent = self.liveness.is_silent();
        match self.liveness.poll_tick() {
            Step::Wait => {}
            Step::Ping => self.choose(shared, Lane::Control).offer(Frame::bare(Kind::Ping)),
            Step::GiveUp => {
                if !was_silent {
                    tracing::warn!(peer = self.address, "a peer fell silent");
                    shared.silent_peer_events.add(1);
                }
                self.close_links();
            }
        }
        self.idle_ticks < IDLE_AFTER_TICKS
    }

    /// The first link that is not busy, or else a new one, or else the least busy.
    fn choose(&mut self, shared: &Arc<Shared>, lane: Lane) -> &Arc<Link> {
        let slots = &mut self.links[lane as usize];
        if slots.len() < shared.max_links(lane)
            && slots.iter().all(|it| it.link.calls() >= BUSY_CALLS)
        {
            slots.push(Slot { link: Link::open(shared, &self.address, lane), idle_ticks: 0 });
        }
        let slot = slots.iter_mut().min_by_key(|slot| slot.link.calls().max(BUSY_CALLS - 1));
        let slot = slot.expect("every lane may have one link");
        slot.idle_ticks = 0;
        &slot.link
    }

    fn take_news(&mut self) {
        // The pings spoke for every link. If their link broke, the others may lead to a process
        // that is gone, and answers from its successor must not keep their calls waiting.
        if self.links[Lane::Control as usize].iter().any(|slot| slot.link.is_closed()) {
            self.close_links();
            self.liveness.handle_answer();
        }
        for slots in &mut self.links {
            slots.retain(|slot| {
                if slot.link.take_heard() {
                    self.liveness.handle_answer();
                }
                !slot.link.is_closed()
            });
        }
    }

    fn close_idle_links(&mut self) {
        self.idle_ticks += 1;
        for (&lane, slots) in LANES.iter().zip(&mut self.links) {
            for slot in &mut *slots {
                slot.idle_ticks = slot.idle_ticks.saturating_add(1);
                if slot.link.calls() > 0 {
                    (slot.idle_ticks, self.idle_ticks) = (0, 0);
                    self.liveness.handle_use();
                }
            }
            // The control link carries the pings, so it stays as long as the peer does.
            let is_idle =
                |it: &mut Slot| it.idle_ticks >= IDLE_AFTER_TICKS && lane != Lane::Control;
            slots.extract_if(.., is_idle).for_each(|slot| slot.link.close());
        }
    }

    fn close_links(&mut self) {
        self.links.iter_mut().flat_map(std::mem::take).for_each(|slot| slot.link.close());
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.close_links();
    }
}
