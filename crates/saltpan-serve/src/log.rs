//! The causes of failures, on standard error. It is never given any part of a request.

use std::io::Write;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

/// A client may ask for thousands of chunks that all fail, so most lines are dropped.
const LINE_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Log(SyncSender<String>);

impl Log {
    /// It has a thread, so that an output which nobody reads holds up no request.
    pub(crate) fn start() -> Self {
        let (sender, lines) = sync_channel::<String>(4);
        std::thread::spawn(move || {
            for line in lines {
                let _ = writeln!(std::io::stderr(), "saltpan: {line}");
                std::thread::sleep(LINE_EVERY);
            }
        });
        Self(sender)
    }

    pub(crate) fn write(&self, line: String) {
        let _ = self.0.try_send(line);
    }
}
