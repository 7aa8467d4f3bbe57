//! The jobs with `databases` and `log_of`.

use std::{ops::Range, time::Duration};

use cairn_databases::Settings;

use super::{Mistake, Written, each, refuse, spans, value, whole_path};
use crate::{Databases, Files, Input, Job, LogOf};

const WINDOW: Duration = Duration::from_secs(7 * 86_400);
const MOST_UNSAVED_BYTES: u64 = 8 << 30;

impl Written {
    /// `None` for any other job. `files` has what the job says about files.
    pub(super) fn databases(&self, files: &Files, header: &Range<usize>) -> Result<Option<Input>, Mistake> {
        let of_bases = || spans(&self.servers).chain(spans(&self.ignore_unlogged)).chain(spans(&self.volume));
        if self.log_of.is_none() {
            refuse(spans(self.window.iter().chain(&self.max_unsaved)), "this needs `log_of`")?;
        }
        if self.databases.is_none() {
            refuse(of_bases(), "this needs `databases`")?;
            if self.log_of.is_none() {
                return Ok(None);
            }
            let timing = self.every.iter().chain(&self.hours).chain(&self.stop_at);
            let others = spans(self.skip.iter().chain(&self.scratch).chain(timing));
            refuse(others, "a job with `log_of` runs each minute, on the servers of the job that it names")?;
        } else {
            refuse(spans(&self.log_of), "a job has either `databases` or `log_of`; make two jobs")?;
        }
        let commands = [&self.dump, &self.for_each_from, &self.before, &self.after].into_iter().flatten();
        let of_others = self.paths.iter().chain(&self.for_each).chain(&self.save_as).chain(&self.guests);
        refuse(
            spans(of_others.chain(&self.dump_timeout).chain(&self.dump_stall_timeout))
                .chain(spans(commands))
                .chain(spans(&self.freeze))
                .chain((*files != Files::default() || self.unnamed_series).then(|| header.clone())),
            "a job for databases names no files, runs no commands, and finds its volume by itself; make another job for those",
        )?;
        if let Some(bases) = &self.log_of {
            let window = value(&self.window, cairn_units::parse_duration)?.unwrap_or(WINDOW);
            let most_unsaved_bytes =
                value(&self.max_unsaved, cairn_units::parse_bytes)?.unwrap_or(MOST_UNSAVED_BYTES);
            let log = LogOf {
                job: self.name.clone().map(|it| it.into_inner()).unwrap_or_default(),
                window,
                most_unsaved_bytes,
            };
            // The job that it names may come later in the file.
            let bases =
                Job::new(Some(bases.get_ref().clone()), Input::Files(Files::default()), Default::default());
            return Ok(Some(Input::DatabaseLog(bases.into(), log)));
        }
        let is_on = |key: &Option<toml::Spanned<bool>>| key.as_ref().map(|it| *it.get_ref());
        Ok(Some(Input::Databases(Databases {
            kind: value(&self.databases, str::parse)?.expect("it has the key"),
            servers: each(&self.servers, whole_path)?,
            skipped: each(&self.skip, whole_path)?,
            uses_volume: is_on(&self.volume).unwrap_or(true),
            settings: Settings {
                scratch: value(&self.scratch, whole_path)?,
                ignores_unlogged: is_on(&self.ignore_unlogged).unwrap_or_default(),
            },
            log: None,
        })))
    }
}

/// Tells each job for a log and the job for its bases of each other. `written` are the same jobs.
pub(super) fn pair(jobs: &mut [Job], written: &[toml::Spanned<Written>]) -> Result<(), Mistake> {
    for (at, written) in written.iter().enumerate() {
        let (Input::DatabaseLog(_, log), Some(named)) = (jobs[at].input.clone(), &written.get_ref().log_of)
        else {
            continue;
        };
        let bases = jobs.iter_mut().find(|job| job.label() == named.get_ref());
        let Some(bases @ Job { input: Input::Databases(Databases { log: None, .. }), .. }) = bases else {
            return Err((named.span(), "name a job with `databases`, whose log no other job saves".into()));
        };
        if let Input::Databases(databases) = &mut bases.input {
            databases.log = Some(log.clone());
        }
        jobs[at].input = Input::DatabaseLog(bases.clone().into(), log);
        // The cluster flags it after three such periods.
        jobs[at].every = "5min".parse().ok();
    }
    Ok(())
}

#[test]
fn a_job_for_a_log_names_one_job_for_databases() {
    let problem = |more: &str| {
        let file = format!("[[job]]\nname = 'l'\nlog_of = 'a'\n[[job]]\nname = 'a'\n{more}");
        super::parse(&file, true).err().map(|it| it.1).unwrap_or_default()
    };
    assert_eq!(problem("databases = 'mariadb'\nskip = ['/b']\nscratch = '/s'\nvolume = false"), "");
    assert!(problem("paths = ['/']").contains("name a job with `databases`"));
    assert!(problem("databases = 'mariadb'\n[[job]]\nname = 'm'\nlog_of = 'a'").contains("no other job"));
    assert!(problem("databases = 'oracle'").contains("mariadb or postgresql"));
    assert!(problem("databases = 'mariadb'\nsnapshot = true").contains("another job"));
    assert!(problem("databases = 'mariadb'\nwindow = '1d'").contains("needs `log_of`"));
    assert!(problem("paths = ['/']\nservers = ['/s']").contains("needs `databases`"));
}
