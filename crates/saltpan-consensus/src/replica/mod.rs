//! One replica of the directory: a task that owns a Raft node, the directory and the store.
//!
//! It works in turns. A turn takes every event that is waiting, and then does at once all that they
//! have made possible, so batches grow with the load and nothing waits for a timer.

mod alert;
mod apply;
mod election;
mod fair_queue;
mod fitness;
mod inbox;
mod leader;
mod log;
mod peers;
mod proposals;
mod queries;
mod ready;
mod reseat;
mod transfer;
mod upkeep;
mod watch;
mod writer;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use raft::prelude::{Entry, HardState, RaftState, RawNode};
use saltpan_directory::Directory;
use saltpan_proto::{Life, NodeId, codec};
use saltpan_runtime::Counter;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval};

use election::{Election, HEARTBEAT_TICKS, MAX_ELECTION_TICKS, MIN_ELECTION_TICKS, TICK};
pub(crate) use inbox::Inbox;
use inbox::{Event, Queues, Responder, decline};
use leader::Leadership;
use log::MemoryLog;
use peers::Peer;
use queries::Queries;
use transfer::Transfers;
use watch::Watch;
use writer::{Durable, Writer};

use crate::census::Conditions;
use crate::reach::Reach;
use crate::seats::{Seats, raft_id};
use crate::shared::Shared;
use crate::store::{Contents, Store};
use crate::wire::{Activity, Call};
use crate::{Position, Role};

const MAX_MESSAGE_BYTES: usize = 256 << 10;
const MAX_MESSAGES_IN_FLIGHT: usize = 32;
const MAX_UNCOMMITTED_BYTES: u64 = 16 << 20;

/// Why a replica stopped.
pub(crate) enum Exit {
    /// The leader says that this node has no seat.
    Unseated,
    /// The conditions on which it ran no longer hold.
    StartOver,
    /// It could not write or understand its log.
    Failed(io::Error),
}

pub(crate) struct Replica {
    shared: Arc<Shared>,
    raft: RawNode<MemoryLog>,
    /// The directory and the seats are those of the entry `applied`.
    directory: Directory,
    footprint: Counter,
    log_footprint: Counter,
    seats: Seats,
    applied: Position,
    unapplied: VecDeque<Entry>,
    /// The index of the image that is being encoded. The entries after it must stay in memory.
    imaging: Option<u64>,
    /// See [`Conditions::floor`].
    floor: Position,
    /// Whether its log was [whole](crate::wire::Holding::whole) when this run began.
    was_whole: bool,
    reach: Reach,
    /// See [`crate::identity::Sender::succeeds`], as of the start of this run.
    succeeds: Life,
    /// See [`crate::wire::Envelope::from_run`]. Never 0, which stands for a run that is not known.
    run: u64,
    ticks: u64,
    /// The tick at which it last gave up the lead for being slow.
    gave_way_at: Option<u64>,
    /// The last term whose leader it has made known to the node's client.
    announced_term: u64,
    /// The index from which this node has been in every group of voters.
    voter_since: Option<u64>,
    events: mpsc::Sender<Event>,
    writer: Writer,
    peers: BTreeMap<NodeId, Peer>,
    election: Election,
    watch: Watch,
    queries: Queries,
    transfers: Transfers,
    leadership: Option<Leadership>,
}

/// Runs a replica until it must stop, and gives its store back.
pub(crate) async fn run(
    shared: &Arc<Shared>,
    store: Store,
    contents: Contents,
    conditions: Conditions,
) -> io::Result<(Exit, Store)> {
    let (inbox, queues) = Inbox::new();
    let mut replica =
        Replica::new(shared.clone(), store, contents, conditions, inbox.events.clone()).await?;
    {
        let mut local = shared.local.lock();
        (local.inbox, local.trouble) = (Some(inbox), None);
    }
    let Err(exit) = replica.serve(queues).await;
    {
        let mut local = shared.local.lock();
        (local.inbox, local.role, local.activity) = (None, Role::default(), Activity::Absent);
        local.has_kept_watch = false;
    }
    replica.leadership = None;
    replica.footprint.set(0);
    replica.log_footprint.set(0);
    Ok((exit, replica.writer.close().await))
}

impl Replica {
    async fn new(
        shared: Arc<Shared>,
        store: Store,
        contents: Contents,
        conditions: Conditions,
        events: mpsc::Sender<Event>,
    ) -> io::Result<Self> {
        let Contents { image, entries, marks } = contents;
        let directory = shared.host.compute(move || codec::decode(&image.directory)).await;
        let directory: Directory = directory.map_err(io::Error::other)?;
        let id = raft_id(shared.config.node);
        let term = marks.term.max(conditions.term);
        // Whatever vote it gave in this term is forgotten, so it counts as spent.
        let hard_state = HardState { term, vote: id, commit: marks.commit, ..HardState::default() };
        let initial = RaftState::new(hard_state, image.seats.conf_state());
        let log = MemoryLog::new(initial, image.position, entries);
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raft = RawNode::new(&raft_config(id, image.position.index), log, &logger);
        let mut writer = Writer::new(store, Durable { term: marks.term, commit: marks.commit });
        if term > marks.term {
            writer.write_marks();
        }
        Ok(Self {
            raft: raft.map_err(io::Error::other)?,
            directory,
            footprint: shared.host.metrics().counter("directory_bytes"),
            log_footprint: shared.host.metrics().counter("directory_log_used_bytes"),
            seats: image.seats,
            applied: image.position,
            unapplied: VecDeque::new(),
            imaging: None,
            floor: conditions.floor,
            was_whole: marks.whole,
            reach: marks.reach,
            succeeds: shared.sender().succeeds,
            run: shared.host.random() | 1,
            ticks: 0,
            gave_way_at: None,
            announced_term: 0,
            voter_since: None,
            events,
            writer,
            peers: BTreeMap::new(),
            election: Election::default(),
            watch: Watch::default(),
            queries: Queries::default(),
            transfers: Transfers::default(),
            leadership: None,
            shared,
        })
    }

