//! Lists a running server's files, and reads them as tar archives. They change meanwhile, which the WAL makes up for.

use std::{
    collections::BTreeSet,
    fs::{self, File, Metadata},
    io::{self, Cursor, ErrorKind::NotFound, Read},
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
};

use cairn_core::Result;
use cairn_source::trust::{FileSystem, SettleTime};

/// A restored server needs these folders, and nothing that is in them.
pub const EMPTIED: [&str; 9] = [
    "pg_wal",
    "pg_tblspc",
    "pg_replslot",
    "pg_dynshmem",
    "pg_notify",
    "pg_serial",
    "pg_snapshots",
    "pg_stat_tmp",
    "pg_subtrans",
];
pub const LEFT_OUT: [&str; 10] = [
    "postmaster.pid",
    "postmaster.opts",
    "backup_label",
    "tablespace_map",
    "backup_manifest",
    "standby.signal",
    "recovery.signal",
    "pg_control",
    "pg_internal.init",
    "pgsql_tmp",
];
const BLOCK_BYTES: u64 = 512;

/// A file or a folder.
pub struct Listed {
    /// From the data folder.
    pub path: PathBuf,
    /// In its archive.
    name: PathBuf,
    pub found: Metadata,
}

/// What goes while it is listed is left out, since the WAL removes it too.
fn list(data: &Path, folder: &Path) -> io::Result<Vec<(PathBuf, Metadata)>> {
    let mut all = Vec::new();
    let entries = match fs::read_dir(data.join(folder)) {
        Err(cause) if cause.kind() == NotFound => return Ok(all),
        entries => entries?,
    };
    for entry in entries {
        let entry = entry?;
        match entry
            .metadata()
            .and_then(|found| if found.is_symlink() { fs::metadata(entry.path()) } else { Ok(found) })
        {
            Err(cause) if cause.kind() == NotFound => {}
            _ if LEFT_OUT.iter().any(|name| entry.file_name() == *name) => {}
            found => all.push((folder.join(entry.file_name()), found?)),
        }
    }
    all.sort_by(|one, other| one.0.cmp(&other.0));
    Ok(all)
}

/// The folders that hold databases' folders: `base`, and one in each tablespace.
pub fn homes(data: &Path, in_tablespace: &str) -> io::Result<Vec<PathBuf>> {
    let others = list(data, "pg_tblspc".as_ref())?.into_iter().map(|(path, _)| path.join(in_tablespace));
    Ok(["base".into()].into_iter().chain(others).collect())
}

/// A database's files. Their names in the archive lack its id, so that equal databases are stored once.
pub fn of_database(data: &Path, homes: &[PathBuf], id: &str) -> io::Result<Vec<Listed>> {
    let mut all = Vec::new();
    for home in homes {
        for (path, found) in list(data, &home.join(id))?.into_iter().filter(|(_, found)| found.is_file()) {
            all.push(Listed { name: home.join(path.file_name().unwrap_or_default()), path, found });
        }
    }
    Ok(all)
}

/// Where a file of a database's archive belongs.
pub fn place_in_database(name: &Path, id: &str) -> Option<PathBuf> {
    Some(name.parent()?.join(id).join(name.file_name()?))
}

/// All but the folders of these databases. One that is still being made has no name yet, and so is here.
pub fn of_server(data: &Path, homes: &[PathBuf], ids: &BTreeSet<&str>) -> io::Result<Vec<Listed>> {
    let (mut all, mut ahead) =
        (Vec::new(), Vec::from_iter(homes[1..].iter().cloned().chain([PathBuf::new()])));
    while let Some(folder) = ahead.pop() {
        for (path, found) in
            list(data, &folder)?.into_iter().filter(|(_, found)| found.is_file() || found.is_dir())
        {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let is_database = homes.contains(&folder) && ids.contains(&*name);
            if found.is_dir()
                && !is_database
                && !EMPTIED.iter().chain(&["log"]).any(|it| path == Path::new(it))
            {
                ahead.push(path.clone());
            }
            all.push(Listed { name: path.clone(), path, found });
        }
    }
    Ok(all)
}

