//! The node's metrics in Prometheus's text format, at `/metrics`.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use hyper::body::Incoming;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use prometheus::{Counter, Gauge, GaugeVec, Opts, Registry, Result, TEXT_FORMAT, TextEncoder};
use saltpan_consensus::{Control, Freshness};
use saltpan_flash::ShardStore;
use saltpan_proto::directory::{Answer, Membership, NodeState, Query};
use saltpan_proto::status::DirectoryStatus;
use saltpan_runtime::Metrics;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

const MAX_SCRAPES: usize = 8;
const MAX_REQUEST_BYTES: usize = 8 << 10;
const SCRAPE_WITHIN: Duration = Duration::from_secs(5);
const DIRECTORY_WITHIN: Duration = Duration::from_millis(1500);
const ACCEPT_RETRY: Duration = Duration::from_millis(1500);

/// Where a page's metrics come from.
pub struct Sources {
    pub metrics: Metrics,
    pub control: Control,
    pub store: ShardStore,
    pub node: saltpan_proto::NodeId,
    pub is_directory_only: bool,
}

/// Where the page is served. Any user can take a port while the node is down, so one that is in use
/// does not keep the node from starting.
pub enum Port {
    Bound(TcpListener),
    InUse(String),
}

impl Port {
    pub async fn bind(address: &str) -> anyhow::Result<Self> {
        match TcpListener::bind(address).await {
            Ok(listener) => Ok(Self::Bound(listener)),
            Err(error) if error.kind() == ErrorKind::AddrInUse => Ok(Self::InUse(address.into())),
            Err(error) => bail!("cannot serve metrics on {address}: {error}; change `metrics`"),
        }
    }

    async fn wait_until_bound(self) -> TcpListener {
        let address = match self {
            Self::Bound(listener) => return listener,
            Self::InUse(address) => address,
        };
        tracing::warn!(
            address,
            "the port of `metrics` is in use; none are served until it is free"
        );
        loop {
            tokio::time::sleep(ACCEPT_RETRY).await;
            if let Ok(listener) = TcpListener::bind(&address).await {
                return listener;
            }
        }
    }
}

/// Anyone who can reach the port gets the page, so it names no array and no user.
pub async fn serve(port: Port, sources: Sources) {
    let listener = port.wait_until_bound().await;
    let (sources, turns) = (Arc::new(sources), Arc::new(Semaphore::new(MAX_SCRAPES)));
    while let Ok(turn) = turns.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY).await;
            continue;
        };
        let sources = sources.clone();
        tokio::spawn(async move {
            let service = service_fn(|request| answer(request, &sources));
            let mut server = http1::Builder::new();
            server.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
            let served = server.serve_connection(TokioIo::new(stream), service);
            drop((tokio::time::timeout(SCRAPE_WITHIN, served).await, turn));
        });
    }
}

async fn answer(request: Request<Incoming>, sources: &Sources) -> anyhow::Result<Response<String>> {
    let (status, page) = match (request.method(), request.uri().path()) {
        (&Method::GET, "/metrics") => (StatusCode::OK, sources.page().await?),
        _ => (StatusCode::NOT_FOUND, "the metrics are at /metrics\n".into()),
    };
    Ok(Response::builder().status(status).header(CONTENT_TYPE, TEXT_FORMAT).body(page)?)
}

impl Sources {
    async fn page(&self) -> Result<String> {
        let ask = |query| self.control.ask(query, Freshness::Newest, DIRECTORY_WITHIN);
        let (role, membership) = (self.control.role(), ask(Query::Membership).await);
        let mut metrics = self.metrics.read();
        metrics.remove("wear_since_s");
        metrics.insert("flash_used_bytes".into(), self.store.used_bytes());
        let own = self.control.last_membership().members.remove(&self.node);
        let is_programs_only = own.as_ref().is_some_and(|it| it.is_programs_only());
        let is_leaving =
            own.is_some_and(|it| it.state == NodeState::Draining || it.keeps_nothing());
        let takes_no_shards = self.is_directory_only || is_leaving || self.store.has_no_drive();
        let capacity_bytes = if takes_no_shards { 0 } else { self.store.capacity_bytes() };
        metrics.insert("flash_capacity_bytes".into(), capacity_bytes);
        // Prometheus sees no increase in a series that first appears with its first event.
        for name in ["damaged_shards", "flash_files_lost", "flash_read_errors"] {
            metrics.entry(name.into()).or_default();
        }
        let page = Page(Registry::new_custom(Some("saltpan".into()), None)?);
        for (name, value) in metrics {
            page.node_metric(&name, value as f64)?;
        }
        page.gauge("voter", "Whether this node votes in the directory", role.voter)?;
        page.gauge(
            "programs_only",
            "Whether this node keeps no shards and no vote",
            is_programs_only,
        )?;
        page.gauge("leader", "Whether this node leads the directory", role.leader)?;
        page.gauge(
            "directory_available",
            "Whether a quorum answered this node",
            membership.is_ok(),
        )?;
        // The pool's own metrics come from the leader alone, so that there is one series of each.
        if role.leader
            && let Ok(Answer::Membership(membership)) = membership
            && let Ok(Answer::Status(status)) = ask(Query::Status).await
        {
            page.pool_metrics(&membership, &status)?;
        }
        TextEncoder::new().encode_to_string(&page.0.gather())
    }
}