    async fn serve(&mut self, mut queues: Queues) -> Result<std::convert::Infallible, Exit> {
        self.advance().map_err(Exit::Failed)?;
        // Time for the other voters to end their census, or for a live leader to be heard.
        self.stand_soon(if self.seats.addresses.len() == 1 { 1 } else { 6 });
        let mut ticker = interval(TICK);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let has_backlog = self.can_apply() || self.queries.is_ready(self.shared.host.now());
            tokio::select! {
                biased;
                waiting = self.writer.progress() => {
                    self.handle_written(waiting.map_err(Exit::Failed)?);
                }
                _ = ticker.tick() => self.tick()?,
                Some(event) = queues.events.recv() => self.handle(event)?,
                Some(call) = queues.calls.recv() => self.handle(call)?,
                () = tokio::task::yield_now(), if has_backlog => {}
            }
            for event in queues.take_turn() {
                self.handle(event)?;
            }
            if self.shared.knowledge.lock().committed.epoch() > self.floor.epoch() {
                return Err(Exit::StartOver);
            }
            self.advance().map_err(Exit::Failed)?;
        }
    }

    fn handle(&mut self, event: Event) -> Result<(), Exit> {
        match event {
            Event::Call(call, responder) => self.handle_call(call, responder),
            Event::ImageMade(image) => self.handle_image_made(image),
            Event::ImageArrived(arrival) => self.handle_arrival(arrival),
            Event::ImageSent { to, delivered } => self.handle_image_sent(to, delivered),
            Event::LeaderGone(leader) => self.handle_leader_gone(leader),
            Event::SeatChecked(answer) => self.handle_seat_checked(answer)?,
            Event::NodeGone(node) => self.handle_node_gone(node),
            Event::Probed(node) => self.handle_probed(node),
            Event::Witnessed { node, saved } => self.handle_witnessed(node, saved),
        }
        Ok(())
    }

    fn handle_call(&mut self, call: Call, responder: Responder) {
        match call {
            Call::Raft(envelope) => {
                self.handle_envelope(envelope, responder);
                self.review_leadership();
            }
            Call::Chunk { image, offset, bytes } => {
                let _ = responder.send(self.handle_chunk(image, offset, &bytes));
            }
            Call::Submit { caller, command, instance } => {
                self.handle_submit(caller, command, instance, responder)
            }
            Call::Admit { sender, committed } => self.handle_admit(&sender, committed, responder),
            Call::Ask { caller, query, freshness, hold_ms } => {
                self.handle_ask(caller, (query, freshness), hold_ms, responder);
            }
            Call::Heartbeat(heartbeat) => self.handle_heartbeat(heartbeat, responder),
            Call::Poll { .. } | Call::Relay { .. } | Call::Witness => decline(responder),
        }
    }

    fn tick(&mut self) -> Result<(), Exit> {
        self.ticks += 1;
        // Another process has been this node meanwhile, and may have voted.
        if self.shared.is_fenced() || self.shared.sender().succeeds != self.succeeds {
            return Err(Exit::StartOver);
        }
        self.writer.tick();
        let has_leader = self.activity() != Activity::Leaderless;
        self.shared.local.lock().has_kept_watch = self.watch.tick(Instant::now(), has_leader);
        self.tick_election()?;
        self.tick_fitness();
        self.review_leadership();
        self.alert_witnesses(self.raft.raft.raft_log.committed);
        self.tick_steward();
        self.review_seats();
        self.tick_questions();
        self.drop_idle_images();
        Ok(())
    }

    /// Runs what would hold a turn up as a task of its own. Its result comes back as an event.
    fn spawn_errand(&self, errand: impl Future<Output = Event> + Send + 'static) {
        let events = self.events.clone();
        self.shared.host.spawn(async move {
            let _ = events.send(errand.await).await;
        });
    }

    fn last(&self) -> Position {
        let log = &self.raft.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }

    fn has_caught_up(&self) -> bool {
        self.last() >= self.floor
    }
}

fn raft_config(id: u64, applied: u64) -> raft::Config {
    raft::Config {
        id,
        applied,
        election_tick: MIN_ELECTION_TICKS,
        max_election_tick: MAX_ELECTION_TICKS,
        heartbeat_tick: HEARTBEAT_TICKS,
        pre_vote: true,
        check_quorum: true,
        read_only_option: raft::ReadOnlyOption::Safe,
        max_size_per_msg: MAX_MESSAGE_BYTES as u64,
        max_inflight_msgs: MAX_MESSAGES_IN_FLIGHT,
        max_uncommitted_size: MAX_UNCOMMITTED_BYTES,
        ..raft::Config::default()
    }
}
