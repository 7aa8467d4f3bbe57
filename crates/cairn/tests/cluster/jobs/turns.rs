//! A job that other jobs keep from its turn is reported, and goes first next time.

use std::process::Stdio;

use anyhow::Result;
use jiff::{SignedDuration, Timestamp};
use serde_json::Value;

use super::Host;

fn hour(from_now: i64) -> String {
    (Timestamp::now() + SignedDuration::from_hours(from_now)).strftime("%T").to_string()
}

/// Runs the jobs so many days from now. The file `later` has the clock for two hours after that.
fn run_on_day(host: &Host, number: u32, options: &[&str]) -> Result<(Option<i32>, String)> {
    host.sh(&format!("echo +{}h >clock; echo +{}h >later", 24 * number, 24 * number + 2))?;
    let mut run = host.command(options);
    run.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1")
        .env("FAKETIME_TIMESTAMP_FILE", host.path("clock"));
    run.envs([
        ("DONT_FAKE_MONOTONIC", "1"),
        ("FAKETIME_NO_CACHE", "1"),
        ("NO_FAKE_STAT", "1"),
        ("TZ", "UTC"),
    ]);
    let ended = run.stdin(Stdio::null()).output()?;
    let outcomes: Vec<Value> = serde_json::from_slice(&ended.stdout)?;
    let told = outcomes.iter().map(|it| format!("{} {}", it["job"], it["result"]).replace('"', ""));
    Ok((ended.status.code(), Vec::from_iter(told).join(", ")))
}

/// `archive` moves the host's clock on by two hours, which is past the hours of `shop`.
fn overtake(every: &str, options: &[&str]) -> Result<()> {
    let host = Host::new()?;
    host.write_jobs(&format!(
        "[[job]]\nname = 'archive'\npaths = ['$W/jobs.toml']\nafter = 'mv $W/later $W/clock'\n{every}\n\
         [[job]]\nname = 'shop'\npaths = ['$W/jobs.toml']\nhours = '{}-{}'\n{every}",
        hour(-1),
        hour(1)
    ))?;
    let day = |number| run_on_day(&host, number, options);
    assert_eq!(day(0)?, (Some(4), "archive saved, shop out_of_time".into()));
    assert!(host.cairn(&["job", "show", "shop"])?.contains("not run"));
    for number in [1, 2] {
        assert_eq!(day(number)?, (Some(0), "shop saved, archive saved".into()));
    }
    Ok(())
}

#[test]
fn a_periodic_job_whose_hours_another_has_taken_is_reported_and_then_goes_first() -> Result<()> {
    overtake("every = '1d'", &["--due"])
}

#[test]
fn a_nightly_job_whose_hours_another_has_taken_then_goes_first() -> Result<()> {
    overtake("", &[])
}

#[test]
fn a_periodic_job_that_has_failed_goes_first_once_it_is_overtaken() -> Result<()> {
    let host = Host::new()?;
    host.write_jobs(&format!(
        "[[job]]\nname = 'archive'\npaths = ['$W/jobs.toml']\nafter = '[ ! -e $W/slow ] || mv $W/later $W/clock'\nevery = '1d'\n\
         [[job]]\nname = 'shop'\npaths = ['$W/jobs.toml']\nbefore = '[ -e $W/slow ]'\nhours = '{}-{}'\nevery = '1d'",
        hour(-1),
        hour(1)
    ))?;
    assert_eq!(run_on_day(&host, 0, &["--due"])?.1, "archive saved, shop failed");
    host.sh("touch slow")?;
    assert_eq!(run_on_day(&host, 1, &["--due"])?.1, "archive saved, shop out_of_time");
    assert_eq!(run_on_day(&host, 2, &["--due"])?.1, "shop saved, archive saved");
    Ok(())
}

