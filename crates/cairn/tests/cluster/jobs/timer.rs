//! The packaged timers.

use std::process::Command;

use anyhow::Result;

use super::Host;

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
