//! The packaged timer.

use std::process::Command;

use anyhow::Result;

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
