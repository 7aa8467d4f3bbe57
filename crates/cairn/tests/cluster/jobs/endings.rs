//! However a job ends, it has a true outcome, its commands have ended, and `after` has run.

use std::{fs, os::unix::net::UnixDatagram, process::Stdio};

use anyhow::Result;
use cairn_lab::harness::wait_for;
use serde_json::Value;

use super::{Host, results};

fn dump_job(name: &str, rest: &str) -> String {
    format!("[[job]]\nname = '{name}'\nsave_as = '/{name}'\n{rest}\n")
}

impl Host {
    fn failed_jobs(&self) -> Result<Vec<String>> {
        let listed: Vec<Value> = serde_json::from_str(&self.cairn(&["job", "list", "--failed", "--json"])?)?;
        Ok(listed.iter().map(|job| job["job"].as_str().unwrap().into()).collect())
    }

    /// Makes the file of tries so many hours older.
    fn age_tries(&self, field: &str, hours: i64) -> Result<()> {
        let mut tries: Value = serde_json::from_slice(&fs::read(self.path("tries"))?)?;
        tries[field] = (jiff::Timestamp::now().as_second() - hours * 3600).into();
        Ok(fs::write(self.path("tries"), tries.to_string())?)
    }
}

#[test]
fn a_job_whose_after_fails_is_neither_saved_again_nor_called_sound() -> Result<()> {
    let host = Host::new()?;
    host.write_jobs(&dump_job("a", "dump = 'echo x'\nafter = 'echo ran >>$W/log; false'"))?;
    host.run(&["--tries=tries"], 1)?;
    assert_eq!(results(&host.run(&["--tries=tries"], 4)?), ["failed"]);
    assert_eq!((host.cairn(&["snapshots"])?.lines().count(), &*host.sh("cat log")?), (2, "ran"));
    let window: Value = serde_json::from_str(&host.cairn(&["job", "window", "--json"])?)?;
    assert_eq!([&window["runs"], &window["failed"]], [1, 1]);
    let listed: Value = serde_json::from_str(&host.cairn(&["job", "list", "--json"])?)?;
    let [run] = &listed[0]["runs"].as_array().unwrap()[..] else { panic!("{listed}") };
    assert!(run["result"] == "failed" && run["bytes"] == 2 && run["snapshot"].is_string(), "{run}");
    Ok(())
}

#[test]
#[should_panic(expected = "it counts twice")]
fn a_run_whose_dump_and_after_both_fail_counts_once() {
    let host = Host::new().unwrap();
    host.write_jobs(&dump_job("a", "dump = 'false'\nafter = 'false'")).unwrap();
    host.run(&[], 1).unwrap();
    let window: Value = serde_json::from_str(&host.cairn(&["job", "window", "--json"]).unwrap()).unwrap();
    assert_eq!(window["runs"], 1, "it counts twice");
}

#[test]
fn the_tries_of_an_earlier_night_count_for_nothing() -> Result<()> {
    let host = Host::new()?;
    host.write_jobs(&[dump_job("a", "dump = 'echo x'"), dump_job("b", "dump = 'false'")].concat())?;
    host.run(&["--tries=tries"], 1)?;
    for (field, hours) in [("began_second", 21), ("ended_second", 3), ("began_second", -1)] {
        host.age_tries(field, hours)?;
        assert_eq!(results(&host.run(&["--tries=tries"], 1)?), ["saved", "failed"]);
    }
    Ok(())
}

#[test]
fn a_job_that_hangs_goes_last_and_the_unit_gives_up_in_time() -> Result<()> {
    let host = Host::new()?;
    host.write_jobs(
        &[dump_job("a", "dump = 'touch $W/started; sleep 600'"), dump_job("b", "dump = 'echo x'")].concat(),
    )?;
    let stop_at_hang = || {
        let mut run = host.command(&["--tries=tries"]).stdin(Stdio::null()).stdout(Stdio::null()).spawn()?;
        wait_for("the dump", || Ok(fs::remove_file(host.path("started")).ok()))?;
        host.sh(&format!("kill {}", run.id()))?;
        anyhow::Ok(run.wait()?.code())
    };
    assert_eq!(stop_at_hang()?, Some(1));
    host.age_tries("began_second", 19)?;
    assert_eq!(stop_at_hang()?, Some(4));
    assert_eq!(host.cairn(&["dump", "latest", "/b"])?, "x\n");
    Ok(())
}

