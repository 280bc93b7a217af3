//! What all the sessions of a node share.

use std::io;
use std::sync::Arc;

use saltpan_engine::{Engine, Unclaimed};

use crate::account::Account;
use crate::admission::Admission;
use crate::block_cache::BlockCache;
use crate::blocklist::Blocklist;
use crate::config::GatewayConfig;
use crate::dependants::Sessions;
use crate::governor::Governor;
use crate::jobs::Jobs;
use crate::programs::Programs;
use crate::session::inheritance::Inheritable;
use crate::session::mailboxes::Watcher;
use crate::session::restart::{Restart, SavedSessions};
use crate::teams::Teams;
use crate::tiers::Tiers;

pub(crate) struct Gateway {
    pub config: GatewayConfig,
    pub engine: Engine,
    pub blocks: Arc<BlockCache>,
    pub tiers: Tiers,
    pub programs: Arc<Programs>,
    pub sessions: Arc<Sessions>,
    pub jobs: Arc<Jobs>,
    pub teams: Arc<Teams>,
    pub admission: Admission,
    pub blocklist: Blocklist,
    pub inheritable: Inheritable,
    pub restart: Restart,
    pub account: Arc<Account>,
    pub governor: Governor,
    pub watcher: Watcher,
}

impl Gateway {
    pub fn start(
        engine: Engine,
        config: GatewayConfig,
        take_over: impl FnOnce() -> (Vec<Unclaimed>, SavedSessions),
    ) -> io::Result<Self> {
        let host = engine.host().clone();
        let blocks = Arc::new(BlockCache::new(host.clone(), config.memory_bytes));
        let programs = Arc::new(Programs::new(config.memory_bytes, engine.most_unsent_bytes()));
        let governor = Governor::start(&config, engine.clone(), blocks.clone(), programs.clone())?;
        let tiers = Tiers::start(&engine, &blocks, &config)?;
        let watcher = Watcher::start(host.metrics())?;
        let (unclaimed, saved) = take_over();
        let restart = Restart::new(&engine, unclaimed, &saved);
        let teams = Teams::start(&engine, config.memory_bytes);
        teams.restore(saved.teams);
        let account = Arc::new(Account::of_node(host.metrics()));
        let admission = Admission::new(engine.clone(), config.memory_bytes);
        let sessions = Arc::new(Sessions::new(restart.handed_over()));
        let jobs = Jobs::start(&engine, &programs, &sessions, &config);
        let inheritable = Inheritable::default();
        Ok(Self {
            blocklist: Blocklist::new(config.socket.clone()),
            teams,
            config,
            engine,
            blocks,
            tiers,
            programs,
            sessions,
            jobs,
            admission,
            inheritable,
            restart,
            account,
            governor,
            watcher,
        })
    }
}
