//! The node's side of teams: see [`saltpan_proto::team`].
//!
//! A team's nodes find each other at a `meeting`, which gives each its place in a tree. In each of its
//! `rounds`, a node combines the parts of its own ranks and of its children, and sends them to its
//! parent, whose reply is the result. Launchers hear of each other through a `board`. None of this
//! reaches the directory's log. A node that stops cleanly hands its teams to its next process.

mod board;
mod caller;
mod meeting;
mod messages;
mod outside;
mod peers;
mod rounds;
mod seat;
mod team;
mod unsaved;

use std::collections::HashMap;
use std::fs::File;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use saltpan_engine::Engine;
use saltpan_proto::Result;
use saltpan_proto::team::{Break, TeamSpec};
use saltpan_runtime::{Handler, Message, Service};

use self::board::Boards;
pub(crate) use self::caller::Caller;
use self::meeting::Meetings;
use self::messages::{Request, Response, TeamId};
pub(crate) use self::outside::OwnSteps;
use self::peers::Peers;
pub(crate) use self::seat::Seat;
pub(crate) use self::team::SavedTeam;
use self::team::Team;

pub(crate) struct Teams {
    peers: Peers,
    memory_bytes: u64,
    /// Those that some connection has a seat in.
    by_id: Mutex<HashMap<TeamId, Weak<Held>>>,
    /// Also those that are still telling their neighbours why they broke.
    by_nonce: Mutex<HashMap<u64, Weak<Team>>>,
    meetings: Meetings,
    boards: Boards,
    /// From then on no rank joins, since the next process would not know of it.
    is_handing_over: Mutex<bool>,
}

/// A team, for as long as it has a seat on this node. After that its key is free for another.
struct Held(Arc<Team>);

impl Teams {
    pub fn start(engine: &Engine, memory_bytes: u64) -> Arc<Self> {
        let teams = Arc::new(Self {
            peers: Peers(engine.clone()),
            by_id: Mutex::default(),
            by_nonce: Mutex::default(),
            memory_bytes,
            meetings: Meetings::default(),
            boards: Boards::new(memory_bytes),
            is_handing_over: Mutex::default(),
        });
        engine.network().serve(Service::Team, Arc::new(Server(Arc::downgrade(&teams))));
        teams
    }

    /// Takes over the teams of the node's last process. Call it before any program connects.
    pub fn restore(&self, teams: Vec<SavedTeam>) {
        for saved in teams {
            let held = self.hold_or_start(saved.id.clone(), Some(saved));
            tokio::spawn(async move { held.0.await_ranks().await });
        }
    }

    /// Brings every team to rest for good, if possible between two steps. The process must then exit.
    pub async fn hand_over(&self) -> Vec<SavedTeam> {
        let all = || Vec::from_iter(self.by_id.lock().values().filter_map(Weak::upgrade));
        join_all(all().iter().map(|held| held.0.await_step())).await;
        *self.is_handing_over.lock() = true;
        join_all(all().iter().map(|held| held.0.hand_over())).await.into_iter().flatten().collect()
    }

    fn of_user(&self, uid: u32) -> Vec<Arc<Held>> {
        let own = |(id, held): (&TeamId, &Weak<Held>)| (id.uid == uid).then(|| held.upgrade())?;
        self.by_id.lock().iter().filter_map(own).collect()
    }

    /// The memory in which this node's ranks of a user's team meet.
    pub fn table(&self, uid: u32, spec: TeamSpec) -> Result<Arc<File>> {
        self.find(&TeamId { uid, spec }).ok_or(Break::NodeLost(self.peers.0.node()))?.0.table()
    }

    fn find(&self, id: &TeamId) -> Option<Arc<Held>> {
        self.by_id.lock().get(id).and_then(Weak::upgrade)
    }

    fn hold(&self, id: TeamId) -> Arc<Held> {
        self.hold_or_start(id, None)
    }

    fn hold_or_start(&self, id: TeamId, saved: Option<SavedTeam>) -> Arc<Held> {
        let mut by_id = self.by_id.lock();
        if let Some(held) = by_id.get(&id).and_then(Weak::upgrade) {
            return held;
        }
        let held =
            Arc::new(Held(Team::start(id.clone(), self.peers.clone(), self.memory_bytes, saved)));
        by_id.retain(|_, it| it.strong_count() > 0);
        by_id.insert(id, Arc::downgrade(&held));
        let mut by_nonce = self.by_nonce.lock();
        by_nonce.retain(|_, it| it.strong_count() > 0);
        by_nonce.insert(held.0.nonce, Arc::downgrade(&held.0));
        held
    }

    async fn answer(&self, request: Request) -> Response {
        let find = |nonce| self.by_nonce.lock().get(&nonce).and_then(Weak::upgrade);
        match request {
            Request::Register(id, entry) => self.meetings.register(id, entry).await,
            Request::RegisterAt(home, id, entry) => {
                let (uid, request) = (id.uid, Request::Register(id, entry));
                self.peers.call(uid, home, &request).await.unwrap_or(Response::Unreachable)
            }
            Request::Ping { to, broken } => {
                find(to).map_or(Response::Unknown, |it| it.ping(broken))
            }
            Request::Up { to, from, number, partial } => match find(to) {
                Some(team) => team.take_from_child(from, number, partial).await,
                None => Response::Unknown,
            },
            Request::Dismiss(id) => {
                self.find(&id).map_or(Response::Unknown, |it| it.0.ping(Some(Break::Superseded)))
            }
            Request::Invite(id) => {
                self.find(&id).iter().for_each(|it| it.0.invite());
                Response::Alive
            }
            Request::Restarting { to } => {
                find(to).iter().for_each(|it| it.note_restart());
                Response::Alive
            }
            Request::Post(request) => Response::Board(self.boards.post(request, &self.peers)),
            Request::RelayPost(request) => board::relay(&self.peers, request).await,
        }
    }
}

/// Weak, because the teams hold the engine, which holds the network.
struct Server(Weak<Teams>);

impl Handler for Server {
    fn handle(self: Arc<Self>, request: Message) -> BoxFuture<'static, Message> {
        async move {
            match (self.0.upgrade(), request.decode()) {
                (Some(teams), Ok(request)) => Message::new(&teams.answer(request).await),
                _ => Message::default(),
            }
        }
        .boxed()
    }
}
