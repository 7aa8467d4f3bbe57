//! Giving back the space of removed shards, and keeping the tables up to date. Every call blocks.
//!
//! In a volume with large shards, holes are punched where removed shards lay. Small shards share their blocks, so they
//! are compacted: the wanted ones are copied to the open volume. What can't be read is never freed, since the error may pass.

use std::io;

use super::{Append, Log};
use crate::shard_store::{
    catalog::Home,
    failures::{is_damage, is_failed_read, remove_if_there},
    volume::{Record, Table, VolumeName, is_large},
};

/// On a disk that is nearly full, compaction moves this much at a time. That is the room that it needs.
const MOVED_AT_ONCE_BYTES: u64 = 2 << 20;
/// Elsewhere it moves up to this share of the free space, and this much. A put may wait behind that.
const FREE_SPACE_DIVISOR: u64 = 64;
const MOST_MOVED_AT_ONCE_BYTES: u64 = 16 << 20;
/// After this many volumes have failed, the disk is at fault and the rest can wait.
const MAX_TIDY_FAILURES: usize = 4;
/// Large shards are copied only out of a volume of which less than this share is left. That bounds the number of volumes.
const SPARSE_DIVISOR: u64 = 64;

impl Log {
    /// It begins to compact no further volume once it has copied `allowed_bytes`.
    pub fn tidy(&self, allowed_bytes: u64) -> io::Result<()> {
        let _tidying = self.tidying.lock();
        // Holes come first, since they may leave too little garbage to copy anything.
        let punched = self.update_tables(|name| self.catalog.lock().has_large(name));
        let mut compacted = self.compact_within(allowed_bytes);
        if compacted.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::StorageFull) {
            // There is no room to copy to, unless holes among small shards make some.
            let untidy = self.catalog.lock().volumes_with_garbage();
            for name in untidy {
                let table = self.catalog.lock().table(name);
                let _ = self.roll.check_volume(name).and_then(|()| self.write_table_and_punch(name, &table));
            }
            compacted = self.compact_within(allowed_bytes);
        }
        punched.and(compacted).and(self.update_tables(|_| true))
    }

    fn compact_within(&self, mut allowed_bytes: u64) -> io::Result<()> {
        while allowed_bytes > 0
            && let Some((name, copied_bytes)) = { self.catalog.lock().next_to_compact() }
        {
            self.compact(name)?;
            allowed_bytes = allowed_bytes.saturating_sub(copied_bytes);
        }
        Ok(())
    }

    /// One volume that can't be tidied holds up no other.
    fn update_tables(&self, is_chosen: impl Fn(VolumeName) -> bool) -> io::Result<()> {
        let outdated = self.catalog.lock().outdated_tables();
        let update = |name| {
            self.catalog.lock().begin_table(name);
            self.update_table(name).inspect_err(|_| self.catalog.lock().outdate_table(name))
        };
        let failures =
            outdated.into_iter().filter(|&name| is_chosen(name)).filter_map(|name| update(name).err());
        failures.take(MAX_TIDY_FAILURES).last().map_or(Ok(()), Err)
    }

    fn update_table(&self, name: VolumeName) -> io::Result<()> {
        self.roll.check_volume(name)?;
        if !self.catalog.lock().unread(name).is_empty() {
            return self.trim(name);
        }
        let table = self.catalog.lock().table(name);
        if table.records.is_empty() || self.catalog.lock().is_unsynced(name) {
            return self.empty_out(name);
        }
        if !self.catalog.lock().has_large(name) {
            return self.write_table(name, &table);
        }
        self.write_table_and_punch(name, &table)?;
        let is_remnant =
            table.live_bytes() <= MOVED_AT_ONCE_BYTES && !table.records.iter().any(|it| is_large(&it.header));
        let is_sparse = table.live_bytes() < table.covered / SPARSE_DIVISOR;
        if is_remnant || is_sparse { self.empty_out(name) } else { Ok(()) }
    }

    /// In that order, if the disk has room. Says whether the file system can punch holes.
    fn write_table_and_punch(&self, name: VolumeName, table: &Table) -> io::Result<bool> {
        let is_written = self.write_or_remove_table(name, table)?;
        let can_punch = self.punch(name, table)?;
        if !is_written && !self.catalog.lock().is_unsynced(name) {
            self.write_table(name, table)?;
        }
        Ok(can_punch)
    }

    /// It ends where the volume couldn't be read, so that the next start looks there again.
    fn write_table(&self, name: VolumeName, table: &Table) -> io::Result<()> {
        self.sync_journalled()?;
        let read_len = self.catalog.lock().unread(name).first().map_or(u64::MAX, |unread| unread.start);
        self.folder.replace(&name.table_file(), &table.up_to(read_len).encode())
    }

    /// Frees what holes can of a volume that has to stay, because part of it can't be read.
    fn trim(&self, name: VolumeName) -> io::Result<()> {
        self.catalog.lock().begin_table(name);
        let table = self.catalog.lock().table(name);
        if !self.catalog.lock().is_unsynced(name) {
            self.write_table_and_punch(name, &table)
                .inspect_err(|_| self.catalog.lock().outdate_table(name))?;
        }
        self.catalog.lock().accept_garbage(name);
        Ok(())
    }

    /// Comes before any hole. After a crash, a removed shard that a table still listed would pass for sound, and
    /// repair might remove the real one from the disk that it had been moved to. Says whether the table was written.
    fn write_or_remove_table(&self, name: VolumeName, table: &Table) -> io::Result<bool> {
        let unless_full = |result: io::Result<()>| match result {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(false),
            result => result.map(|()| true),
        };
        let may_vouch = !self.catalog.lock().is_unsynced(name);
        let write = || Ok::<_, io::Error>(may_vouch && unless_full(self.write_table(name, table))?);
        if write()? {
            return Ok(true);
        }
        // A disk that is too full even for this has no choice but to go on.
        unless_full(
            remove_if_there(&*self.folder, &name.table_file()).and_then(|()| self.folder.sync_dir()),
        )?;
        // The old table's room may be enough.
        let written = write();
        if !matches!(written, Ok(true)) {
            self.catalog.lock().outdate_table(name);
        }
        written
    }

    fn punch(&self, name: VolumeName, table: &Table) -> io::Result<bool> {
        if !self.holes_free_space {
            return Ok(false);
        }
        let gaps = table.gaps_around(&self.catalog.lock().unread(name));
        let punch = || {
            let file = self.folder.open(&name.file())?;
            gaps.iter().try_for_each(|gap| file.punch_hole(gap.start, gap.end - gap.start))
        };
        match punch() {
            Ok(()) => self.catalog.lock().note_holes(name, gaps.iter().map(|gap| gap.end - gap.start).sum()),
            Err(error) if error.kind() == io::ErrorKind::Unsupported || is_damage(&error) => {
                return Ok(false);
            }
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// Frees all that it can of a volume's garbage. Large shards stay where they are, if holes can be punched around them.
    fn compact(&self, name: VolumeName) -> io::Result<()> {
        self.close_if_open(name);
        self.roll.check_volume(name)?;
        if !self.catalog.lock().unread(name).is_empty() {
            return self.trim(name);
        }
        let records = self.catalog.lock().table(name).records;
        let (large, small): (Vec<_>, Vec<_>) =
            records.into_iter().partition(|record| is_large(&record.header));
        if large.is_empty() || self.catalog.lock().is_unsynced(name) {
            return self.empty_out(name);
        }
        steps(&small, self.step_bytes()).try_for_each(|step| self.copy(name, step).map(drop))?;
        let table = self.catalog.lock().table(name);
        if !self.write_table_and_punch(name, &table)? {
            return self.empty_out(name);
        }
        self.catalog.lock().accept_slack(name, &table);
        Ok(())
    }

    /// Moves a volume's shards to the open one, and removes it. A crash in between leaves two copies.
    fn empty_out(&self, name: VolumeName) -> io::Result<()> {
        self.close_if_open(name);
        let table = self.catalog.lock().table(name);
        if !table.records.is_empty() {
            self.write_or_remove_table(name, &table)?;
        }
        let (file, mut is_all_moved) = (self.folder.open(&name.file()), true);
        for step in steps(&table.records, self.step_bytes()) {
            // Hands back what has been moved, so that compaction works on a full disk. Not every file system can.
            if is_all_moved && let Ok(file) = &file {
                let _ = file.punch_hole(0, step[0].offset);
            }
            is_all_moved &= self.copy(name, step)?;
        }
        if !is_all_moved {
            return self.trim(name);
        }
        self.roll.check_volume(name)?;
        super::journal::remove_flag(&*self.folder, &super::tags::tag_name(name))?;
        self.roll.strike(name);
        remove_if_there(&*self.folder, &name.file())?;
        self.catalog.lock().drop_volume(name);
        // The volume goes first. Without its table, it would bring removed shards back.
        self.folder.sync_dir()?;
        remove_if_there(&*self.folder, &name.table_file())
    }

    fn step_bytes(&self) -> u64 {
        let free_bytes = self.folder.space().map_or(0, |space| space.free_bytes);
        (free_bytes / FREE_SPACE_DIVISOR).clamp(MOVED_AT_ONCE_BYTES, MOST_MOVED_AT_ONCE_BYTES)
    }

    fn close_if_open(&self, name: VolumeName) {
        let mut head = self.head.lock();
        if let Some(mut open) = head.open.take_if(|open| open.name == name) {
            self.put_down(&mut open);
        }
    }

    /// Says whether it could read them all. One that it can't is marked rotten, and stays until it is mended or removed.
    fn copy(&self, name: VolumeName, records: &[Record]) -> io::Result<bool> {
        let mut batch = Vec::new();
        for &Record { header, offset } in records {
            let (mut body, home) = (vec![0; header.body_len()], Home::Volume { name, offset });
            let note_rotten = || {
                let (mut catalog, id) = (self.catalog.lock(), header.object.id);
                if catalog.get(id) == Some((header, home)) {
                    catalog.note_rotten(id);
                }
            };
            match self.body(name, offset).read_unchecked(&mut body) {
                Ok(()) => {
                    // The copy lies beyond the end of the scrub's lap, so this is its turn.
                    if header.verify(&body).is_err() {
                        note_rotten();
                    }
                    batch.push(Append { header, body: body.into(), from: Some(home) });
                }
                Err(error) if is_failed_read(&error) => note_rotten(),
                Err(error) => return Err(error),
            }
        }
        self.append(&batch).map(|_| batch.len() == records.len())
    }
}

fn steps(mut records: &[Record], bytes: u64) -> impl Iterator<Item = &[Record]> {
    std::iter::from_fn(move || {
        let count = super::count_within(records.iter().map(|record| &record.header), bytes);
        records.split_off(..count).filter(|step| !step.is_empty())
    })
}

#[cfg(test)]
mod tests {
    use cairn_core::{ObjectId, Principal};
    use cairn_world::World;

    use crate::{
        ShardStore,
        samples::{content, header},
    };

    #[test]
    fn a_copy_whose_sync_failed_does_not_displace_the_original_after_a_restart() {
        crash_in_compaction_and_restart(0);
    }

    #[test]
    fn a_copy_that_a_full_disk_cannot_sync_at_the_start_does_not_displace_the_original() {
        (1..=2).for_each(crash_in_compaction_and_restart);
    }

    #[test]
    fn a_copy_of_a_shard_that_was_replaced_meanwhile_does_not_return_after_a_crash() {
        World::run(0, async |world| {
            let (drive, process) = (world.drive(), world.start("node", Principal::Admin));
            let shard_store = ShardStore::open(&process.env(), process.mount(&drive)).await.unwrap();
            let mut old = header(1, 0, 100);
            old.code.parity = 1;
            let (new, body) = (cairn_store_client::ShardHeader { slot: 1, ..old }, old.frame(&content(100)));
            shard_store.put(old, body.clone()).await.unwrap();
            let from = shard_store.catalog.lock().get(old.object.id).map(|(_, home)| home);
            shard_store.put(new, new.frame(&content(100))).await.unwrap();
            shard_store.log.append(&[super::Append { header: old, body, from }]).unwrap();
            process.crash();
            let process = world.start("node", Principal::Admin);
            let shard_store = ShardStore::open(&process.env(), process.mount(&drive)).await.unwrap();
            assert_eq!(shard_store.find(new.object.id), Some((new, true)));
        });
    }

    fn crash_in_compaction_and_restart(syncs_without_space: usize) {
        let shard = |len: usize| {
            let mut shard = header(1, 0, len);
            shard.object.id = ObjectId(len as u64);
            shard
        };
        let (kept, doomed) = (shard(5000), shard(50_000));
        for changes in 0..8 {
            World::run(0, async |world| {
                let drive = world.drive();
                let start = async || {
                    let process = world.start("node", Principal::Admin);
                    (ShardStore::open(&process.env(), process.mount(&drive)).await.unwrap(), process)
                };
                let (shard_store, process) = start().await;
                for shard in [kept, doomed] {
                    shard_store.put(shard, shard.frame(&content(shard.object.len as usize))).await.unwrap();
                }
                let victim = process.clone();
                drive.fail_syncs(1);
                drive.after_changes(changes, move || victim.crash());
                process.run(async move { shard_store.remove(vec![doomed.object.id]).await }).await;
                process.crash();
                drive.mend();

                drive.fail_syncs_for_space(syncs_without_space);
                let (shard_store, process) = start().await;
                drive.mend();
                shard_store.remove(vec![doomed.object.id]).await.unwrap();
                process.lose_power();
                let read = start().await.0.read(vec![(kept, 0..5000)]).await;
                assert!(read == [Ok(content(5000))], "change {changes}: {:?}", read[0].as_ref().err());
            });
        }
    }
}
