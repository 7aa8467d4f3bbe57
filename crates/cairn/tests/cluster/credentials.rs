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
