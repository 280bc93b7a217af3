//! Strikes the pool, in episodes. Each goes up to what the pool promises to survive, and the next
//! begins only when the pool's own status says that it is fully protected again.

mod aim;
mod clone;
mod domains;
mod fault;
mod histories;
mod reboots;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use saltpan_proto::VOTERS;
use saltpan_runtime::fake::{DiskImage, SeededRng};
use tokio::time::{sleep, timeout};

use self::aim::Aim;
use self::fault::{Fault, Loss, Strike, draw_bad_conditions};
pub use self::histories::Histories;
use crate::cluster::{Cluster, address};
use crate::history::Excuse;
use crate::{Promise, Violation, archives, health, operator};

pub struct Nemesis {
    cluster: Arc<Cluster>,
    rng: SeededRng,
    /// For each node, its disk at the start of each episode.
    backups: Vec<Vec<DiskImage>>,
    /// See [`Histories::take_first_images`].
    first_images: Vec<DiskImage>,
    aim: Aim,
    /// This episode's outage may fail any call, but is no reason to call a store's table lost.
    spares_tables: AtomicBool,
}

impl Nemesis {
    pub fn new(cluster: &Arc<Cluster>, first_images: Vec<DiskImage>) -> Self {
        let backups = cluster.numbers().map(|_| Vec::new()).collect();
        let rng = cluster.world.rng();
        let aim = Aim::new(cluster.clone(), rng.clone());
        Self {
            cluster: cluster.clone(),
            rng,
            backups,
            first_images,
            aim,
            spares_tables: false.into(),
        }
    }

    pub async fn run(mut self) -> Result<(), Violation> {
        for _ in 0..self.cluster.scenario.episodes {
            for (backups, disk) in self.backups.iter_mut().zip(&self.cluster.disks) {
                backups.push(disk.copy());
            }
            sleep(self.rng.millis(200..3000)).await;
            archives::check_reported(&self.cluster)?;
            let earlier = self.cluster.history().disturbances.len();
            self.episode().await?;
            self.cluster.numbers().for_each(|node| self.cluster.start(node));
            self.await_recovery().await?;
            self.cluster.withdraw(|_| true);
            let mut history = self.cluster.history();
            let had_outage =
                history.disturbances[earlier..].iter().any(|it| it.kind == Excuse::Outage);
            if !self.spares_tables.swap(false, Relaxed) && had_outage {
                history.expose_stores();
            }
        }
        archives::check_reported(&self.cluster)?;
        if self.cluster.scenario.ends_in_ruin {
            self.ruin().await;
            self.cluster.history().expose_stores();
        }
        Ok(())
    }

    async fn episode(&self) -> Result<(), Violation> {
        let scenario = &self.cluster.scenario;
        if scenario.nodes < 5 {
            // So small a pool has no node to spare for a third copy, or no voter.
            self.cluster.excuse(Excuse::Outage);
        }
        if scenario.has_reboots && self.rng.percent(50) {
            self.announce("Hold", format_args!("every node"));
            reboots::hold_all(&self.cluster, &self.rng).await;
        }
        if scenario.has_reboots && self.rng.percent(30) {
            self.announce("StaggeredBoot", format_args!("every node"));
            self.spares_tables.store(true, Relaxed);
            return reboots::boot_in_turn(&self.cluster, &self.rng).await;
        }
        if let Some(node) = scenario.convert.filter(|_| self.rng.percent(40)) {
            return self.convert(node).await;
        }
        if scenario.changes_domains && self.rng.percent(50) {
            return self.change_domains().await;
        }
        if scenario.has_dead_drives && scenario.nodes >= 5 && self.rng.percent(30) {
            return self.kill_drive_of_third_domain().await;
        }
        if scenario.has_histories && self.rng.percent(50) {
            Histories { cluster: &self.cluster, rng: &self.rng }.strike(&self.first_images).await;
            return Ok(());
        }
        if scenario.has_resumes && scenario.nodes >= 5 && self.rng.percent(25) {
            return self.resume_without_some().await;
        }
        let domains = BTreeSet::from_iter(self.cluster.effective_domains()).len();
        if scenario.has_random_roles
            && scenario.has_two_to_spare()
            && domains == scenario.nodes
            && self.rng.percent(40)
        {
            self.lose_two_for_good().await?;
            return self.strike_all_tolerated().await;
        }
        match self.rng.index(20) {
            0..=2 => self.black_out().await,
            8..=10 if scenario.has_rarities => self.fill_all_disks().await,
            11..=15 if scenario.has_rarities && scenario.nodes >= 5 => self.hide_commits().await,
            8..=10 if scenario.has_clones && scenario.tolerated_losses() > 0 => {
                self.black_out_and_clone().await?;
            }
            16..=18 if scenario.has_file_faults => self.corrupt_most_reads().await?,
            16..=19 if scenario.has_hung_flash && scenario.has_two_to_spare() => {
                self.hang_and_restart().await
            }
            3 => self.split().await,
            4 => self.storm().await,
            _ if scenario.tolerated_losses() == 0 => self.black_out().await,
            5 if scenario.nodes >= 5 => self.cut_pair().await,
            6..=7 if scenario.has_two_to_spare() && domains == scenario.nodes => {
                self.lose_two_for_good().await?;
                self.strike_all_tolerated().await?;
            }
            _ => self.strike_all_tolerated().await?,
        }
        Ok(())
    }

