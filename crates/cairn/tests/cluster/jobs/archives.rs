//! A backup names the compressed archives that cost it most.

use anyhow::Result;
use serde_json::json;

use super::Host;

#[test]
fn only_new_versions_of_archives_are_named_and_the_largest_first() -> Result<()> {
    let host = Host::new()?;
    host.write_jobs("[[job]]\nname = 'home'\npaths = ['$W/home']\n")?;
    host.sh("mkdir home; head -c 4M /dev/urandom >home/daily.tar.gz")?;
    assert_eq!(host.run(&[], 0)?[0]["backup"]["costly_archives"], json!([]));
    host.sh("cd home; mv daily.tar.gz weekly.tar.gz
        for new in 4M:daily.tar.gz 5M:site.ZIP 4M:film.mp4; do head -c ${new%:*} /dev/urandom >${new#*:}; done")?;
    let archive = |name, mebibytes: u64| json!({ "path": host.path(name), "bytes": mebibytes << 20 });
    let named = json!([archive("home/site.ZIP", 5), archive("home/daily.tar.gz", 4)]);
    assert_eq!(host.run(&[], 0)?[0]["backup"]["costly_archives"], named);
    host.sh("head -c 200K /dev/urandom >>home/site.ZIP")?;
    assert_eq!(host.run(&[], 0)?[0]["backup"]["costly_archives"], json!([]), "it has only grown");
    Ok(())
}
