//! What `top` draws: the newest report, and rates from the one before.

use std::time::Instant;

use ratatui::Frame;
use ratatui::layout::{Constraint, Layout};
use ratatui::style::{Color, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Block, Borders, Paragraph, Row, Table};
use saltpan_proto::directory::NodeState;
use saltpan_proto::job::Activity;
use saltpan_proto::status::{LockStatus, ProgramStatus};
use saltpan_proto::{NodeId, Size};

use crate::accounts::user_name;
use crate::status::{Health, Node, Report};

/// The counters behind the last four columns of a node's row.
const FLOWS: [(&str, &str); 4] = [
    ("READ/s", "flash_read_bytes"),
    ("WRITE/s", "flash_written_bytes"),
    ("OUT/s", "data_sent_bytes"),
    ("IN/s", "data_received_bytes"),
];
const TIERS: [(&str, &str); 5] = Activity::TIERS;

pub struct Sample {
    pub report: Report,
    pub taken: Instant,
}

pub struct Screen {
    newest: Sample,
    before: Option<Sample>,
    /// Why the newest sample is out of date, if it is.
    failure: Option<String>,
    first_row: usize,
}

impl Screen {
    pub fn new(newest: Sample) -> Self {
        Self { newest, before: None, failure: None, first_row: 0 }
    }

    pub fn update(&mut self, sample: anyhow::Result<Sample>) {
        self.failure = sample.as_ref().err().map(|why| format!("these metrics are old: {why}"));
        if let Ok(sample) = sample {
            self.before = Some(std::mem::replace(&mut self.newest, sample));
        }
    }

    pub fn scroll(&mut self, rows: isize) {
        let last = self.newest.report.nodes.len().saturating_sub(1);
        self.first_row = self.first_row.saturating_add_signed(rows).min(last);
    }

    pub fn draw(&self, frame: &mut Frame) {
        let report = &self.newest.report;
        let (overview, locks) = (
            self.overview(),
            report.directory.as_ref().map_or(&[][..], |directory| &directory.locks),
        );
        let programs = self.programs();
        let spare_rows = usize::from(frame.area().height).saturating_sub(overview.len() + 7);
        let lock_rows = locks.len().min(spare_rows / 3);
        let node_rows =
            report.nodes.len().min(spare_rows - lock_rows - programs.len().min(spare_rows / 3));
        let program_rows = programs.len().min(spare_rows - lock_rows - node_rows);
        let [a, b, c] = [overview.len(), node_rows + 2, program_rows + 2]
            .map(|rows| Constraint::Length(rows as u16));
        let [top, nodes, running, ranges, keys] =
            Layout::vertical([a, b, c, Constraint::Fill(1), Constraint::Length(1)])
                .areas(frame.area());
        frame.render_widget(Paragraph::new(overview), top);
        frame.render_widget(self.nodes().block(section("nodes")), nodes);
        frame.render_widget(program_table(report, &programs).block(section("programs")), running);
        frame.render_widget(lock_table(report, locks).block(section("ranges")), ranges);
        frame.render_widget("q quits   ↑ ↓ scroll the nodes".dim(), keys);
    }

    fn overview(&self) -> Vec<Line<'static>> {
        let report = &self.newest.report;
        let color = match report.health {
            Health::Healthy => Color::Green,
            Health::UserAtLimit | Health::Degraded => Color::Yellow,
            Health::DataLost | Health::Unavailable => Color::Red,
        };
        let [read, written, sent, _] = FLOWS.map(|(_, name)| Size(self.pool_rate(name)));
        let hits = TIERS.map(|(_, name)| self.pool_rate(name));
        let all_hits = hits.iter().sum::<u64>().max(1);
        let shares = TIERS
            .iter()
            .zip(hits)
            .map(|((tier, _), hits)| format!("{tier} {}%  ", hits * 100 / all_hits));
        let at_risk = report.directory.as_ref().map_or("unknown".into(), |directory| {
            format!(
                "{} under-protected   {} lost",
                Size(directory.under_protected_bytes),
                Size(directory.lost_bytes)
            )
        });
        let labelled =
            |label: &str, text: String| Line::from(vec![format!("{label:8}").bold(), text.into()]);
        let mut lines = vec![
            Line::from(report.summary().fg(color).bold()),
            labelled(
                "traffic",
                format!("flash read {read}/s   written {written}/s   network {sent}/s"),
            ),
            labelled("tiers", shares.collect()),
            labelled(
                "repair",
                format!("{at_risk}   copying {}/s", Size(self.pool_rate("repaired_bytes"))),
            ),
        ];
        lines.extend(
            self.failure
                .iter()
                .chain(&report.problems)
                .map(|problem| format!("! {problem}").yellow().into()),
        );
        lines
    }

    fn nodes(&self) -> Table<'static> {
        let rows = self.newest.report.nodes.iter().skip(self.first_row).map(|node| {
            let levels = ["memory_used_bytes", "cache_bytes", "flash_used_bytes"]
                .map(|name| node.counter(name));
            let sizes = levels.into_iter().chain(FLOWS.map(|(_, name)| self.rate(node, name)));
            let sizes = sizes.map(|bytes| if bytes == 0 { "-".into() } else { short(bytes) });
            let color = match node.state {
                NodeState::Up if node.answering => Color::Reset,
                NodeState::Down => Color::Red,
                _ => Color::Yellow,
            };
            node_row([node.id.to_string(), node.state_name(), node.role_name().into()], sizes)
                .fg(color)
        });
        let metrics =
            ["MEMORY", "CACHE", "FLASH"].into_iter().chain(FLOWS.map(|(heading, _)| heading));
        let header =
            node_row(["NODE", "STATE", "ROLE"].map(String::from), metrics.map(String::from));
        Table::new(rows, [4, 8, 6, 7, 7, 7, 7, 7, 7, 7]).header(header.bold())
    }

    /// The programs of all nodes, the fastest first.
    fn programs(&self) -> Vec<Running<'_>> {
        let of_nodes = self.newest.report.nodes.iter();
        let all =
            of_nodes.flat_map(|node| node.programs.iter().map(move |status| (node.id, status)));
        let mut programs: Vec<_> = all
            .map(|(node, status)| {
                let earlier = self.before.as_ref().and_then(|before| {
                    let is_same = |other: &&ProgramStatus| {
                        (other.connection, other.pid) == (status.connection, status.pid)
                    };
                    let earlier = before.report.node(node)?.programs.iter().find(is_same)?;
                    Some((earlier, (self.newest.taken - before.taken).as_secs_f64()))
                });
                let rate = |count: fn(&ProgramStatus) -> u64| {
                    let rate = |(earlier, seconds)| {
                        count(status).saturating_sub(count(earlier)) as f64 / seconds
                    };
                    earlier.map_or(0.0, rate) as u64
                };
                let flows =
                    [rate(|status| status.fetched_bytes), rate(|status| status.written_bytes)];
                Running {
                    node,
                    status,
                    flows,
                    stalled_percent: (rate(|status| status.stalled_us) / 10_000).min(100),
                }
            })
            .collect();
        // Only so many rows fit, and idle connections must not crowd out a program that is waiting.
        programs
            .sort_by_key(|it| std::cmp::Reverse((it.flows[0] + it.flows[1], it.status.has_views)));
        programs
    }

    /// How fast a counter grew. Zero for a node that was restarted or did not answer.
    fn rate(&self, node: &Node, name: &str) -> u64 {
        let grown = self.before.as_ref().and_then(|before| {
            let earlier = before.report.node(node.id).filter(|earlier| earlier.answering)?;
            let seconds = (self.newest.taken - before.taken).as_secs_f64();
            Some(node.counter(name).checked_sub(earlier.counter(name))? as f64 / seconds)
        });
        grown.unwrap_or(0.0) as u64
    }

    fn pool_rate(&self, name: &str) -> u64 {
        self.newest.report.nodes.iter().map(|node| self.rate(node, name)).sum()
    }
}