    async fn await_recovery(&self) -> Result<(), Violation> {
        let took = health::await_protection(&self.cluster, &self.rng).await?;
        health::await_scrubs(&self.cluster, &self.rng).await?;
        tracing::info!(target: "sim", "the pool is well again after {took:.3?}");
        self.aim.forget();
        let mut history = self.cluster.history();
        history.longest_recovery = history.longest_recovery.max(took);
        Ok(())
    }

    async fn strike_all_tolerated(&self) -> Result<(), Violation> {
        let strike = async |turn: usize| {
            // The second may hit the successor of the first, or the repair that it set off.
            sleep(self.rng.millis(0..[0, 300, 6000][self.rng.index(3)]) * turn as u32).await;
            let (node, length) = (self.aim.choose().await, self.draw_length());
            if self.cluster.scenario.has_clones && self.rng.percent(50) {
                self.announce("Clone", format_args!("node {node}"));
                return clone::strike(&self.cluster, &self.rng, node).await;
            }
            if self.cluster.scenario.has_hung_flash && self.rng.percent(50) {
                return self.strike(node, Fault::HangDisk, 2 * length).await;
            }
            if self.cluster.scenario.has_dead_drives && self.rng.percent(60) {
                return self.strike(node, Fault::DeadDrive, 2 * length).await;
            }
            if self.cluster.scenario.has_slow_nodes && self.rng.percent(70) {
                let fault = Fault::OF_SLOWNESS[self.rng.index(Fault::OF_SLOWNESS.len())];
                return self.strike(node, fault, 2 * length).await;
            }
            let is_of_files = self.cluster.scenario.has_file_faults && self.rng.percent(60);
            let faults: &[_] = if is_of_files { &Fault::OF_FILES } else { &Fault::ALL };
            self.strike(node, faults[self.rng.index(faults.len())], length).await
        };
        let tolerated = try_join_all((0..self.cluster.scenario.tolerated_losses()).map(strike));
        futures::future::try_join(tolerated, self.strike_programs_only()).await.map(drop)
    }

    /// The pool needs nothing of these nodes, so any number may fail besides.
    async fn strike_programs_only(&self) -> Result<(), Violation> {
        let strike = async |node: usize| {
            sleep(self.rng.millis(0..6000)).await;
            let is_lost_for_good = self.cluster.host(node).is_none();
            if is_lost_for_good || self.rng.percent(30) || !self.aim.claim(node) {
                return Ok(());
            }
            self.cluster.history().count("victims: only runs programs", 1);
            self.strike(node, Fault::ALL[self.rng.index(Fault::ALL.len())], self.draw_length())
                .await
        };
        try_join_all(self.cluster.scenario.programs_only.clone().map(strike)).await.map(drop)
    }

