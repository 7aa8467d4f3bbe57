//! The packaged timers.

use std::process::{Command, Stdio};

use anyhow::Result;
use cairn_lab::harness::wait_for;

use super::{Host, results};

#[test]
fn each_job_is_run_by_one_of_the_two_units_and_once_in_its_period() -> Result<()> {
    let host = Host::new()?;
    host.sh("echo text >file")?;
    let job = |name, more| format!("[[job]]\nname = '{name}'\npaths = ['$W/file']\n{more}\n");
    host.write_jobs(&(job("nightly", "") + &job("periodic", "every = '14d'")))?;
    let run = |unit: &str| -> Result<Vec<String>> {
        let options =
            unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/bin/cairn run ")).unwrap();
        let outcomes =
            host.run(&Vec::from_iter(options.replace("/run/cairn-backup/", "./").split(' ')), 0)?;
        Ok(outcomes
            .as_array()
            .unwrap()
            .iter()
            .map(|outcome| outcome["job"].as_str().unwrap().into())
            .collect())
    };
    let periodic = include_str!("../../../../../packaging/systemd/cairn-periodic.service");
    assert_eq!(run(include_str!("../../../../../packaging/systemd/cairn-backup.service"))?, ["nightly"]);
    assert_eq!(run(periodic)?, ["periodic"]);
    // A period may begin between two runs, but not twice.
    assert!(run(periodic)?.is_empty() || run(periodic)?.is_empty());
    Ok(())
}

#[test]
fn whether_a_job_is_due_is_decided_when_its_turn_comes() -> Result<()> {
    let host = Host::new()?;
    host.sh("echo text >file")?;
    let job =
        |name, more: &str| format!("[[job]]\nname = '{name}'\npaths = ['$W/file']\nevery = '14d'\n{more}\n");
    let slow = job("slow", "before = 'touch $W/started; until [ -e $W/go ]; do sleep 0.1; done'");
    host.write_jobs(&(slow + &job("next", "")))?;
    let first = host.command(&["--due"]).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    wait_for("the first job", || Ok(host.path("started").exists().then_some(())))?;
    // As if the time for another try had come.
    host.sh("rm state/timetable-1.json")?;
    host.write_jobs(&(job("slow", "") + &job("next", "")))?;
    let second = host.run(&["--due"], 0);
    host.sh("touch go")?;
    let first = serde_json::from_slice(&first.wait_with_output()?.stdout)?;
    assert_eq!([results(&first), results(&second?)], [["saved"], ["saved"]]);
    Ok(())
}

#[test]
fn it_fires_on_the_night_that_the_clocks_go_forward() -> Result<()> {
    let timer = include_str!("../../../../../packaging/systemd/cairn-backup.timer");
    let times = Vec::from_iter(timer.lines().filter_map(|line| line.strip_prefix("OnCalendar=")));
    for (zone, evening, night) in [
        ("Europe/London", "2027-03-27 20:00", "2027-03-28"),
        ("Europe/Berlin", "2027-03-27 20:00", "2027-03-28"),
        ("America/Havana", "2027-03-13 20:00", "2027-03-14"),
    ] {
        let mut ask = Command::new("systemd-analyze");
        let Ok(answer) = ask.env("TZ", zone).args(["calendar", "--base-time", evening]).args(&times).output()
        else {
            eprintln!("skipped: it takes systemd-analyze");
            return Ok(());
        };
        let answer = String::from_utf8(answer.stdout)?;
        assert!(
            answer.lines().any(|line| line.contains("Next elapse") && line.contains(night)),
            "{zone}: {answer}"
        );
    }
    Ok(())
}

#[test]
fn jobs_of_one_name_in_two_series_are_each_due() -> Result<()> {
    let host = Host::new()?;
    for tag in ["ann", "bob"] {
        host.write_jobs(&format!(
            "[[job]]\nname = 'files'\npaths = ['$W/jobs.toml']\nevery = '14d'\noptions = ['--tag={tag}']"
        ))?;
        assert_eq!(results(&host.run(&["--due"], 0)?), ["saved"]);
    }
    Ok(())
}

#[test]
fn a_run_is_noted_on_a_full_disk() -> Result<()> {
    let Some(host) = Host::as_root_with("mount")? else { return Ok(()) };
    host.sh("mkdir state; mount -t tmpfs -o size=16k x state; echo {} >state/timetable-1.json; ! cat /dev/zero >state/log")?;
    host.write_jobs("[[job]]\nname = 'files'\npaths = ['$W/jobs.toml']\nevery = '14d'")?;
    let is_idle = || anyhow::Ok(results(&host.run(&["--due"], 0)?).is_empty());
    // A period may begin between two runs, but not twice.
    assert!(!is_idle()? && (is_idle()? || is_idle()?));
    Ok(())
}

#[test]
fn a_run_is_noted_in_memory_until_its_state_can_be_written_at_all() -> Result<()> {
    let Some(host) = Host::as_root_with("mount")? else { return Ok(()) };
    host.sh("mkdir state; mount -t tmpfs -o size=16k x state; ! cat /dev/zero >state/log")?;
    let is_idle = |name: &str| {
        host.write_jobs(&format!("[[job]]\nname = '{name}'\npaths = ['$W/jobs.toml']\nevery = '14d'"))?;
        anyhow::Ok(results(&host.run(&["--due"], 0)?).is_empty())
    };
    assert!(!is_idle("first")? && (is_idle("first")? || is_idle("first")?));
    host.sh("rm state/log")?;
    assert!(!is_idle("second")? && (is_idle("second")? || is_idle("second")?));
    host.sh("grep first state/timetable-1.json").map(drop)
}
