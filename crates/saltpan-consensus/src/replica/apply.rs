//! Applies committed entries to the directory, and makes images of it.
//!
//! An image of a large directory takes seconds to encode. Another thread encodes a frozen copy, so
//! nothing waits for it.

use std::io;
use std::time::Duration;

use protobuf::Message as _;
use raft::prelude::{ConfChangeV2, Entry};
use raft::{INVALID_ID, StateRole};
use saltpan_proto::directory::Applied;
use saltpan_proto::{Version, codec};

use super::alert::is_relied_on;
use super::leader::steward_of;
use super::{Event, Replica};
use crate::seats::Seats;
use crate::store::{Image, position_of, seats_in};
use crate::wire::Record;

/// A long backlog is worked off over several turns, so that heartbeats get through.
const MAX_APPLIED_BYTES_PER_TURN: usize = 256 << 10;
const APPLYING_PER_TURN: Duration = Duration::from_millis(10);
/// An entry that takes longer is slow to replay for its size.
const SLOW_ENTRY: Duration = Duration::from_millis(1);

impl Replica {
    pub(super) fn handle_committed(&mut self, entries: Vec<Entry>) {
        let Some(last) = entries.last() else { return };
        // Before any caller is answered, so that the answer carries the news.
        self.shared.knowledge.lock().learn_commit(position_of(last));
        // The slowest voters never have these entries yet, but they should have the ones before.
        self.alert_witnesses(entries[0].index - 1);
        for seats in entries.iter().filter_map(seats_in) {
            self.shared.learn_seats(&seats);
            // The one commit index worth a sync: without it, a restart would look for the old voters.
            if self.writer.durable.commit < seats.since {
                self.writer.write_marks();
            }
        }
        self.unapplied.extend(entries);
    }

    pub(super) fn can_apply(&self) -> bool {
        !self.unapplied.is_empty()
    }

    pub(super) fn apply_some(&mut self) -> io::Result<()> {
        if !self.can_apply() {
            return Ok(());
        }
        let (mut applied_bytes, stop_at) = (0, self.shared.host.now() + APPLYING_PER_TURN);
        while applied_bytes < MAX_APPLIED_BYTES_PER_TURN
            && self.shared.host.now() < stop_at
            && let Some(entry) = self.unapplied.pop_front()
        {
            applied_bytes += entry.data.len();
            self.applied = position_of(&entry);
            if let Some(seats) = seats_in(&entry) {
                self.apply_seats(&entry, seats)?;
            } else if !entry.data.is_empty() {
                self.apply_record(&entry.data)?;
            }
            self.directory.advance(Version(entry.index));
        }
        self.note_applied();
        Ok(())
    }

    /// Tells everything that waits on the directory that it has changed.
    pub(super) fn note_applied(&mut self) {
        self.shared.learn_membership(self.directory.membership());
        self.footprint.set(self.directory.footprint_bytes());
        self.report_applied();
        self.review_leadership();
        self.review_questions();
        self.queue_reviews();
    }

    pub(super) fn report_applied(&mut self) {
        // An image is applied before it is on flash, which Raft does not expect.
        let index = self.applied.index.min(self.raft.raft.raft_log.persisted);
        self.raft.advance_apply_to(index);
    }

    fn apply_record(&mut self, record: &[u8]) -> io::Result<()> {
        let started = self.shared.host.now();
        let decode = || codec::decode(record).map_err(io::Error::other);
        let (command, allowance) = match decode()? {
            Record::Command(command, allowance) => (command, allowance),
            Record::Admit(node) => {
                self.answer_admission(self.applied, node);
                return Ok(());
            }
        };
        let (version, hold) = (Version(self.applied.index), is_relied_on(&command));
        let (applied, effects) = self.directory.apply_within(version, command, allowance);
        let now = self.shared.host.now();
        if let Some(steward) = steward_of(&mut self.leadership) {
            steward.handle_applied(now, &self.directory, &effects);
        }
        effects.changed.into_iter().for_each(|topic| self.queries.handle_changed(topic));
        if now - started > SLOW_ENTRY {
            self.writer.note_slow_entry(now - started);
        }
        let Some(waiter) = self.take_waiter(version.0, now - started) else { return Ok(()) };
        if applied != Ok(Applied::OverBudget) {
            self.answer_command(version.0, waiter, applied, hold);
        } else if let Record::Command(command, _) = decode()? {
            self.queue_again(waiter, command);
        }
        Ok(())
    }

    fn apply_seats(&mut self, entry: &Entry, seats: Seats) -> io::Result<()> {
        let change = ConfChangeV2::parse_from_bytes(&entry.data).map_err(io::Error::other)?;
        self.raft.apply_conf_change(&change).map_err(io::Error::other)?;
        self.seats = seats;
        let raft = &mut self.raft.raft;
        if raft.state == StateRole::Leader && !self.seats.votes(self.shared.config.node) {
            let term = raft.term;
            raft.become_follower(term, INVALID_ID);
        }
        Ok(())
    }

    /// Starts on an image, if the store or another replica needs one.
    pub(super) fn start_image(&mut self) {
        let is_needed = self.writer.wants_image() || self.needs_offer();
        if !is_needed || self.imaging.is_some() {
            return;
        }
        self.imaging = Some(self.applied.index);
        let (position, seats, directory) =
            (self.applied, self.seats.clone(), self.directory.freeze());
        let host = self.shared.host.clone();
        self.spawn_errand(async move {
            Event::ImageMade(host.compute(move || Image::new(position, seats, &directory)).await)
        });
    }

    pub(super) fn handle_image_made(&mut self, image: Image) {
        self.imaging = None;
        // The leader's image may have replaced the log meanwhile.
        if !self.raft.store().reaches_back_to(image.position.index) {
            return;
        }
        if self.needs_offer() {
            self.offer(image.clone());
        }
        if self.writer.wants_image() {
            self.writer.move_to(image);
        }
    }
}