    /// Restarts a node with `programs_only`, with its disk or without, and drains it.
    async fn convert(&self, node: usize) -> Result<(), Violation> {
        self.aim.claim(node);
        let loss = if self.rng.percent(30) { Loss::Wipe } else { Loss::Nothing };
        self.strike(node, Fault::Stop(loss), self.draw_length()).await?;
        self.cluster.start(node);
        self.await_recovery().await?;
        self.aim.claim(node);
        self.strike(node, Fault::Drain, self.draw_length()).await
    }

    async fn strike(&self, node: usize, fault: Fault, length: Duration) -> Result<(), Violation> {
        self.announce(&format!("{fault:?}"), format_args!("node {node}, for {length:?}"));
        let (cluster, rng, backups) = (&self.cluster, &self.rng, &self.backups[node]);
        Strike { cluster, rng, node, backups, length }.inflict(fault).await
    }

    /// More than the pool promises to serve through. But no flash is harmed, so no byte may be lost.
    async fn corrupt_most_reads(&self) -> Result<(), Violation> {
        self.cluster.excuse(Excuse::Outage);
        let nodes = self.cluster.numbers().filter(|_| self.rng.percent(75));
        let strikes = nodes.map(|node| self.strike(node, Fault::BadReads, self.draw_length()));
        try_join_all(strikes).await?;
        // Status counts no lost byte as under-protected.
        health::await_nothing_lost(&self.cluster, &self.rng).await
    }

    /// One node's flash hangs, and another is dead or hangs too. Some voters restart before those
    /// two are replaced. The others must commit again while both faults last.
    async fn hang_and_restart(&self) {
        /// For a write to count as hung, a recovery poll, and a second one if the first set its floor.
        const RECOVERS_WITHIN: Duration = Duration::from_secs(30);
        let Self { cluster, rng, .. } = self;
        let (hung, other) = (self.aim.choose().await, self.aim.choose().await);
        self.announce("HangAndRestart", format_args!("node {hung} hangs, {other} hangs or dies"));
        cluster.excuse(Excuse::Outage);
        self.spares_tables.store(true, Relaxed);
        cluster.disks[hung].set_hung(true);
        if rng.percent(70) {
            cluster.kill(other)
        } else {
            cluster.disks[other].set_hung(true)
        }
        sleep(rng.millis(0..2000)).await;
        let voters = cluster.running().into_iter().filter(|node| node.control.role().voter);
        let mut restarted = Vec::from_iter(voters.map(|node| node.number));
        restarted.retain(|node| ![hung, other].contains(node));
        let sound = restarted.len();
        restarted.retain(|_| rng.percent(50));
        let keeps_quorum = sound - restarted.len() > VOTERS / 2;
        for node in restarted {
            cluster.kill(node);
            cluster.disks[node].cut_power();
            cluster.start(node);
        }
        // With a third voter down the directory has stopped, and waits to be told of the two.
        // With a quorum it must need nobody.
        let resume = async {
            loop {
                if !keeps_quorum {
                    operator::resume_if_asked(cluster, rng, &[hung, other]).await;
                }
                sleep(Duration::from_secs(1)).await;
            }
        };
        let _ = timeout(RECOVERS_WITHIN, resume).await;
        cluster.withdraw(|excuse| excuse == Excuse::Outage);
        sleep(Duration::from_secs(12)).await;
        cluster.disks.iter().for_each(|disk| disk.set_hung(false));
    }

    /// The two stay dead while the pool repairs itself, and while it is struck again.
    async fn lose_two_for_good(&self) -> Result<(), Violation> {
        for _ in 0..2 {
            let node = self.aim.choose().await;
            self.announce("LoseForGood", format_args!("node {node}"));
            self.cluster.kill(node);
            self.inflict_lasting_loss(node);
        }
        self.await_recovery().await
    }