#[test]
fn the_cluster_hears_of_a_job_that_was_not_started() -> Result<()> {
    let host = Host::new()?;
    host.write_jobs(&dump_job("late", "dump = 'echo x'\nstop_at = '2020-01-01T00:00:00Z'"))?;
    host.run(&[], 4)?;
    assert_eq!(host.failed_jobs()?, ["late"]);
    Ok(())
}

#[test]
fn the_cluster_hears_of_a_file_of_jobs_with_a_mistake_until_that_is_mended() -> Result<()> {
    let (host, sound) = (Host::new()?, dump_job("a", "dump = 'echo x'"));
    host.write_jobs(&format!("{sound}mistake = 1"))?;
    host.run(&["--check"], 2)?;
    assert!(host.failed_jobs()?.is_empty());
    host.run(&[], 2)?;
    assert_eq!(host.failed_jobs()?, ["file-of-jobs"]);
    // Volumes' snapshots are mounted there.
    assert_eq!(host.sh("stat -c %a state")?, "700");
    host.write_jobs(&sound)?;
    host.run(&[], 0)?;
    assert!(host.failed_jobs()?.is_empty());

    // Only root can make the usual folder.
    for (jobs, exit, failed) in [("mistake", 2, 1), (&sound, 0, 0)] {
        host.write_jobs(jobs)?;
        host.run(&["--state-dir=/proc/cairn"], exit)?;
        assert_eq!(host.failed_jobs()?.len(), failed);
    }
    Ok(())
}

#[test]
fn full_disks_for_the_log_and_for_scratch_files_stop_no_job_and_systemd_hears_of_each() -> Result<()> {
    let host = Host::new()?;
    let second = "[[job]]\nname = 'b'\nsave_as = '/b/{}'\ndump = 'echo x'\nfor_each_from = 'echo shop'";
    host.write_jobs(&(dump_job("a", "dump = 'echo x'") + second))?;
    let systemd = UnixDatagram::bind(host.path("notify"))?;
    let mut run = host.enter(host.client.command(&["run", "--jobs=jobs.toml"]));
    run.env("TMPDIR", "/dev/full").env("NOTIFY_SOCKET", host.path("notify"));
    assert_eq!(
        run.stdout(fs::File::options().write(true).open("/dev/full")?).output()?.status.code(),
        Some(1)
    );
    assert_eq!(host.cairn(&["dump", "latest", "/b/shop"])?, "x\n");
    systemd.set_nonblocking(true)?;
    assert!(std::iter::from_fn(|| systemd.recv(&mut [0; 64]).ok()).count() >= 2);
    Ok(())
}