struct Page(Registry);

impl Page {
    /// Prometheus counts time in seconds.
    fn node_metric(&self, name: &str, value: f64) -> Result<()> {
        let words = name.replace('_', " ");
        if let Some(stem) = name.strip_suffix("_us") {
            let help = format!("This node's {} time, since it started", stem.replace('_', " "));
            self.counter(&format!("{stem}_seconds"), &help, value / 1e6)
        } else if let Some(stem) = name.strip_suffix("_latency_ms") {
            let help = format!("How long this node's {stem} takes for a call, now");
            self.gauge(&format!("{stem}_latency_seconds"), &help, value / 1e3)
        } else if is_level(name) {
            self.gauge(name, &format!("This node's {words}, now"), value)
        } else {
            self.counter(name, &format!("This node's {words}, since it started"), value)
        }
    }

    fn pool_metrics(&self, membership: &Membership, status: &DirectoryStatus) -> Result<()> {
        let waiting = status.locks.iter().filter(|lock| !lock.held).count() as u64;
        for (name, help, value) in [
            (
                "pool_under_protected_bytes",
                "Bytes that would not survive two losses",
                status.under_protected_bytes,
            ),
            ("pool_lost_bytes", "Bytes that cannot be read", status.lost_bytes),
            ("pool_stored_bytes", "Written bytes of every array", status.stored_bytes),
            ("pool_held_bytes", "Shard bytes on all nodes", status.held_bytes.values().sum()),
            (
                "pool_usable_flash_bytes",
                "Flash that the failure domains let shards fill",
                status.safety.usable_flash_bytes,
            ),
            ("pool_arrays", "Arrays", status.arrays),
            ("pool_extents", "Extents", status.extents),
            ("pool_map_entries", "Entries in the maps of arrays", status.map_entries),
            ("pool_waiting_ranges", "Ranges that wait for a lock", waiting),
        ] {
            self.gauge(name, help, value as f64)?;
        }
        use NodeState::{Down, Drained, Draining, Joining, Up};
        for (name, help, programs_only) in [
            ("pool_nodes", "Nodes in each state, but for those that only run programs", false),
            ("pool_programs_only_nodes", "Nodes that only run programs, in each state", true),
        ] {
            let nodes = GaugeVec::new(Opts::new(name, help), &["state"])?;
            let members =
                membership.members.values().filter(|it| it.is_programs_only() == programs_only);
            for state in [Joining, Up, Draining, Drained, Down] {
                let count = members.clone().filter(|member| member.state == state).count();
                nodes.with_label_values(&[format!("{state:?}").to_lowercase()]).set(count as f64);
            }
            self.0.register(Box::new(nodes))?;
        }
        Ok(())
    }

    fn gauge(&self, name: &str, help: &str, value: impl Into<f64>) -> Result<()> {
        let gauge = Gauge::new(name, help)?;
        gauge.set(value.into());
        self.0.register(Box::new(gauge))
    }

    fn counter(&self, name: &str, help: &str, value: f64) -> Result<()> {
        let counter = Counter::new(format!("{name}_total"), help)?;
        counter.inc_by(value);
        self.0.register(Box::new(counter))
    }
}

/// Whether a metric can go down. The others are running totals.
fn is_level(name: &str) -> bool {
    ["memory_", "key_", "progress_"].iter().any(|start| name.starts_with(start))
        || ["used_bytes", "capacity_bytes", "_depth", "_percent"]
            .iter()
            .any(|end| name.ends_with(end))
        || [
            "cache_bytes",
            "wear_drive_bytes",
            "flash_cache_bytes",
            "directory_bytes",
            "connections",
            "ready",
            "nodes_known_up",
            "quarantined_shards",
            "flash_slow",
            "flash_missing_bytes",
            "flash_crowded_out",
            "answers_slow",
            "flash_files_unreadable",
            "flash_drives_failed",
        ]
        .contains(&name)
}