#[test]
fn an_overtaken_job_passes_none_whose_hours_end_sooner() -> Result<()> {
    let host = Host::new()?;
    let job = |name, more: String| format!("[[job]]\nname = '{name}'\npaths = ['$W/jobs.toml']\n{more}\n");
    let sooner = (Timestamp::now() + SignedDuration::from_mins(50)).strftime("%T").to_string();
    let jobs = [
        job("shop", format!("hours = '{}-{sooner}'", hour(-1))),
        job("files", "after = 'mv $W/later $W/clock'".into()),
        job("archive", format!("hours = '{}-{}'", hour(-1), hour(1))),
    ];
    host.write_jobs(&jobs.concat())?;
    assert_eq!(run_on_day(&host, 0, &[])?.1, "shop saved, files saved, archive out_of_time");
    assert_eq!(run_on_day(&host, 1, &[])?.1, "shop saved, archive saved, files saved");
    Ok(())
}

#[test]
fn an_overtaken_job_leaves_the_others_in_their_order() -> Result<()> {
    let host = Host::new()?;
    let job = |name, more: String| format!("[[job]]\nname = '{name}'\npaths = ['$W/jobs.toml']\n{more}\n");
    let until = |minutes| {
        let end = Timestamp::now() + SignedDuration::from_mins(minutes);
        format!("hours = '{}-{}'", hour(-1), end.strftime("%T"))
    };
    let jobs = [
        job("shop", until(50)),
        job("bulk", until(40)),
        job("files", "after = 'mv $W/later $W/clock'".into()),
        job("archive", until(60)),
    ];
    host.write_jobs(&jobs.concat())?;
    assert_eq!(run_on_day(&host, 0, &[])?.1, "shop saved, bulk saved, files saved, archive out_of_time");
    assert_eq!(run_on_day(&host, 1, &[])?.1, "shop saved, bulk saved, archive saved, files saved");
    Ok(())
}

#[test]
fn an_overtaken_job_passes_a_long_one_though_a_sooner_one_stands_between() -> Result<()> {
    let host = Host::new()?;
    let job = |name, more: String| format!("[[job]]\nname = '{name}'\npaths = ['$W/jobs.toml']\n{more}\n");
    let sooner = (Timestamp::now() + SignedDuration::from_mins(50)).strftime("%T").to_string();
    let jobs = [
        job("files", String::new()),
        job("quick", format!("hours = '{}-{sooner}'", hour(-1))),
        job("mail", "after = 'mv $W/later $W/clock'".into()),
        job("archive", format!("hours = '{}-{}'", hour(-1), hour(1))),
    ];
    host.write_jobs(&jobs.concat())?;
    assert_eq!(run_on_day(&host, 0, &[])?.1, "files saved, quick saved, mail saved, archive out_of_time");
    assert_eq!(run_on_day(&host, 1, &[])?.1, "quick saved, archive saved, files saved, mail saved");
    Ok(())
}

#[test]
fn a_user_without_a_session_notes_a_run_in_memory_while_the_disk_is_full() -> Result<()> {
    let Some(host) = Host::as_root_with("unshare setpriv")? else { return Ok(()) };
    host.write_jobs("[[job]]\nname = 'files'\npaths = ['$W/jobs.toml']\nevery = '14d'")?;
    let (cairn, credential) = (&host.client.binary, &host.client.config);
    let runs = host.sh(&format!(
        "cp {cairn:?} cairn; install -o nobody -m 600 {credential:?} host.toml; install -d -o nobody state cache
        mount -t tmpfs -o size=16k,uid=nobody x state; ! cat /dev/zero >state/log
        unshare --mount sh -ec 'mount -t tmpfs x /dev/shm; for tick in 1 2 3; do
            env -u XDG_RUNTIME_DIR setpriv --reuid=nobody --regid=nogroup --clear-groups \
                ./cairn --config host.toml --cache-dir cache run --json --jobs=jobs.toml --due; done'"
    ))?;
    // A period may begin between two runs, but not twice.
    assert!((1..=2).contains(&runs.matches("\"saved\"").count()), "{runs}");
    Ok(())
}