    /// Cuts two nodes off from each other, or both together from the rest.
    async fn cut_pair(&self) {
        let (pair, length) =
            ([self.aim.choose().await, self.aim.choose().await], self.draw_length());
        let (is_together, is_one_way) = (self.rng.percent(50), self.rng.percent(30));
        self.announce(
            "CutPair",
            format_args!("{pair:?}, together {is_together}, one way {is_one_way}, for {length:?}"),
        );
        let is_cut = |from: usize, to: usize| match is_together {
            true => pair.contains(&from) && !pair.contains(&to),
            false => [from, to] == pair,
        };
        self.cut_for(length, |from, to| is_cut(from, to) || (!is_one_way && is_cut(to, from)))
            .await;
    }

    /// Cuts the pool into up to three sides, or cuts links at random.
    async fn split(&self) {
        let sides: Vec<_> = self.cluster.numbers().map(|_| self.rng.index(3)).collect();
        let (length, is_ragged) = (self.draw_length(), self.rng.percent(50));
        self.announce("Split", format_args!("{sides:?}, ragged {is_ragged}, for {length:?}"));
        self.cluster.excuse(Excuse::Outage);
        self.cut_for(length, |from, to| {
            if is_ragged { self.rng.percent(25) } else { sides[from] != sides[to] }
        })
        .await;
    }

    async fn cut_for(&self, length: Duration, is_cut: impl Fn(usize, usize) -> bool) {
        for from in self.cluster.numbers() {
            for to in self.cluster.numbers() {
                self.cluster.network.set_cut(&address(from), &address(to), is_cut(from, to));
            }
        }
        sleep(length).await;
        self.cluster.network.heal();
    }

    async fn storm(&self) {
        let (conditions, length) = (draw_bad_conditions(&self.rng), self.draw_length());
        self.announce("Storm", format_args!("{conditions:?}, for {length:?}"));
        self.cluster.excuse(Excuse::Outage);
        self.cluster.network.set_conditions(conditions);
        sleep(length).await;
        self.cluster.network.set_conditions(self.cluster.usual_conditions());
    }

    /// A power cut to all is no loss, so as many nodes as ever may also come back wrong.
    async fn black_out(&self) {
        let mut losers = Vec::new();
        for _ in 0..self.rng.index(self.cluster.scenario.tolerated_losses() + 1) {
            losers.push(self.aim.choose().await);
        }
        self.cluster.excuse(Excuse::Outage);
        if losers.len() == 2 && !self.cluster.scenario.has_witness() {
            self.cluster.accepts_recoveries.store(true, Relaxed);
        }
        for _ in 0..[1, 1, 2][self.rng.index(3)] {
            self.aim.await_commit().await;
            self.announce("BlackOut", format_args!("{losers:?} come back wrong"));
            self.cluster.cut_all_power();
            losers.drain(..).for_each(|node| self.inflict_lasting_loss(node));
            let spread_ms = [0, 1000, 12_000][self.rng.index(3)];
            let restart = async |node| {
                sleep(self.rng.millis(0..spread_ms)).await;
                self.cluster.start(node);
            };
            join_all(self.cluster.numbers().map(restart)).await;
            sleep(self.rng.millis(0..1500)).await;
        }
    }

    /// One or two nodes stay away after a power cut, and are declared lost. The others must commit
    /// again. The two then return, with their old logs or worse.
    async fn resume_without_some(&self) -> Result<(), Violation> {
        let Self { cluster, rng, .. } = self;
        let mut late = vec![self.aim.choose().await];
        if rng.percent(70) {
            late.push(self.aim.choose().await);
        }
        self.announce("ResumeWithoutSome", format_args!("{late:?}"));
        cluster.excuse(Excuse::Outage);
        for _ in 0..[1, 1, 2][rng.index(3)] {
            self.aim.await_commit().await;
            cluster.cut_all_power();
            cluster.numbers().filter(|node| !late.contains(node)).for_each(|it| cluster.start(it));
            let runs = async || {
                operator::resume_if_asked(cluster, rng, &late).await;
                health::status(cluster, rng).await.map(drop)
            };
            health::eventually(Promise::Progress, runs).await?;
            sleep(self.draw_length()).await;
        }
        late.into_iter().filter(|_| rng.percent(30)).for_each(|it| self.inflict_lasting_loss(it));
        Ok(())
    }

