//! A customer's restore of a snapshot that the store has partly lost.

use super::*;
use crate::reading::checking::rot;

#[test]
fn a_folder_whose_listing_is_lost_is_named_and_the_rest_is_restored() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.shell(
        ANN,
        "cd home/ann/www/photos; head -c 9000 /dev/urandom | od -An -tx8 -w24 | tr -d ' ' | xargs touch",
    )?;
    site.web.snapshot(site.home("ann/www/photos").as_ref())?;
    // That listing is nearly all that the node has so far.
    let node = site.cluster.node_dir(0);
    let mut volumes = Vec::new();
    for path in site.shell(0, &format!("find {} -name '*.volume'", text(node)))?.lines() {
        let mut bytes = fs::read(path)?;
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0));
        volumes.push(bytes);
    }
    let volume = volumes.into_iter().max_by_key(Vec::len).context("no volume")?;
    let snapshot = site.back_up()?;
    ensure!(rot(node, &volume[volume.len() / 2..][..16])? > 0, "the listing isn't on the node");
    site.shell(ANN, "rm -r home/ann/www")?;
    let task = site.restore("1", "missing", "ann/www")?;
    assert!(
        task["state"] == "incomplete" && task["problems"].to_string().contains("photos: left out"),
        "{task}"
    );
    assert_eq!(site.shell(ANN, "ls home/ann/www")?, "index.html\n");
    let route = format!("/snapshots/{snapshot}/files?path={}", site.home("ann/www/photos"));
    let page = site.server.page("ann", &route)?;
    assert!(page.contains("no files to show") && !page.contains("was empty"), "{page}");
    Ok(())
}
