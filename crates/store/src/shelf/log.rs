//! Small shards, appended to volumes many to a sync. Every call blocks.

use std::{io, sync::Arc};

use bytes::Bytes;
use cairn_core::{Context, Result};
use cairn_env::{Disk, Env, File};
use parking_lot::Mutex;

use super::{
    catalog::{Catalog, Home},
    is_damage,
    reading::Body,
    remove_if_there, unless_damaged,
    volume::{PREFIX_BYTES, Record, Table, VolumeName, record_bytes},
};
use crate::ShardHeader;

/// A volume is closed at this size. It bounds what a restart scans and what one compaction copies.
const VOLUME_BYTES: u32 = 64 << 20;
/// Or at this many records, which bounds its table.
const VOLUME_RECORDS: usize = 8192;
/// Above this, copying a body into a buffer costs more than a write of its own.
const BUFFERED_BYTES: usize = 16 << 10;
/// Compaction moves this much at a time. That is what a put may wait behind, and the room that it needs.
const MOVED_AT_ONCE_BYTES: u32 = 2 << 20;
/// After this many volumes have failed, the disk is at fault and the rest can wait.
const MAX_TIDY_FAILURES: usize = 4;

pub struct Append {
    pub header: ShardHeader,
    pub body: Bytes,
    /// Set by compaction. The copy is void if the shard has left there meanwhile.
    pub from: Option<Home>,
}

pub struct Log {
    env: Env,
    folder: Arc<dyn Disk>,
    catalog: Arc<Mutex<Catalog>>,
    /// Taken before `catalog`, and held across a sync.
    head: Mutex<Head>,
    /// Held by whoever compacts or writes tables.
    tidying: Mutex<()>,
}

#[derive(Default)]
struct Head {
    last_number: u32,
    open: Option<Open>,
}

struct Open {
    name: VolumeName,
    file: Arc<dyn File>,
    len: u32,
    records: usize,
}

impl Log {
    /// Loads the volumes into the catalog. None of them is appended to again, since its tail may be torn.
    pub fn open(env: Env, disk: &dyn Disk, catalog: Arc<Mutex<Catalog>>) -> Result<Self> {
        let log = Self {
            env,
            folder: disk.folder("volumes")?,
            catalog,
            head: Mutex::default(),
            tidying: Mutex::new(()),
        };
        let files = log.folder.list()?;
        let volumes: Vec<_> = files.iter().filter_map(|file| VolumeName::parse(file)).collect();
        for &name in &volumes {
            log.load(name).context(|| format!("volumes/{}", name.file()))?;
            log.head.lock().last_number = name.number;
        }
        let is_orphan = |file: &str| {
            file.strip_suffix(".table")
                .is_some_and(|stem| files.binary_search(&format!("{stem}.volume")).is_err())
        };
        for file in files.iter().filter(|file| file.ends_with(".new") || is_orphan(file)) {
            // A disk that takes no writes can still be read.
            let _ = log.folder.remove(file);
        }
        Ok(log)
    }

    fn load(&self, name: VolumeName) -> Result<()> {
        let (file, len) = match self.folder.open(&name.file()).and_then(|file| Ok((file.size()?, file))) {
            Ok((size, file)) => (file, u32::try_from(size).unwrap_or(u32::MAX)),
            Err(error) if is_damage(&error) => {
                tracing::warn!(%error, volume = name.file(), "can't open a volume, so its shards will be rebuilt");
                return Ok(());
            }
            Err(error) => return Err(error.into()),
        };
        let table = self.folder.read(&name.table_file()).ok().flatten();
        let table = table.map_or(Ok(None), |bytes| unless_damaged(Table::decode(&bytes)))?;
        let Table { covered, mut records } = table.filter(|table| table.covered <= len).unwrap_or_default();
        let mut unsynced = Vec::new();
        if covered < len {
            let mut tail = vec![0; (len - covered) as usize];
            read_around_damage(&*file, &mut tail, covered.into())?;
            let found = name.scan(&tail, covered)?;
            if make_durable(&*file, &found, &tail, covered).is_ok() {
                records.extend(found);
            } else {
                // Compaction's copies may be only in the page cache, and it would go on to delete their originals.
                unsynced.extend(found.into_iter().filter(|record| !self.has_sound_copy(record.header)));
            }
        }
        let mut catalog = self.catalog.lock();
        catalog.extend_volume(name, len);
        if covered < len || len == 0 {
            catalog.outdate_table(name);
        }
        for Record { header, offset } in records {
            catalog.insert(header, Home::Volume { name, offset });
        }
        for Record { header, offset } in unsynced {
            catalog.insert_unsynced(header, Home::Volume { name, offset });
        }
        Ok(())
    }

