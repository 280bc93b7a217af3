//! Brings the ranks' output to one terminal, in whole lines, above a progress bar.

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use saltpan_proto::team::Verdict;
use saltpan_team::record::{Phase, Plan};

use crate::words::count;

/// A line is passed on unfinished once it is this long, or has waited for [`LINE_WAIT`].
const MAX_LINE_BYTES: usize = 1 << 20;
const LINE_WAIT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
const MAX_QUOTED_BYTES: usize = 400;
/// Under `srun`, where no bar can be drawn, progress is a line at most this often.
const LINE_EVERY: Duration = Duration::from_secs(30);

pub struct Output {
    bar: ProgressBar,
    /// When progress was last written as a line, and what it was. `None` if it never is.
    last_line: Option<Mutex<(Instant, u64)>>,
    /// A terminal can stall, and an agent that waited for it would be taken for lost. So a thread of
    /// its own writes what agents have to tell.
    news: mpsc::Sender<News>,
}

enum News {
    Progress(Verdict),
    Line(String),
    /// Its sender is dropped once all before it has been written.
    End(mpsc::Sender<()>),
}

/// The threads that copy one rank's output.
pub struct Relay {
    threads: [JoinHandle<()>; 2],
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    last_error_line: Mutex<String>,
    /// From then on, only what is in the pipes already is copied.
    deadline: OnceLock<Instant>,
    is_muted: AtomicBool,
}

impl Output {
    pub fn start(is_alone: bool) -> io::Result<Arc<Self>> {
        let style =
            ProgressStyle::with_template("step {pos}/{len} {wide_bar} {elapsed}, {eta} left");
        let bar = ProgressBar::no_length().with_style(style.expect("the template is valid"));
        let last_line = (!is_alone && bar.is_hidden()).then(|| Mutex::new((Instant::now(), 0)));
        let (news, waiting) = mpsc::channel();
        let output = Arc::new(Self { bar, last_line, news });
        let writer = output.clone();
        std::thread::Builder::new().spawn(move || writer.tell(waiting))?;
        Ok(output)
    }

    fn tell(&self, waiting: mpsc::Receiver<News>) {
        for news in waiting {
            match news {
                News::Progress(verdict) => self.draw(verdict),
                News::Line(line) => self.say(&line),
                News::End(_done) => return self.bar.finish_and_clear(),
            }
        }
    }

    pub fn show(&self, verdict: Verdict) {
        let _ = self.news.send(News::Progress(verdict));
    }

    fn draw(&self, Verdict { progress, count, batch, .. }: Verdict) {
        if batch.is_none() || count < 2 {
            return;
        }
        if progress.steps < self.bar.position() {
            self.bar.reset();
        }
        self.bar.set_length(count);
        self.bar.set_position(progress.steps);
        if let Some(mut last) = self.last_line.as_ref().map(Mutex::lock)
            && last.0.elapsed() >= LINE_EVERY
            && last.1 != progress.total_steps
        {
            *last = (Instant::now(), progress.total_steps);
            self.say(&format!("{} of {count} steps are committed", progress.steps));
        }
    }

    /// Tells of a restart.
    pub fn announce(&self, plan: &Plan) {
        if let (Phase::Running, Some(restart)) = (&plan.phase, plan.restarts.last()) {
            let nodes = std::collections::BTreeSet::from_iter(&plan.placement).len();
            let (nodes, steps) =
                (count(nodes, "node"), count(restart.after_steps as usize, "step"));
            let line = format!("{}; restarting on {nodes}, with {steps} committed", restart.why);
            let _ = self.news.send(News::Line(line));
        }
    }

    pub fn finish(&self) {
        let (done, is_done) = mpsc::channel();
        let _ = self.news.send(News::End(done));
        let _ = is_done.recv();
    }

    fn say(&self, line: &str) {
        let _ = self.write(true, format!("saltpan: {line}\n").as_bytes());
    }

    fn write(&self, is_error: bool, bytes: &[u8]) -> io::Result<()> {
        let write = || match is_error {
            true => io::stderr().write_all(bytes),
            false => io::stdout().write_all(bytes).and_then(|()| io::stdout().flush()),
        };
        // A reader that is slow must not hold the bar's lock, and so an agent, for no reason.
        if self.bar.is_hidden() || self.bar.length().is_none() {
            write()
        } else {
            self.bar.suspend(write)
        }
    }

    /// Makes pipes for a process's output and errors, and copies from them.
    pub fn relay(self: &Arc<Self>) -> io::Result<(Relay, [PipeWriter; 2])> {
        let ((out, out_end), (errors, errors_end)) = (io::pipe()?, io::pipe()?);
        let shared = Arc::<Shared>::default();
        let start = |pipe, is_error| {
            let (output, shared) = (self.clone(), shared.clone());
            // If the launcher's own output is closed, so is the rank's.
            let copy = move || drop(output.copy(pipe, is_error, &shared));
            std::thread::Builder::new().stack_size(256 << 10).spawn(copy)
        };
        Ok((
            Relay { threads: [start(out, false)?, start(errors, true)?], shared },
            [out_end, errors_end],
        ))
    }

    fn copy(&self, mut pipe: PipeReader, is_error: bool, shared: &Shared) -> io::Result<()> {
        let mut pending = Vec::new();
        loop {
            let polled = poll(&mut [PollFd::new(&pipe, PollFlags::IN)], Some(&LINE_WAIT));
            let is_late = shared.deadline.get().is_some_and(|&it| it < Instant::now());
            let ready_bytes = rustix::io::ioctl_fionread(&pipe)?;
            (&mut pipe).take(ready_bytes).read_to_end(&mut pending)?;
            let is_last = is_late || polled == Ok(1) && ready_bytes == 0;
            let is_due = is_last || polled == Ok(0) || pending.len() >= MAX_LINE_BYTES;
            let lines = pending.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
            let due = Vec::from_iter(pending.drain(..if is_due { pending.len() } else { lines }));
            if is_error && let Some(line) = String::from_utf8_lossy(&due).trim().lines().next_back()
            {
                let line = line.trim().trim_start_matches("saltpan: ");
                *shared.last_error_line.lock() =
                    line[..line.floor_char_boundary(MAX_QUOTED_BYTES)].into();
            }
            if !due.is_empty() && !shared.is_muted.load(SeqCst) {
                self.write(is_error, &due)?;
            }
            if is_last {
                return Ok(());
            }
        }
    }
}

impl Relay {
    /// What is written from now on is dropped.
    pub fn mute(&self) {
        self.shared.is_muted.store(true, SeqCst);
    }

    pub fn last_error_line(&self) -> String {
        self.shared.last_error_line.lock().clone()
    }

    /// Waits until all that the rank wrote has been copied. A process that has escaped with its pipes
    /// is listened to until the deadline.
    pub fn finish(&self, deadline: Instant) {
        self.shared.deadline.get_or_init(|| deadline);
        while !self.threads.iter().all(JoinHandle::is_finished) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
