//! Small holes are saved as zeros inside chunks, and must come back as holes.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
};

use anyhow::Result;
use cairn_lab::{fleet::noise, harness::ClusterSpec};

use crate::text;

#[test]
fn a_table_with_compressed_pages_comes_back_sparse_and_written_zeros_come_back_allocated() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, source, target) = (cluster.host("host")?, cluster.path("source"), cluster.path("target"));
    fs::create_dir(&source)?;
    let table = File::create(source.join("table"))?;
    (0..512).try_for_each(|page| table.write_all_at(&noise(page, 4096), page << 14))?;
    fs::write(source.join("zeros"), vec![0; 8 << 20])?;
    assert!(host.backup(&source)?["chunks_new"].as_u64() < Some(256));

    host.run(&["restore", "latest", text(&target)])?.ok()?;
    let restored = target.join(source.strip_prefix("/")?);
    assert!(fs::read(restored.join("table"))? == fs::read(source.join("table"))?);
    let allocated = |name| restored.join(name).metadata().map(|found| found.blocks() * 512);
    assert!(allocated("table")? < 3 << 20 && allocated("zeros")? >= 8 << 20);
    Ok(())
}
