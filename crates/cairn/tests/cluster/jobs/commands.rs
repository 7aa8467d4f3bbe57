//! A job's commands run as they were written, and no failure of theirs ends in exit 0.

use anyhow::Result;

use super::{Host, results};

fn job(name: &str, rest: &str) -> String {
    format!("[[job]]\nname = '{name}'\nafter = 'echo $CAIRN_JOB $CAIRN_RESULT >>$W/log'\n{rest}\n")
}

#[test]
fn a_line_that_could_hide_a_failure_is_named_and_flaws_the_snapshot_unless_the_job_opts_out() -> Result<()> {
    let host = Host::new()?;
    host.sh("mkdir dumps")?;
    let rest = "paths = ['$W/dumps']\nbefore = '''\ncd $W/dumps\nfor db in a b; do [ $db = b ] && touch $db; done\n'''";
    host.write_jobs(&job("a", rest))?;
    let check = host.command(&["--check"]).output()?;
    assert!(
        check.status.code() == Some(3) && String::from_utf8(check.stderr)?.contains("line 2 of `before`")
    );
    let outcomes = host.run(&[], 3)?;
    assert!(outcomes[0]["backup"]["flaws"][0].to_string().contains("line 2 of `before`"), "{outcomes}");
    assert_eq!(host.saved("dumps/b")?, "");
    assert!(host.cairn(&["job", "show", "a"])?.contains("line 2 of `before`"));
    host.write_jobs(&job("a", &format!("{rest}\nplain_bash = true")))?;
    host.run(&["--check"], 0)?;
    host.run(&[], 0)?;
    assert_eq!(host.sh("cat log")?, "a incomplete\na saved");
    Ok(())
}

#[test]
fn a_list_of_commands_runs_in_order_until_one_fails() -> Result<()> {
    let host = Host::new()?;
    let jobs = [
        job(
            "sound",
            "save_as = '/a/{}'\nfor_each_from = ['printf x', 'echo y']\ndump = ['echo $1', 'true', 'echo end']",
        ),
        job("broken", "save_as = '/b'\ndump = 'echo x'\nbefore = ['false && true', 'touch $W/went-on']"),
        job("marked", "save_as = '/c'\ndump = 'echo $(false) rows'"),
    ];
    host.write_jobs(&jobs.concat())?;
    let outcomes = host.run(&[], 1)?;
    assert_eq!(results(&outcomes), ["saved", "failed", "failed"]);
    assert!(outcomes[1]["reason"].to_string().contains("`before` #1") && !host.path("went-on").exists());
    assert_eq!(host.cairn(&["dump", "latest", "/a/y"])?, "y\nend\n");
    Ok(())
}

#[test]
fn an_empty_dump_is_no_success_and_after_hears_of_it() -> Result<()> {
    let host = Host::new()?;
    let jobs = [
        job("one", "save_as = '/a'\ndump = 'echo rows >$W/file'"),
        job(
            "many",
            "save_as = '/b/{}'\nfor_each = ['full', 'empty']\ndump = 'if [ $1 = full ]; then echo rows; fi'",
        ),
        job("allowed", "save_as = '/c'\ndump = 'true'\noptions = ['--allow-empty-dump']"),
    ];
    host.write_jobs(&jobs.concat())?;
    assert_eq!(results(&host.run(&[], 1)?), ["failed", "incomplete", "saved"]);
    assert_eq!(host.sh("cat log")?, "one failed\nmany incomplete\nallowed saved");
    let refusal = host.cairn(&["backup", "--job=typed", "--stdin-from-command", "--", "true"]).unwrap_err();
    assert!(refusal.to_string().contains("printed nothing"), "{refusal}");
    Ok(())
}

#[test]
fn a_syntax_error_fails_the_check_and_keeps_only_its_job_from_starting() -> Result<()> {
    let host = Host::new()?;
    let broken =
        "[[job]]\nname = 'broken'\npaths = ['$W']\nbefore = 'touch $W/stopped'\nafter = 'if true; then :'\n";
    host.write_jobs(&(broken.to_owned() + &job("sound", "save_as = '/a'\ndump = 'echo x'")))?;
    host.run(&["--check"], 2)?;
    assert_eq!(results(&host.run(&[], 1)?), ["failed", "saved"]);
    assert!(
        !host.path("stopped").exists() && host.cairn(&["job", "show", "broken"])?.contains("syntax error")
    );
    Ok(())
}

#[test]
fn a_failed_job_prints_its_whole_reason() -> Result<()> {
    let host = Host::new()?;
    host.write_jobs(&job("a", "save_as = '/a'\ndump = 'echo no room >&2; false'"))?;
    let said = String::from_utf8(host.command(&[]).output()?.stderr)?;
    assert!(said.split_once("error: a: ").is_some_and(|(_, reason)| reason.contains("no room")), "{said}");
    Ok(())
}

#[test]
fn the_manuals_recipes_pass_the_check() -> Result<()> {
    let host = Host::new()?;
    let pages =
        ["docs/jobs.md", "docs/run.md", "docs/volumes.md", "docs/guests.md"].map(crate::manual::Page::read);
    let recipes = Vec::from_iter(pages.iter().flat_map(|page| page.blocks("toml")));
    assert!(recipes.len() >= 3);
    recipes
        .iter()
        .try_for_each(|recipe| host.write_jobs(recipe).and_then(|()| host.run(&["--check"], 0)).map(drop))
}

#[test]
fn a_dump_that_hangs_or_prints_nothing_fails_alone_even_where_losses_are_accepted() -> Result<()> {
    let host = Host::new()?;
    host.write_jobs(
        "[[job]]\nname = 'db'\nfor_each = ['empty', 'hung', 'whole']\nsave_as = '/db/{}'\noptions = ['--allow-empty']
        dump_timeout = '10s'\ndump = 'case $1 in hung) echo start; sleep 600;; whole) echo rows;; esac'",
    )?;
    let flaws = &host.run(&[], 3)?[0]["backup"]["flaws"];
    assert_eq!([&flaws[0]["path"], &flaws[1]["path"]], ["/db/empty", "/db/hung"]);
    assert_eq!(host.cairn(&["dump", "latest", "/db/whole"])?, "rows\n");
    Ok(())
}

#[test]
fn a_dump_that_hangs_after_closing_its_output_times_out_too() -> Result<()> {
    let host = Host::new()?;
    host.write_jobs(
        "[[job]]\nname = 'db'\nsave_as = '/db'\ndump_timeout = '2s'\ndump = 'echo start; exec sleep 60 >&-'",
    )?;
    assert!(host.run(&[], 1)?[0]["reason"].as_str().is_some_and(|reason| reason.contains("printed nothing")));
    Ok(())
}
