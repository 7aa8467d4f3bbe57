//! The example of `docs/panels.md`, run as written.

use super::*;

#[test]
fn the_guide_for_panels_works() -> Result<()> {
    let Some(site) = Site::start(&[])? else { return Ok(()) };
    site.server.send(ROOT, "DELETE", "/v1/accounts/ann", Value::Null)?;
    site.back_up()?;
    site.shell(ANN, "echo defaced >home/ann/www/index.html")?;
    let guide = crate::manual::Page::read("docs/panels.md")
        .replace("1001", &ANN.to_string())
        .replace("/run/cairn-serve", text(site.folder.path()))
        .replace("/home/acme", &site.home("ann"))
        .replace("wait_for \"$task\"", "wait_for \"$task\"; grep welcome home/ann/www/index.html");
    let script = guide.script();
    site.shell(0, &format!("set -uxo pipefail\n{script}\ntar -tf www.tar | grep cat.jpg"))?;
    assert_eq!(fs::read_to_string(site.home("ann/www/index.html"))?, "defaced\n");
    Ok(())
}
