//! No snapshot has the cluster's credentials, so neither a customer's restore nor an undo may take one away.

use super::*;

#[test]
fn a_restore_and_its_undo_leave_a_credential_of_the_cluster() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    let admins = site.cluster.admin().config.clone();
    let plant =
        |name: &str| site.shell(0, &format!("install -o {ANN} -m 600 {} home/ann/www/{name}", text(&admins)));
    site.shell(ANN, "cd home/ann/www; echo saved | tee changed gone")?;
    site.back_up()?;
    site.shell(ANN, "cd home/ann/www; echo later >changed; rm gone")?;
    ["index.html", "new"].into_iter().try_for_each(|name| plant(name).map(drop))?;
    let task = site.restore("1", "replace", "ann")?;
    assert_eq!(site.shell(ANN, "cd home/ann/www; cat changed gone")?, "saved\nsaved\n", "{task}");
    ["changed", "gone"].into_iter().try_for_each(|name| plant(name).map(drop))?;
    site.undo(&task)?;
    for name in ["index.html", "new", "changed", "gone"] {
        assert_eq!(fs::read(site.home(&format!("ann/www/{name}")))?, fs::read(&admins)?, "{name}");
    }
    Ok(())
}