/// Takes out the files of temporary and unlogged tables, which recovery empties. Returns how many unlogged tables have rows.
pub fn remove_unlogged(files: &mut Vec<Listed>) -> usize {
    let stem = |file: &Listed| {
        Some(file.path.with_file_name(file.path.file_name()?.to_str()?.split(['_', '.']).next()?))
    };
    let is_init = |file: &Listed| file.path.as_os_str().as_encoded_bytes().ends_with(b"_init");
    let unlogged = BTreeSet::from_iter(files.iter().filter(|file| is_init(file)).filter_map(stem));
    // An index's first state has pages, and a table's has none.
    let tables = BTreeSet::from_iter(
        files.iter().filter(|file| is_init(file) && file.found.size() == 0).filter_map(stem),
    );
    let with_rows = files.iter().filter(|file| tables.contains(&file.path) && file.found.size() > 0).count();
    let is_temporary =
        |file: &Listed| file.path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"t"));
    files.retain(|file| {
        !is_temporary(file)
            && (unlogged.is_empty() || is_init(file) || !stem(file).is_some_and(|it| unlogged.contains(&it)))
    });
    with_rows
}

/// A hash that any later write to these files would change (rule 28). It also changes each day and with each boot, so that
/// nothing stays unread for long.
pub fn stamp(data: &Path, homes: &[PathBuf], files: &[Listed]) -> Result<Option<String>> {
    let is_local = |home: &PathBuf| {
        File::open(data.join(home))
            .is_ok_and(|it| matches!(FileSystem::of(it.as_fd()), FileSystem::Local(_) | FileSystem::Zfs))
    };
    let now = crate::now().0;
    let settled = now as i64 - SettleTime::from_environment()?.0.as_millis() as i64 - 20;
    let has_rested =
        |file: &Listed| file.found.ctime() * 1000 + file.found.ctime_nsec() / 1_000_000 < settled;
    if !homes.iter().all(is_local) || !files.iter().all(has_rested) {
        return Ok(None);
    }
    let mut hasher = blake3::Hasher::new();
    hasher.update(&fs::read("/proc/sys/kernel/random/boot_id")?).update(&(now / 86_400_000).to_le_bytes());
    for Listed { path, found, .. } in files {
        hasher.update(path.as_os_str().as_encoded_bytes());
        for number in
            [found.dev(), found.ino(), found.size(), found.ctime() as u64, found.ctime_nsec() as u64]
        {
            hasher.update(&number.to_le_bytes());
        }
    }
    Ok(Some(hasher.finalize().to_hex()[..32].into()))
}

pub type Bytes = Box<dyn Read + Send>;
/// A name, and unless it is a folder's, a size and at most so many bytes.
pub type Member = (PathBuf, Option<(u64, Bytes)>);

/// Each file is opened when its turn comes.
pub fn members(data: &Path, files: Vec<Listed>) -> impl Iterator<Item = io::Result<Member>> + use<> {
    let data = data.to_owned();
    files.into_iter().filter_map(move |Listed { path, name, found }| {
        let open = || {
            File::open(data.join(&path))
                .and_then(|file| Ok((file.metadata()?.size(), Box::new(file) as Bytes)))
        };
        match found.is_file().then(open).transpose() {
            Err(cause) if cause.kind() == NotFound => None,
            opened => Some(opened.map(|content| (name, content))),
        }
    })
}

/// A tar archive. It has no dates or owners, so its bytes change only where the files do. A file that shrinks is filled with zeros.
pub struct Archive<M> {
    members: Option<M>,
    current: Bytes,
}

impl<M: Iterator<Item = io::Result<Member>>> Archive<M> {
    pub fn of(members: M) -> Self {
        Self { members: Some(members), current: Box::new(io::empty()) }
    }
}

impl<M: Iterator<Item = io::Result<Member>>> Read for Archive<M> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            match (self.current.read(&mut buffer[filled..])?, &mut self.members) {
                (0, None) => break,
                (0, Some(members)) => {
                    self.current = match members.next().transpose()? {
                        Some(member) => framed(member)?,
                        None => self.members.take().map_or_else(
                            || unreachable!(),
                            |_| Box::new(io::repeat(0).take(2 * BLOCK_BYTES)),
                        ),
                    }
                }
                (read, _) => filled += read,
            }
        }
        Ok(filled)
    }
}

fn framed((name, content): Member) -> io::Result<Bytes> {
    let mut header = tar::Header::new_ustar();
    header.set_path(name)?;
    header.set_entry_type(if content.is_some() {
        tar::EntryType::Regular
    } else {
        tar::EntryType::Directory
    });
    header.set_mode(if content.is_some() { 0o600 } else { 0o700 });
    let (size, bytes) = content.unwrap_or((0, Box::new(io::empty())));
    header.set_size(size);
    header.set_cksum();
    let padded = bytes.take(size).chain(io::repeat(0)).take(size.next_multiple_of(BLOCK_BYTES));
    Ok(Box::new(Cursor::new(*header.as_bytes()).chain(padded)))
}
