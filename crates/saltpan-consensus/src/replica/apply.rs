//! Applies committed entries to the directory, and makes images of it.
//!
//! An image of a large directory takes seconds to encode. Another thread encodes a frozen copy, so
//! nothing waits for it.

use std::io;

use protobuf::Message as _;
use raft::prelude::{ConfChangeV2, Entry};
use raft::{INVALID_ID, StateRole};
use saltpan_proto::{Version, codec};

use super::alert::is_relied_on;
use super::leader::steward_of;
use super::{Event, Replica};
use crate::seats::Seats;
use crate::store::{Image, position_of, seats_in};
use crate::wire::Record;

/// A long backlog is worked off over several turns, so that heartbeats get through.
const MAX_APPLIED_BYTES_PER_TURN: usize = 256 << 10;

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
        let mut applied_bytes = 0;
        while applied_bytes < MAX_APPLIED_BYTES_PER_TURN
            && let Some(entry) = self.unapplied.pop_front()
        {
            applied_bytes += entry.data.len();
            self.applied = position_of(&entry);
            if let Some(seats) = seats_in(&entry) {
                self.apply_seats(&entry, seats)?;
            } else if !entry.data.is_empty() {
                self.apply_record(codec::decode(&entry.data).map_err(io::Error::other)?);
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
    }

    pub(super) fn report_applied(&mut self) {
        // An image is applied before it is on flash, which Raft does not expect.
        let index = self.applied.index.min(self.raft.raft.raft_log.persisted);
        self.raft.advance_apply_to(index);
    }

    fn apply_record(&mut self, record: Record) {
        let command = match record {
            Record::Command(command) => command,
            Record::Admit(node) => return self.answer_admission(self.applied, node),
        };
        let version = Version(self.applied.index);
        let hold = is_relied_on(&command);
        let (applied, effects) = self.directory.apply(version, command);
        if let Some(steward) = steward_of(&mut self.leadership) {
            steward.handle_applied(self.shared.host.now(), &self.directory, &effects);
        }
        self.answer_command(version.0, applied, hold);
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
