//! Gives the gate on the heap its limits, and publishes what it has seen.

use saltpan_engine::Engine;
use saltpan_runtime::{Counter, HEAP};

use crate::programs::Programs;

pub(super) struct HeapWatch {
    memory_bytes: u64,
    live: Counter,
    peak: Counter,
    waits: Counter,
    refusals: Counter,
}

impl HeapWatch {
    pub fn new(engine: &Engine, memory_bytes: u64) -> Self {
        let counter = |name| engine.host().metrics().counter(name);
        Self {
            memory_bytes,
            live: counter("heap_bytes"),
            peak: counter("heap_peak_bytes"),
            waits: counter("heap_waits"),
            refusals: counter("heap_refusals"),
        }
    }

    pub fn step(&self, engine: &Engine, programs: &Programs) {
        HEAP.set_limits(self.memory_bytes, programs.slots.held_bytes(), engine.unsaved_bytes());
        let report = HEAP.report();
        self.live.set(report.live_bytes);
        self.peak.set(report.peak_bytes);
        self.waits.set(report.waits);
        self.refusals.set(report.refusals);
    }
}