    /// With no leader to ask, the voters must still let only one of the two vote.
    async fn black_out_and_clone(&self) -> Result<(), Violation> {
        let Self { cluster, rng, .. } = self;
        let cloned = self.aim.choose().await;
        self.announce("BlackOutAndClone", format_args!("node {cloned}"));
        cluster.excuse(Excuse::Outage);
        self.cluster.cut_all_power();
        cluster.numbers().filter(|&node| node != cloned).for_each(|node| cluster.start(node));
        let clone = clone::start_both(cluster, rng, cloned).await;
        clone::await_one_survivor(cluster, rng, cloned, clone).await
    }

    async fn fill_all_disks(&self) {
        let length = self.draw_length();
        self.announce("FillAllDisks", format_args!("for {length:?}"));
        self.cluster.excuse(Excuse::Outage);
        self.spares_tables.store(true, Relaxed);
        self.cluster.disks.iter().for_each(|disk| disk.set_full(true));
        sleep(length).await;
        self.cluster.disks.iter().for_each(|disk| disk.set_full(false));
    }

    /// Three voters commit without the other two. After a power cut, two of the three have old disks
    /// and the third is cut off, so that a majority answers and knows nothing of those commits.
    /// Only the other nodes' record can show that, if there are others.
    async fn hide_commits(&self) {
        let mut voters = self.cluster.running();
        voters.retain(|node| node.control.role().voter);
        voters.sort_by_cached_key(|_| self.rng.bits());
        let voters: Vec<_> = voters.iter().map(|node| node.number).collect();
        let [behind @ .., old_a, old_b, hidden] = &voters[..] else { return };
        self.announce(
            "HideCommits",
            format_args!("{behind:?} lag, {old_a} and {old_b} forget, {hidden} hides"),
        );
        self.cluster.excuse(Excuse::Outage);
        let copies = [*old_a, *old_b].map(|node| (node, self.cluster.disks[node].copy()));
        behind.iter().for_each(|&node| self.cluster.kill(node));
        sleep(self.rng.millis(0..4000)).await;
        self.cluster.cut_all_power();
        copies.iter().for_each(|(node, copy)| self.cluster.disks[*node].roll_back(copy));
        self.cluster.numbers().for_each(|node| self.cluster.start(node));
        self.cut_for(self.draw_length(), |from, to| from == *hidden || to == *hidden).await;
    }

    /// Destroys the shards, but not the directory, on about half of the nodes.
    async fn ruin(&self) {
        self.announce("Ruin", format_args!("from here on, bytes may be lost"));
        self.cluster.excuse(Excuse::Ruin);
        self.cluster.excuse(Excuse::Outage);
        for node in self.cluster.numbers().filter(|_| self.rng.percent(50)) {
            self.destroy_shards(node);
        }
        sleep(Duration::from_secs(8)).await;
    }

    /// Restarts a node without its shards, but with its part of the directory.
    fn destroy_shards(&self, node: usize) {
        let disk = &self.cluster.disks[node];
        self.cluster.kill(node);
        disk.files()
            .iter()
            .filter(|(file, _)| file.ends_with(".slab"))
            .for_each(|(file, _)| disk.truncate(file, 0));
        self.cluster.start(node);
    }

    fn inflict_lasting_loss(&self, node: usize) {
        let loss = Loss::LASTING[self.rng.index(Loss::LASTING.len())];
        tracing::info!(target: "sim", "node {node} suffers {loss:?}");
        loss.inflict(&self.cluster, node, &self.backups[node], &self.rng);
    }

    /// Too short to be noticed, about as long as a lease, or long enough for repair to start.
    fn draw_length(&self) -> Duration {
        self.rng.millis([0..500, 1000..7000, 1000..7000, 10_000..20_000][self.rng.index(4)].clone())
    }

    fn announce(&self, fault: &str, detail: std::fmt::Arguments) {
        tracing::info!(target: "sim", "{fault}: {detail}");
        self.cluster.history().count(format!("faults: {fault}"), 1);
    }
}