    /// Being listed isn't enough: compaction punches out what it has moved, and repair replaces what has rotted.
    fn has_sound_copy(&self, header: ShardHeader) -> bool {
        let listed = self.catalog.lock().get(header.object.id).filter(|(listed, _)| *listed == header);
        let Some((_, Home::Volume { name, offset })) = listed else { return false };
        let mut body = vec![0; header.body_len()];
        self.body(name, offset).read_unchecked(&mut body).is_ok() && header.verify(&body).is_ok()
    }

    /// Makes the shards durable with one sync, and then lists them.
    pub fn append(&self, batch: &[Append]) -> io::Result<()> {
        let mut head = self.head.lock();
        let mut open = match head.open.take() {
            Some(open) => open,
            None => self.create(&mut head.last_number)?,
        };
        let name = open.name;
        if let Err(error) = write(&open, batch).and_then(|()| open.file.sync()) {
            // After a failed sync the bytes can still be read, but will never reach the disk. They are cut off
            // so that a restart doesn't list them.
            let _ = open.file.set_size(open.len.into());
            self.catalog.lock().outdate_table(name);
            return Err(error);
        }
        let mut catalog = self.catalog.lock();
        catalog.extend_volume(
            name,
            open.len + batch.iter().map(|append| record_bytes(&append.header)).sum::<u32>(),
        );
        for &Append { header, from, .. } in batch {
            let home = Home::Volume { name, offset: open.len };
            match from {
                None => drop(catalog.insert(header, home)),
                Some(from) if catalog.get(header.object.id) == Some((header, from)) => {
                    catalog.relocate(header, home)
                }
                Some(_) => catalog.outdate_table(name),
            }
            open.len += record_bytes(&header);
        }
        open.records += batch.len();
        if open.len < VOLUME_BYTES && open.records < VOLUME_RECORDS {
            head.open = Some(open);
        } else {
            catalog.outdate_table(name);
        }
        Ok(())
    }

    /// Lets go of the open volume, so that a failed disk can be unmounted. It does nothing while a write hangs.
    pub fn close(&self) {
        if let Some(open) = self.head.try_lock().and_then(|mut head| head.open.take()) {
            self.catalog.lock().outdate_table(open.name);
        }
    }

    fn create(&self, last_number: &mut u32) -> io::Result<Open> {
        *last_number = last_number.saturating_add(1);
        let name = VolumeName { number: *last_number, mark: self.env.random() };
        let file = self.folder.open_or_create(&name.file())?;
        self.catalog.lock().extend_volume(name, 0);
        self.folder.sync_dir().inspect_err(|_| self.catalog.lock().outdate_table(name))?;
        Ok(Open { name, file, len: 0, records: 0 })
    }

    pub fn body(&self, name: VolumeName, record_offset: u32) -> Body<'_> {
        Body {
            folder: &*self.folder,
            file: name.file(),
            offset: u64::from(record_offset) + PREFIX_BYTES as u64,
        }
    }

    /// Gives garbage's space back, if there is enough of it, and brings the tables up to date.
    pub fn tidy(&self) -> io::Result<()> {
        let _tidying = self.tidying.lock();
        while let Some(name) = { self.catalog.lock().next_to_compact() } {
            self.compact(name)?;
        }
        // One volume that can't be tidied holds up no other.
        let mut failures = Vec::new();
        while failures.len() < MAX_TIDY_FAILURES
            && let Some(name) = { self.catalog.lock().take_outdated_table() }
        {
            failures.extend(self.update_table(name).err().map(|error| (name, error)));
        }
        failures.iter().for_each(|&(name, _)| self.catalog.lock().outdate_table(name));
        failures.pop().map_or(Ok(()), |(_, error)| Err(error))
    }

    fn update_table(&self, name: VolumeName) -> io::Result<()> {
        let table = self.catalog.lock().table(name);
        if table.covered == 0 || self.catalog.lock().is_unsynced(name) {
            return self.compact(name);
        }
        self.folder.replace(&name.table_file(), &table.encode())
    }

    /// Moves a volume's shards to the open one, and removes it. A crash in between leaves two copies.
    fn compact(&self, name: VolumeName) -> io::Result<()> {
        self.head.lock().open.take_if(|open| open.name == name);
        let records = self.catalog.lock().table(name).records;
        let file = self.folder.open(&name.file());
        for step in records.chunk_by(|a, b| a.offset / MOVED_AT_ONCE_BYTES == b.offset / MOVED_AT_ONCE_BYTES)
        {
            // Hands back what has been moved, so that compaction works on a full disk. Not every file system can.
            if let Ok(file) = &file {
                let _ = file.punch_hole(0, step[0].offset.into());
            }
            let copy = |&Record { header, offset }: &Record| {
                let mut body = vec![0; header.body_len()];
                // A shard that can't be read stays listed, and fails its checksums until it is mended.
                match self.body(name, offset).read_unchecked(&mut body) {
                    Err(error) if !is_damage(&error) => Err(error),
                    _ => Ok(Append { header, body: body.into(), from: Some(Home::Volume { name, offset }) }),
                }
            };
            self.append(&step.iter().map(copy).collect::<io::Result<Vec<_>>>()?)?;
        }
        remove_if_there(&*self.folder, &name.file())?;
        self.catalog.lock().drop_volume(name);
        // The volume goes first. Without its table, it would bring removed shards back.
        self.folder.sync_dir()?;
        remove_if_there(&*self.folder, &name.table_file())
    }
}

