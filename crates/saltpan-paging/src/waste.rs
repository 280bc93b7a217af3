//! Shrinks guesses when they do harm.

/// The share of the bytes fetched lately that were never used, or were fetched again since memory was
/// only a little too small. As it nears one, the pager comes close to plain demand paging.
#[derive(Clone, Copy, Default)]
pub(crate) struct Waste(f64);

impl Waste {
    /// Takes in some fetched bytes. Those from before the last half of the room hardly count.
    pub fn add(&mut self, bytes: u64, is_wasted: bool, room_bytes: u64) {
        let weight = (2.0 * bytes as f64 / room_bytes as f64).min(1.0);
        self.0 += weight * (f64::from(u8::from(is_wasted)) - self.0);
    }

    pub fn is_low(self) -> bool {
        self.0 < 0.2
    }

    /// What is left of some memory for guessing: down to a sixteenth.
    pub fn scale(self, bytes: u64) -> u64 {
        (bytes as f64 / (1.0 + 15.0 * self.0 * self.0)) as u64
    }

    /// By what share of its extent a nest grows at once: a third, down to a sixty-fourth.
    pub fn growth(self) -> f64 {
        1.0 / (3.0 + 61.0 * self.0 * self.0)
    }

    /// Whether smaller guesses might have kept a page that needed so many times the memory that there
    /// was. Beyond that the loop does not fit anyway, and large windows are all that can help it.
    pub fn may_explain(self, shortfall: f64) -> bool {
        shortfall < 1.1 + 1.5 * (1.0 - self.0)
    }
}
