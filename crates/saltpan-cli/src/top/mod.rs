//! `saltpan top`.

mod screen;

use std::io::IsTerminal;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, KeyCode, KeyModifiers};

use self::screen::{Sample, Screen};
use crate::status;
use crate::target::Target;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
const KEYS_EVERY: Duration = Duration::from_millis(100);

pub fn run(target: &Target) -> Result<()> {
    ensure!(
        std::io::stdout().is_terminal(),
        "`top` needs a terminal; use `saltpan status` in scripts"
    );
    let stand_ins = target.stand_ins()?;
    let sample = move || {
        status::gather(stand_ins.as_ref()).map(|report| Sample { report, taken: Instant::now() })
    };
    let screen = Screen::new(sample()?);
    // On a thread, so that keys work while the pool is slow to answer.
    let (sender, samples) = mpsc::sync_channel(1);
    std::thread::spawn(move || {
        std::thread::sleep(SAMPLE_EVERY / 2);
        while sender.send(sample()).is_ok() {
            std::thread::sleep(SAMPLE_EVERY);
        }
    });
    let shown = show(&mut ratatui::try_init()?, screen, &samples);
    ratatui::restore();
    shown
}

fn show(
    terminal: &mut DefaultTerminal,
    mut screen: Screen,
    samples: &mpsc::Receiver<Result<Sample>>,
) -> Result<()> {
    loop {
        samples.try_iter().for_each(|sample| screen.update(sample));
        terminal.draw(|frame| screen.draw(frame))?;
        if event::poll(KEYS_EVERY)?
            && let Some(key) = event::read()?.as_key_press_event()
        {
            match key.code {
                KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
                KeyCode::Char('c') if key.modifiers == KeyModifiers::CONTROL => return Ok(()),
                KeyCode::Down | KeyCode::Char('j') => screen.scroll(1),
                KeyCode::Up | KeyCode::Char('k') => screen.scroll(-1),
                KeyCode::PageDown => screen.scroll(20),
                KeyCode::PageUp => screen.scroll(-20),
                _ => {}
            }
        }
    }
}