fn write(open: &Open, batch: &[Append]) -> io::Result<()> {
    let (mut buffer, mut offset) = (Vec::new(), u64::from(open.len));
    let mut write = |bytes: &[u8]| {
        offset += bytes.len() as u64;
        open.file.write_at(bytes, offset - bytes.len() as u64)
    };
    for Append { header, body, .. } in batch {
        buffer.extend(open.name.record_prefix(header));
        if body.len() <= BUFFERED_BYTES {
            buffer.extend_from_slice(body);
        } else {
            write(&std::mem::take(&mut buffer))?;
            write(body)?;
        }
    }
    if buffer.is_empty() { Ok(()) } else { write(&buffer) }
}

/// Only durable shards may be listed, and the last process may have died before its sync, or just after one that
/// failed. That leaves pages readable but clean, so a sync alone would pass them over. `tail` begins at `start`.
/// A full disk that copies on write refuses even this, perhaps only at the sync.
fn make_durable(file: &dyn File, records: &[Record], tail: &[u8], start: u32) -> io::Result<()> {
    let rewrite = |&Record { header, offset }: &Record| {
        file.write_at(&tail[(offset - start) as usize..][..record_bytes(&header) as usize], offset.into())
    };
    records.iter().try_for_each(rewrite)?;
    file.sync()
}

/// Leaves zeros for the stretches that the medium has lost, so that one bad sector doesn't stop the node.
fn read_around_damage(file: &dyn File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    const STRETCH_BYTES: usize = 256 << 10;
    for (stretch, offset) in buffer.chunks_mut(STRETCH_BYTES).zip((offset..).step_by(STRETCH_BYTES)) {
        file.read_at(stretch, offset).or_else(|error| if is_damage(&error) { Ok(()) } else { Err(error) })?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use cairn_core::{ObjectId, Principal};
    use cairn_world::World;

    use crate::{
        Shelf,
        shard::tests::{content, header},
    };

    #[test]
    fn a_copy_whose_sync_failed_does_not_displace_the_original_after_a_restart() {
        crash_in_compaction_and_restart(0);
    }

    #[test]
    fn a_copy_that_a_full_disk_cannot_sync_at_the_start_does_not_displace_the_original() {
        (1..=2).for_each(crash_in_compaction_and_restart);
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
                    (Shelf::open(&process.env(), process.mount(&drive)).await.unwrap(), process)
                };
                let (shelf, process) = start().await;
                for shard in [kept, doomed] {
                    shelf.put(shard, shard.frame(&content(shard.object.len as usize))).await.unwrap();
                }
                let victim = process.clone();
                drive.fail_syncs(1);
                drive.after_changes(changes, move || victim.crash());
                process.run(async move { shelf.remove(vec![doomed.object.id]).await }).await;
                process.crash();
                drive.mend();

                drive.fail_syncs_for_space(syncs_without_space);
                let (shelf, process) = start().await;
                drive.mend();
                shelf.remove(vec![doomed.object.id]).await.unwrap();
                process.lose_power();
                let read = start().await.0.read(vec![(kept, 0..5000)]).await;
                assert!(read == [Ok(content(5000))], "change {changes}: {:?}", read[0].as_ref().err());
            });
        }
    }
}