fn node_row(words: [String; 3], metrics: impl Iterator<Item = String>) -> Row<'static> {
    Row::new(
        words
            .map(Line::from)
            .into_iter()
            .chain(metrics.map(|text| Line::from(text).right_aligned())),
    )
}

/// A program, and what it has done since the sample before.
struct Running<'a> {
    node: NodeId,
    status: &'a ProgramStatus,
    /// Bytes fetched and written, each second.
    flows: [u64; 2],
    stalled_percent: u64,
}

fn program_table(report: &Report, programs: &[Running<'_>]) -> Table<'static> {
    let row = |[node, user, job, command]: [String; 4], metrics: [String; 4]| {
        let metrics = metrics.map(|text| Line::from(text).right_aligned());
        Row::new(
            [node, user, job].map(Line::from).into_iter().chain(metrics).chain([command.into()]),
        )
    };
    let rows = programs.iter().map(|&Running { node, status, flows, stalled_percent }| {
        let fetched_share = status.fetched_bytes as f64 / status.declared_bytes.max(1) as f64;
        let ([job, command], [read, written]) = (report.job_of(node, status.pid), flows.map(short));
        let metrics = [read, written, format!("{stalled_percent}%"), format!("{fetched_share:.2}")];
        row([node.to_string(), user_name(status.uid), job, command], metrics)
    });
    let metrics = ["READ/s", "WRITE/s", "STALLED", "GOT/ASKED"].map(String::from);
    let header = row(["NODE", "USER", "JOB", "COMMAND"].map(String::from), metrics);
    Table::new(rows, widths([4, 8, 11, 7, 7, 7, 9], 1)).header(header.bold())
}

fn lock_table(report: &Report, locks: &[LockStatus]) -> Table<'static> {
    let rows = locks.iter().map(|lock| {
        let (state, color) =
            if lock.held { ("holds", Color::Reset) } else { ("waits", Color::Yellow) };
        let ([job, command], age) =
            (report.job_of(lock.txn.node, lock.pid), report.age_of(lock.txn));
        let (node, bytes) = (lock.txn.node.to_string(), format!("{:?}", lock.bytes));
        Row::new([
            node,
            user_name(lock.uid),
            job,
            state.into(),
            age,
            lock.array.clone(),
            bytes,
            command,
        ])
        .fg(color)
    });
    let header = Row::new(["NODE", "USER", "JOB", "", "AGE", "ARRAY", "BYTES", "COMMAND"]);
    Table::new(rows, widths([4, 8, 11, 5, 6], 3)).header(header.bold())
}

/// Some columns of fixed widths, and then others that share the rest.
fn widths<const N: usize>(fixed: [u16; N], others: usize) -> impl Iterator<Item = Constraint> {
    fixed.map(Constraint::Length).into_iter().chain(vec![Constraint::Fill(1); others])
}

fn section(title: &str) -> Block<'static> {
    Block::new().borders(Borders::TOP).title(format!("{title} "))
}

/// `12.5M`, so that ten columns fit in eighty characters.
fn short(bytes: u64) -> String {
    Size(bytes).to_string().replace(' ', "").replace("iB", "")
}
