//! The package's conversion of a `backup.conf`.

use anyhow::Result;

use super::Host;
use crate::text;

fn convert(host: &Host, settings: &str) -> Result<String> {
    std::fs::write(host.path("backup.conf"), settings.replace("$W", text(host.work.path())))?;
    host.cairn(&["convert-backup-conf", text(host.work.path())])
}

#[test]
fn the_job_saves_the_same_files_in_the_same_series() -> Result<()> {
    let host = Host::new()?;
    host.sh("mkdir 'a b'; echo x >'a b/kept'; echo x >'a b/junk'; echo packaged >jobs.toml")?;
    let typed =
        ["backup", "--json", "-x", "-e", "junk", "--tag", "b,c", text(&host.path("a b"))].map(String::from);
    let before: serde_json::Value =
        serde_json::from_str(&host.cairn(&typed.each_ref().map(|word| &**word))?)?;
    convert(
        &host,
        "# Mine\nPATHS=\"'$W/a b'\"\nOPTIONS=-xe junk --tag b,c --log-level warn\nhttps_proxy=x\n",
    )?;
    let after = &host.run(&[], 0)?[0]["backup"];
    assert_eq!([&after["job"], &after["files"]], [&before["job"], &1.into()]);
    let left = host.sh("cat jobs.toml.unused environment; ls backup.conf*")?;
    assert_eq!(left, "packaged\nCAIRN_LOG=\"warn\"\nhttps_proxy=\"x\"\nbackup.conf\nbackup.conf.converted");
    // Each later installation runs it again.
    host.cairn(&["convert-backup-conf", text(host.work.path())])?;
    Ok(())
}

#[test]
fn a_command_becomes_a_dump_and_a_mistake_leaves_no_job() -> Result<()> {
    let host = Host::new()?;
    convert(&host, "OPTIONS='--job db --stdin-from-command'\nPATHS=\"echo \\\"it's \\$x\\\"\"")?;
    assert_eq!(host.run(&[], 0)?[0]["job"], "db");
    assert_eq!(host.cairn(&["dump", "latest", "/stdin"])?, "it's $x\n");
    host.sh("rm backup.conf.converted")?;
    assert!(convert(&host, "OPTIONS=--nonsense\nPATHS=/").unwrap_err().to_string().contains("--nonsense"));
    host.run(&[], 2).map(drop)
}

#[test]
fn nothing_that_someone_has_written_is_lost() -> Result<()> {
    let host = Host::new()?;
    host.sh("echo packaged >jobs.toml; printf A=1 >environment")?;
    convert(&host, "PATHS=/srv\nB=2")?;
    host.sh("echo edited >jobs.toml")?;
    assert!(convert(&host, "PATHS=/srv").unwrap_err().to_string().contains("converted before"));
    assert_eq!(host.sh("cat jobs.toml environment")?, "edited\nA=1\nB=\"2\"");
    host.sh("rm backup.conf.converted")?;
    convert(&host, "PATHS=/srv")?;
    assert_eq!(host.sh("cat jobs.toml.unused jobs.toml.unused.2")?, "packaged\nedited");
    Ok(())
}
