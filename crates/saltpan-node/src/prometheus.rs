//! The node's figures in Prometheus's text format, at `/metrics`.

use std::fmt::{Display, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use saltpan_consensus::{Control, Freshness};
use saltpan_flash::ShardStore;
use saltpan_proto::directory::{Answer, Membership, NodeState, Query};
use saltpan_proto::status::DirectoryStatus;
use saltpan_runtime::Metrics;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

const MAX_SCRAPES: usize = 8;
const MAX_REQUEST_BYTES: u64 = 8 << 10;
const SCRAPE_WITHIN: Duration = Duration::from_secs(5);
const DIRECTORY_WITHIN: Duration = Duration::from_millis(1500);
const ACCEPT_RETRY: Duration = Duration::from_millis(1500);

/// Where a page's figures come from.
pub struct Sources {
    pub metrics: Metrics,
    pub control: Control,
    pub store: ShardStore,
}

pub async fn bind(address: &str) -> anyhow::Result<TcpListener> {
    let bound = TcpListener::bind(address).await;
    bound.map_err(|error| anyhow!("cannot serve metrics on {address}: {error}; change `metrics`"))
}

/// Anyone who can reach the port gets the page, so it names no array and no user.
pub async fn serve(listener: TcpListener, sources: Sources) {
    let (sources, turns) = (Arc::new(sources), Arc::new(Semaphore::new(MAX_SCRAPES)));
    while let Ok(turn) = turns.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY).await;
            continue;
        };
        let sources = sources.clone();
        tokio::spawn(async move {
            drop((tokio::time::timeout(SCRAPE_WITHIN, answer(stream, &sources)).await, turn));
        });
    }
}

async fn answer(mut stream: TcpStream, sources: &Sources) -> std::io::Result<()> {
    let mut lines = BufReader::new((&mut stream).take(MAX_REQUEST_BYTES)).lines();
    let request = lines.next_line().await?.unwrap_or_default();
    while lines.next_line().await?.is_some_and(|header| !header.is_empty()) {}
    let (status, page) = match request.split([' ', '?']).collect::<Vec<_>>()[..] {
        ["GET", "/metrics", ..] => ("200 OK", sources.page().await),
        _ => ("404 Not Found", "the metrics are at /metrics\n".into()),
    };
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{page}",
        page.len()
    );
    stream.write_all(response.as_bytes()).await
}

impl Sources {
    async fn page(&self) -> String {
        let ask = |query| self.control.ask(query, Freshness::Newest, DIRECTORY_WITHIN);
        let (role, membership) = (self.control.role(), ask(Query::Membership).await);
        let mut figures = self.metrics.read();
        figures.insert("flash_used_bytes".into(), self.store.used_bytes());
        figures.insert("flash_capacity_bytes".into(), self.store.capacity_bytes());
        // Prometheus sees no increase in a series that first appears with its first event.
        for name in ["damaged_shards", "flash_files_lost", "flash_read_errors"] {
            figures.entry(name.into()).or_default();
        }
        let mut page = Page::default();
        for (name, value) in figures {
            page.node_figure(&name, value);
        }
        page.gauge("voter", "Whether this node votes in the directory", role.voter.into());
        page.gauge("leader", "Whether this node leads the directory", role.leader.into());
        page.gauge(
            "directory_available",
            "Whether a quorum answered this node",
            membership.is_ok().into(),
        );
        // The pool's own figures come from the leader alone, so that there is one series of each.
        if role.leader
            && let Ok(Answer::Membership(membership)) = membership
            && let Ok(Answer::Status(status)) = ask(Query::Status).await
        {
            page.pool_figures(&membership, &status);
        }
        page.0
    }
}

#[derive(Default)]
struct Page(String);

impl Page {
    fn node_figure(&mut self, name: &str, value: u64) {
        let words = name.replace('_', " ");
        if let Some(stem) = name.strip_suffix("_us") {
            // Prometheus counts time in seconds.
            let help = format!("This node's {} time, since it started", stem.replace('_', " "));
            let series = [(String::new(), Duration::from_micros(value).as_secs_f64())];
            self.family(&format!("{stem}_seconds_total"), "counter", &help, series);
        } else if let Some(stem) = name.strip_suffix("_latency_ms") {
            let help = format!("How long this node's {stem} takes for a call, now");
            let series = [(String::new(), Duration::from_millis(value).as_secs_f64())];
            self.family(&format!("{stem}_latency_seconds"), "gauge", &help, series);
        } else if is_level(name) {
            self.gauge(name, &format!("This node's {words}, now"), value);
        } else {
            let help = format!("This node's {words}, since it started");
            self.family(&format!("{name}_total"), "counter", &help, [(String::new(), value)]);
        }
    }

    fn pool_figures(&mut self, membership: &Membership, status: &DirectoryStatus) {
        let waiting = status.locks.iter().filter(|lock| !lock.held).count() as u64;
        for (name, help, value) in [
            (
                "pool_under_protected_bytes",
                "Bytes that would not survive two losses",
                status.under_protected_bytes,
            ),
            ("pool_lost_bytes", "Bytes that cannot be read", status.lost_bytes),
            ("pool_stored_bytes", "Written bytes of every array", status.stored_bytes),
            ("pool_arrays", "Arrays", status.arrays),
            ("pool_extents", "Extents", status.extents),
            ("pool_map_entries", "Entries in the maps of arrays", status.map_entries),
            ("pool_waiting_ranges", "Ranges that wait for a lock", waiting),
        ] {
            self.gauge(name, help, value);
        }
        use NodeState::{Down, Drained, Draining, Joining, Up};
        let states = [Joining, Up, Draining, Drained, Down].map(|state| {
            let nodes = membership.members.values().filter(|member| member.state == state).count();
            (format!("{{state=\"{state:?}\"}}").to_lowercase(), nodes as u64)
        });
        self.family("pool_nodes", "gauge", "Nodes in each state", states);
    }

    fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.family(name, "gauge", help, [(String::new(), value)]);
    }

    fn family(
        &mut self,
        name: &str,
        kind: &str,
        help: &str,
        series: impl IntoIterator<Item = (String, impl Display)>,
    ) {
        let _ = writeln!(self.0, "# HELP saltpan_{name} {help}.\n# TYPE saltpan_{name} {kind}");
        for (labels, value) in series {
            let _ = writeln!(self.0, "saltpan_{name}{labels} {value}");
        }
    }
}

/// Whether a figure can go down. The others are running totals.
fn is_level(name: &str) -> bool {
    name.starts_with("memory_")
        || ["used_bytes", "capacity_bytes", "_depth"].iter().any(|end| name.ends_with(end))
        || [
            "cache_bytes",
            "flash_cache_bytes",
            "directory_bytes",
            "connections",
            "ready",
            "nodes_known_up",
            "quarantined_shards",
            "flash_slow",
            "flash_files_unreadable",
        ]
        .contains(&name)
}
