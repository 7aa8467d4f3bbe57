//! Making the [`Excerpts`] of a folder.

use cairn_client::{ChunkReader, Cluster};
use cairn_core::{Context, Result, SnapshotId};
use cairn_format::{
    excerpt::Excerpts,
    keys::{HostKeys, Keyring},
    series::Contents,
    snapshot::{Details, Private, Public, SnapshotRecord},
    tree::{DirectoryBuilder, Entry, Kind},
};
use cairn_ledger::{Snapshot, queries::GetPosition};
use futures::{StreamExt, TryStreamExt, stream};

use super::{SnapshotPath, Tree};

const SNAPSHOTS_AT_ONCE: usize = 16;

/// Of each of the host's snapshots that has the folder, which mustn't be `/`.
pub async fn excerpts(
    cluster: &Cluster,
    host: &str,
    keys: &Keyring,
    folder: &SnapshotPath,
) -> Result<Excerpts> {
    let listed = cluster.ledger.snapshots(Some(host.into()), SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    let reader = ChunkReader::for_a_command(cluster, cluster.ledger.ask(GetPosition).await?);
    let find = &async |snapshot: &Snapshot| -> Result<_> {
        let keys = keys.for_record(&snapshot.record);
        let root = snapshot.record.open(&keys)?.root;
        let tree = Tree { env: cluster.env.clone(), reader: reader.clone(), keys, root };
        if tree.kind_at(folder).await?.is_none() { Ok(Vec::new()) } else { tree.resolve(folder).await }
    };
    let mut ways = Vec::new();
    for (snapshot, _) in &listed {
        ways.push(async move { find(snapshot).await.context(|| format!("snapshot {}", snapshot.id)) });
    }
    let ways: Vec<_> = stream::iter(ways).buffered(SNAPSHOTS_AT_ONCE).try_collect().await?;
    let mut excerpts = Excerpts::default();
    for ((snapshot, _), way) in listed.iter().zip(ways).filter(|(_, way)| !way.is_empty()) {
        add(&mut excerpts, snapshot, keys.for_record(&snapshot.record), folder, way)?;
    }
    Ok(excerpts)
}

/// `way` has the entry of each of the folder's components.
fn add(
    excerpts: &mut Excerpts,
    snapshot: &Snapshot,
    keys: HostKeys,
    folder: &SnapshotPath,
    way: Vec<Entry>,
) -> Result<()> {
    let (open, mut trees, mut root) = (HostKeys::for_excerpts(keys.fleet), Vec::new(), None);
    for mut entry in way.into_iter().rev() {
        entry.kind = root.map_or(entry.kind, Kind::Directory);
        let mut above = DirectoryBuilder::default();
        above.push(&open, entry, &mut trees);
        root = Some(above.finish(&open, &mut trees));
    }
    let Some(root) = root else { return Ok(()) };
    for tree in trees {
        let mut stored = Vec::new();
        tree.seal_into(&mut stored)?;
        excerpts.trees.insert(tree.id(), stored.into());
    }

    // The rest of the record names other folders, so only what a restore of this one needs is carried over.
    let (details, private) = snapshot.record.open_all(&keys)?;
    let Private { job, is_stream, mut emptied, contents, .. } = private.unwrap_or_default();
    let Contents { mut flaws, mut losses, has_unnamed_bad_copies, .. } = contents;
    let unnamed_flaws = details.flawed_files.saturating_sub(flaws.len() as u64);
    let is_inside = |path: &[u8]| SnapshotPath::parse(path).is_ok_and(|path| folder.contains(&path));
    let is_above = |path: &[u8]| SnapshotPath::parse(path).is_ok_and(|path| path.contains(folder));
    flaws.retain(|flaw| is_inside(&flaw.path) || is_above(&flaw.path));
    losses.retain(|loss| is_inside(&loss.path) || is_above(&loss.path));
    emptied.retain(|path| is_inside(path) || is_above(path));
    let paths = match details.paths.iter().any(|path| is_above(path)) {
        true => vec![[b"/", folder.relative()].concat()],
        false => details.paths.into_iter().filter(|path| is_inside(path)).collect(),
    };
    let flawed_files = unnamed_flaws + flaws.len() as u64;
    let public = Public {
        is_flawed: flawed_files > 0,
        emptied_paths: losses.len() as u32,
        comparison: Some(Default::default()),
        // The earlier encoding has no place for that field.
        is_numbered: has_unnamed_bad_copies,
        ..Public::default()
    };
    let details = Details { root, paths, tags: Vec::new(), flawed_files, ..details };
    let contents = Contents { flaws, losses, parts: Vec::new(), has_unnamed_bad_copies };
    let private = Private { job, is_stream, emptied, contents, ..Private::default() };
    let record = SnapshotRecord { root: root.id, ..snapshot.record.clone() };
    excerpts.records.insert(snapshot.id, record.with_additions(&open, &details, &public, &private));
    Ok(())
}
