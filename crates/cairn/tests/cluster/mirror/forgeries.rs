//! A mirror that has wrong bytes under a chunk's id, which the cluster no longer has.

use anyhow::Result;
use cairn_format::chunk::Chunk;
use cairn_lab::{
    fleet::{noise, write},
    harness::ClusterSpec,
    manifest::Manifest,
};

use super::{figure, in_folder, push, restored};
use crate::reading::rogue::Rogue;

#[test]
fn the_true_chunk_is_sent_though_it_was_uploaded_and_repacked_between_two_pushes() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let (files, content, mut rogue) =
        (cluster.path("files"), noise(1, 10_000), Rogue::new(&cluster.host("rogue")?)?);
    let honest = Chunk::data(&rogue.keys, content.clone().into());
    rogue.chunks.push(Chunk { content: noise(2, 10_000).into(), ..honest });
    let root = rogue.folder([]);
    rogue.commit(root)?;
    write(&files.join("popular"), &content)?;
    host.start_backup(&files, &["--no-verify-reuse"])?.wait()?.snapshot()?;
    push(admin, &url, &[])?;
    // The forgery leaves the cluster, and nobody has noticed it.
    for snapshot in admin.json(&["snapshots"])?.as_array().unwrap() {
        admin.json(&["forget", snapshot["id"].as_str().unwrap()])?;
    }
    admin.json(&["gc", "--purge"])?;

    write(&files.join("passing"), &noise(3, 100_000))?;
    let first = host.snapshot(&files)?;
    std::fs::remove_file(files.join("passing"))?;
    let snapshot = host.snapshot(&files)?;
    admin.json(&["forget", &first])?;
    assert!(figure(&admin.json(&["gc", "--purge"])?, "bytes_copied") >= 10_000);
    push(admin, &url, &[])?;
    Manifest::of(&files)?.expect_same(&restored(&host, &url, &snapshot, &files)?)
}
