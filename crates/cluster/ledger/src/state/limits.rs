//! How much one host can put in the ledger, which every node holds in memory.
//!
//! The leader checks these before it logs a command, so a refused one costs the other nodes nothing. From level 2
//! they are checked again when it is applied, since many commands can pass the leader at once.

use cairn_core::{HostId, Level, Principal, Result, WriterId, ensure};
use cairn_format::snapshot::{MAX_NOTE_BYTES, SnapshotRecord};
use itertools::Itertools;

use super::{Batch, Command, Ledger, Role, Snapshot, Writer};

/// The records of one host's snapshots. That is 50,000 of a few paths, or 600 of 10,000 paths.
pub(super) const MAX_HOST_BYTES: u64 = 32 << 20;
/// What each member adds to that from level 8: a snapshot a day for a year, of 200 guests.
const MAX_MEMBER_BYTES: u64 = 64 << 20;
/// Allows a job for each customer of a shared server. Past this, the job that ran longest ago makes room.
pub(super) const MAX_JOBS_PER_MACHINE: usize = 4096;
/// More members raise no limit, since any one of them could use up all of it.
const MAX_COUNTED_MEMBERS: usize = 64;
/// Nor do more than this raise the limit on jobs, each of which takes up to 7 KiB.
const MAX_JOBS_PER_HOST: usize = 65_536;
/// Lets the backups that were admitted together near the limit all commit.
const HOST_SLACK_BYTES: u64 = 8 << 20;
/// What a snapshot takes in the ledger besides its sealed bytes.
const SNAPSHOT_OVERHEAD_BYTES: u64 = 384;
/// Over all of a host's writers. A backup pins each pack that it reuses once, so this is tens of terabytes.
const MAX_PINS_PER_HOST: usize = 4 << 20;
/// Over all of a host's writers. Each has ten or fewer, unless nodes fail.
const MAX_GROUPS_PER_HOST: usize = 32_768;
/// A checkpoint comes every 32,768 chunks at the latest, so a true batch is far smaller than these.
const MAX_BATCH_PACKS: usize = 65_536;
const MAX_BATCH_SEGMENTS: usize = 1024;
/// A writer's deltas that await consolidation. This is days of checkpoints.
const MAX_DELTAS_PER_WRITER: usize = 16_384;

impl Snapshot {
    /// What it takes of its host's room for records.
    pub fn bytes_of_record(&self) -> u64 {
        self.record.sealed.len() as u64 + SNAPSHOT_OVERHEAD_BYTES
    }
}

impl Ledger {
    /// Refuses a host's command that would pass a limit. The admin and the nodes have none.
    pub fn check_limits(&self, by: Principal, command: &Command) -> Result<()> {
        if by.is_trusted() {
            return Ok(());
        }
        if let Command::Checkpoint { batch, .. } | Command::Finish { batch, .. } = command
            && let bytes @ 1.. = self.new_bytes(&batch.packs)
        {
            self.check_quota(by, bytes)?;
        }
        if let Command::NoteRun { figures, .. } | Command::Finish { figures: Some(figures), .. } = command {
            figures
                .profile
                .iter()
                .flat_map(|profile| &profile.changes)
                .try_for_each(|note| check_note(note))?;
        }
        match command {
            Command::Open { role: Role::Backup { .. }, .. } => self.check_room(by, 0, 0),
            Command::OpenBackup { intent, .. } => {
                check_note(&intent.label)?;
                SnapshotRecord::check_size(2, intent.record_bytes)?;
                self.check_room(by, intent.record_bytes, 0)
            }
            Command::NoteTest(test) => check_note(test.failure.as_deref().unwrap_or_default()),
            Command::NoteFailure { label, reason, .. } => check_note(label).and(check_note(reason)),
            Command::Grant { avoid, .. } | Command::Spread { avoid, .. } => {
                ensure!(avoid.len() <= 65_536, Invalid, "too many nodes to avoid");
                let groups: usize = self.writers_of(by).map(|writer| writer.groups.len()).sum();
                ensure!(
                    groups < MAX_GROUPS_PER_HOST,
                    Fenced,
                    "this host's backups have tried too many groups"
                );
                Ok(())
            }
            Command::Checkpoint { writer, batch, acknowledge } => {
                if let Some(acknowledge) = acknowledge {
                    let pins: usize = self.writers_of(by).map(|writer| writer.pins.len()).sum();
                    // A new writer starts at the present epoch, and so has nothing to pin.
                    ensure!(
                        pins + acknowledge.pins.len() <= MAX_PINS_PER_HOST,
                        Fenced,
                        "this host's backups pin over {MAX_PINS_PER_HOST} packs"
                    );
                }
                self.check_batch(*writer, batch)
            }
            Command::Finish { batch, snapshot, .. } => {
                let bytes = snapshot.sealed.len() as u64;
                SnapshotRecord::check_size(snapshot.version(), bytes)?;
                self.check_batch(snapshot.writer, batch)?;
                // A repeat of a commit that went through must still succeed.
                if self.writer(snapshot.writer).is_none() {
                    return Ok(());
                }
                self.check_room(by, bytes, HOST_SLACK_BYTES)
            }
            _ => Ok(()),
        }
    }

