//! What a person sees meanwhile, on standard error: a line for each step, and on a terminal a bar.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};

pub struct Progress {
    started: Instant,
    bar: ProgressBar,
}

impl Progress {
    pub fn new() -> Self {
        let bar = ProgressBar::no_length();
        bar.enable_steady_tick(Duration::from_millis(200));
        Self { started: Instant::now(), bar }
    }

    pub fn say(&self, what: &str) {
        self.bar.suspend(|| eprintln!("[{:6.1} s] {what}", self.started.elapsed().as_secs_f64()));
    }

    /// Announces a step that has this many sweeps, or none.
    pub fn step(&self, what: &str, sweeps: i32) {
        self.say(what);
        let template = match sweeps {
            0 => "{spinner:>10}",
            _ => "{spinner:>10} {bar:40.cyan/blue} sweep {pos} of {len}",
        };
        self.bar.set_style(ProgressStyle::with_template(template).unwrap_or(self.bar.style()));
        self.bar.set_length(sweeps as u64);
        self.bar.set_position(0);
    }

    pub fn swept(&self, sweep: u32) {
        self.bar.set_position(sweep.into());
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
