//! When to ping a peer, and when to give up on it. Pure.
//!
//! Time is counted in ticks that this node lived through, never read off a clock: if it is paused
//! or starved of the processor, no ticks pass, and no peer is blamed.

use std::time::Duration;

pub const TICK: Duration = Duration::from_millis(100);
const PING_EVERY_TICKS: u32 = 4;
const SILENT_AFTER_TICKS: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Wait,
    Ping,
    /// Close its connections and fail their calls.
    GiveUp,
}

#[derive(Default)]
pub struct Liveness {
    /// Something has been sent since the peer was last heard.
    owed: bool,
    quiet_ticks: u32,
    silent: bool,
}

impl Liveness {
    /// Whether the peer was given up on, and has not been heard since.
    pub fn is_silent(&self) -> bool {
        self.silent
    }

    /// The peer was heard; or its machine refused a connection, which needs no waiting for either.
    pub fn handle_answer(&mut self) {
        *self = Self::default();
    }

    /// Something was sent, or a call is waiting.
    pub fn handle_use(&mut self) {
        self.owed = true;
    }

    pub fn poll_tick(&mut self) -> Step {
        if !self.owed {
            return Step::Wait;
        }
        self.quiet_ticks += 1;
        if self.quiet_ticks >= SILENT_AFTER_TICKS {
            (self.silent, self.quiet_ticks) = (true, 0);
            Step::GiveUp
        } else if self.quiet_ticks.is_multiple_of(PING_EVERY_TICKS)
            || (self.silent && self.quiet_ticks == 1)
        {
            Step::Ping
        } else {
            Step::Wait
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(liveness: &mut Liveness, ticks: u32) -> Vec<Step> {
        (0..ticks).map(|_| liveness.poll_tick()).filter(|&step| step != Step::Wait).collect()
    }

    #[test]
    fn an_unused_peer_is_left_alone() {
        assert_eq!(run(&mut Liveness::default(), 1000), []);
    }

    #[test]
    fn a_silent_peer_is_pinged_given_up_on_and_probed_until_it_answers() {
        let mut liveness = Liveness::default();
        liveness.handle_use();
        let steps = run(&mut liveness, SILENT_AFTER_TICKS);
        assert_eq!(steps, [Step::Ping, Step::Ping, Step::Ping, Step::Ping, Step::GiveUp]);
        assert_eq!(run(&mut liveness, 1), [Step::Ping]);
        assert!(liveness.is_silent());
        liveness.handle_answer();
        assert!(!liveness.is_silent());
    }
}
