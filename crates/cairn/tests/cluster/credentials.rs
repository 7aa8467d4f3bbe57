//! No snapshot has a credential of the cluster, and no restore takes one away.

use std::fs;

use anyhow::Result;
use cairn_lab::{fleet::write, harness::ClusterSpec};

use crate::text;

#[test]
fn credentials_are_left_out_under_any_name_with_one_warning() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, home) = (cluster.host("desk")?, cluster.path("home"));
    let (admins, own) = (fs::read_to_string(&cluster.admin().config)?, fs::read_to_string(&host.config)?);
    write(&home.join("first"), admins.as_bytes())?;
    write(&home.join("second"), own.replace("nodes = [", "nodes = [\"added:7440\", ").as_bytes())?;
    write(&home.join("script"), format!("cat <<END\n{admins}END\n").as_bytes())?;
    let warnings = [(); 2].map(|()| Ok(host.run(&["backup", text(&home)])?.ok()?.stderr));
    let counts = warnings.map(|said: Result<String>| said.map(|it| it.matches("holds keys").count()));
    assert_eq!(Result::<Vec<_>>::from_iter(counts)?, [2, 0]);
    let listing = host.run(&["ls", "latest", text(&home)])?.ok()?.stdout;
    assert!(
        listing.contains("script") && !listing.contains("first") && !listing.contains("second"),
        "{listing}"
    );
    Ok(())
}

#[test]
fn a_restore_neither_deletes_nor_replaces_a_credential_that_came_later() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, home) = (cluster.host("desk")?, cluster.path("home"));
    write(&home.join("was-notes"), b"notes")?;
    write(&home.join("was-folder/file"), b"text")?;
    let (snapshot, admins) = (host.snapshot(&home)?, fs::read(&cluster.admin().config)?);
    let kept = ["was-notes", "new", "folder/new"].map(|name| home.join(name));
    kept.iter().try_for_each(|file| write(file, &admins))?;
    write(&home.join("folder/other"), &[b'x'; 2000])?;
    host.run(&["restore", &snapshot, "/", "--path", text(&home), "--delete", "--overwrite", "always"])?
        .ok()?;
    kept.iter().for_each(|file| assert_eq!(fs::read(file).ok().as_ref(), Some(&admins), "{file:?}"));
    assert!(!home.join("folder/other").exists());
    fs::remove_dir_all(home.join("was-folder"))?;
    write(&home.join("was-folder"), &admins)?;
    let refused = host.run(&["restore", &snapshot, "/", "--path", text(&home), "--delete"])?;
    assert!(refused.code != Some(0) && fs::read(home.join("was-folder"))? == admins, "{refused:?}");
    Ok(())
}
