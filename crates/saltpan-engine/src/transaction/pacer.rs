//! Keeps a long loop from holding a thread, which the node's heartbeats and other users need too.

/// A few milliseconds of copying short runs.
const RUNS_PER_TURN: u64 = 256 << 10;
/// Working out where a group of runs lies takes about as long as copying this many.
const RUNS_PER_GROUP: u64 = 16;
/// Likewise for cutting a tile.
const RUNS_PER_TILE: u64 = 128;
/// Likewise for finding the extent of a plan's part.
const RUNS_PER_PART: u64 = 32;
/// Likewise for decoding a frame.
const RUNS_PER_FRAME: u64 = 2048;

/// Counts a loop's work, and lets other tasks run after each turn of it.
#[derive(Default)]
pub(super) struct Pacer {
    runs: u64,
}

impl Pacer {
    pub async fn count_group(&mut self, runs: u64) {
        self.count(RUNS_PER_GROUP + runs).await;
    }

    pub async fn count_tile(&mut self) {
        self.count(RUNS_PER_TILE).await;
    }

    pub async fn count_parts(&mut self, parts: usize) {
        self.count(parts as u64 * RUNS_PER_PART).await;
    }

    pub async fn count_frames(&mut self, frames: u64) {
        self.count(frames * RUNS_PER_FRAME).await;
    }

    async fn count(&mut self, runs: u64) {
        self.runs += runs;
        if self.runs >= RUNS_PER_TURN {
            self.runs = 0;
            tokio::task::yield_now().await;
        }
    }
}