#[test]
fn a_hang_up_ends_a_silent_dump_and_then_after_runs() -> Result<()> {
    let host = Host::new()?;
    let rest = "dump = 'echo $$ >$W/pid; touch $W/started; exec sleep 600'
        after = 'cat /proc/$(cat $W/pid)/cmdline >$W/dump || true'";
    host.write_jobs(&dump_job("a", rest))?;
    let mut run = host.shell(r#"exec env --default-signal=HUP "$0" run --jobs=jobs.toml"#);
    let run = run.arg(&host.client.binary).env("CAIRN_CONFIG", &host.client.config);
    let mut run =
        run.env("CAIRN_CACHE_DIR", &host.client.cache).stdin(Stdio::null()).stderr(Stdio::null()).spawn()?;
    wait_for("the dump", || Ok(fs::remove_file(host.path("started")).ok()))?;
    host.sh(&format!("kill -HUP {}", run.id()))?;
    assert_eq!((run.wait()?.code(), &*fs::read_to_string(host.path("dump"))?), (Some(1), ""));
    Ok(())
}

#[test]
fn after_waits_for_what_is_left_of_a_before_that_was_stopped() -> Result<()> {
    let host = Host::new()?;
    let rest = r#"dump = 'echo rows'
        before = '(trap "" TERM; exec flock $W/lock sh -c "touch $W/started; exec sleep 600"); true'
        after = 'flock --wait 2 $W/lock touch $W/alone'"#;
    host.write_jobs(&dump_job("a", rest))?;
    let mut run = host.start()?;
    host.sh(&format!("kill {}", run.id()))?;
    assert!(run.wait()?.code() == Some(1) && host.path("alone").exists());
    Ok(())
}

#[test]
fn a_list_that_never_comes_does_not_keep_after_from_running() -> Result<()> {
    let host = Host::new()?;
    host.sh("mkfifo list")?;
    host.write_jobs("[[job]]\nname = 'a'\nfiles_from = ['$W/list']\nafter = 'touch $W/undone'")?;
    let mut run = host.command(&[]).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    let _silent = fs::File::options().write(true).open(host.path("list"))?;
    host.sh(&format!("kill {}", run.id()))?;
    wait_for("`after`", || Ok(host.path("undone").exists().then_some(())))?;
    assert_eq!(run.wait()?.code(), Some(1));
    Ok(())
}

#[test]
fn a_second_run_of_a_job_waits_until_the_first_has_run_after() -> Result<()> {
    let host = Host::new()?;
    let rest = "before = 'echo before >>$W/log; touch $W/started'\nafter = 'echo after >>$W/log'
        dump = 'until [ -e $W/go ]; do sleep 0.05; done; echo x'";
    host.write_jobs(&dump_job("a", rest))?;
    let mut first = host.start()?;
    let mut second =
        host.command(&[]).stdout(Stdio::null()).stderr(fs::File::create(host.path("said"))?).spawn()?;
    wait_for("the second run", || Ok(host.sh("[ -s said ] || [ -e started ]").ok()))?;
    host.sh("touch go")?;
    assert!(first.wait()?.success() && second.wait()?.success());
    assert_eq!(host.sh("cat log")?, "before\nafter\nbefore\nafter");
    Ok(())
}

#[test]
fn every_item_is_saved_or_named() -> Result<()> {
    let host = Host::new()?;
    let lister = r"'echo shop >/dev/stdout; echo blog >/dev/stdout; echo .; printf %0300d 7'";
    host.write_jobs(&format!(
        "[[job]]\nname = 'a'\nsave_as = '/db/.{{}}'\ndump = 'echo x'\nfor_each_from = {lister}"
    ))?;
    let report = &host.run(&[], 3)?[0]["backup"];
    assert_eq!([&report["files"], &report["flawed_files"]], [2, 2]);
    assert_eq!(host.cairn(&["dump", "latest", "/db/.shop"])?, "x\n");
    Ok(())
}

#[test]
fn a_pipe_whose_writer_has_ended_is_saved() -> Result<()> {
    let host = Host::new()?;
    host.sh("mkfifo pipe")?;
    let pipe = host.path("pipe");
    let writer = std::thread::spawn(move || fs::write(pipe, "a short dump"));
    let reader = fs::File::open(host.path("pipe"))?;
    writer.join().unwrap()?;
    assert!(
        host.client.command(&["backup", "--job=a", "/dev/stdin"]).stdin(reader).output()?.status.success()
    );
    assert_eq!(host.cairn(&["dump", "latest", "/dev/stdin"])?, "a short dump");
    Ok(())
}

#[test]
fn a_symlink_in_a_folder_that_is_read_in_place_of_another_costs_only_its_own_path() -> Result<()> {
    let host = Host::new()?;
    host.sh("mkdir -p frozen/bob/www frozen/ann; echo x >frozen/bob/www/index; ln -s $W/frozen/bob/www frozen/ann/www")?;
    let backup =
        host.client.command(&["backup", "--read-from=/home=frozen", "/home/ann/www", "/home/bob/www"]);
    assert_eq!(host.enter(backup).output()?.status.code(), Some(3));
    assert_eq!(host.cairn(&["ls", "latest"])?.matches("index").count(), 1);
    Ok(())
}