    fn writers_of(&self, by: Principal) -> impl Iterator<Item = &Writer> {
        self.writers.of_host(by.host())
    }

    /// How many members raise the host's limits. One that was revoked still does, since its snapshots stay.
    fn counted_members(&self, host: HostId) -> usize {
        let host = self.hosts.get(host).filter(|_| self.level() >= Level::EIGHTH);
        let names = host.iter().flat_map(|host| host.enrolment.members.values()).map(|member| &member.name);
        names.unique().take(MAX_COUNTED_MEMBERS).count()
    }

    pub(super) fn max_jobs_of(&self, host: HostId) -> usize {
        (MAX_JOBS_PER_MACHINE * (1 + self.counted_members(host))).min(MAX_JOBS_PER_HOST)
    }

    pub(super) fn room_for_records(&self, host: HostId) -> u64 {
        MAX_HOST_BYTES + MAX_MEMBER_BYTES * self.counted_members(host) as u64
    }

    /// What the host's records take of their room.
    pub fn bytes_of_records(&self, host: HostId) -> u64 {
        let (count, sealed_bytes) = self.snapshots.size_of_host(host);
        sealed_bytes + count as u64 * SNAPSHOT_OVERHEAD_BYTES
    }

    fn check_room(&self, by: Principal, record_bytes: u64, slack: u64) -> Result<()> {
        let (limit, used) = (self.room_for_records(by.host()), self.bytes_of_records(by.host()));
        ensure!(
            used + record_bytes <= limit + slack,
            Invalid,
            "the records of this host's snapshots fill the {} MiB that the ledger allows it; \
             the admin must forget some, see `cairn forget` and `cairn policy`",
            limit >> 20
        );
        Ok(())
    }

    fn check_batch(&self, writer: WriterId, batch: &Batch) -> Result<()> {
        ensure!(
            batch.packs.len() <= MAX_BATCH_PACKS && batch.segments.len() <= MAX_BATCH_SEGMENTS,
            Invalid,
            "a checkpoint may list {MAX_BATCH_PACKS} packs and {MAX_BATCH_SEGMENTS} segments at most"
        );
        ensure!(
            batch.segments.is_empty()
                || self.writer(writer).is_none()
                || self.segments.count_written_by(writer) < MAX_DELTAS_PER_WRITER,
            Unavailable,
            "the consolidation of the index is far behind; see `cairn status`"
        );
        Ok(())
    }
}

fn check_note(note: &[u8]) -> Result<()> {
    ensure!(note.len() <= MAX_NOTE_BYTES, Invalid, "a job's note may have {MAX_NOTE_BYTES} bytes at most");
    Ok(())
}
