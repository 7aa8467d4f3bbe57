//! Restores into folders that have quotas.

use anyhow::Result;

use crate::host_with_group;

#[test]
fn one_sites_quota_costs_the_others_no_file() -> Result<()> {
    let Some(host) = host_with_group()? else { return Ok(()) };
    host.sh("mkfs.xfs -q /dev/vdc; mount --mkdir -o pquota /dev/vdc /sites; mkdir /sites/a /sites/b
        xfs_quota -x -c 'project -s -p /sites/a 7' -c 'limit -p bhard=5m 7' /sites
        fill() { head -c 4M /dev/urandom >/sites/a/table; for n in {1..50}; do echo $1 >/sites/b/$n; done; }
        fill good; cairn backup /sites; fill spoilt; cp /sites/a/table /run/table")?;
    let said = host.sh("cairn restore latest / --path /sites 2>&1 || echo exit $?")?;
    assert!(
        said.contains("/sites/a/table") && said.contains("a quota") && said.ends_with("exit 1"),
        "{said}"
    );
    assert_eq!(host.sh("cmp /run/table /sites/a/table; ls -A /sites/a; sort -u /sites/b/*")?, "table\ngood");
    Ok(())
}
