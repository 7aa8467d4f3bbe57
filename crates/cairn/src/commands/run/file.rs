//! Reads the file of jobs. Every mistake that can be seen in it is found here, with its line, before anything runs.

use std::{collections::BTreeSet, ops::Range, path::Path};

use cairn_core::{Context, Result, error};
use clap::{Args as _, FromArgMatches};
use serde::Deserialize;
use toml::Spanned;

use super::{dumps::Names, hours::Hours, shell::Script};
use crate::{
    commands::backup::{self, StopTime},
    output, units,
};

type Text = Option<Spanned<String>>;
type Texts = Vec<Spanned<String>>;
/// Where it is in the file, and what is wrong there.
type Mistake = (Range<usize>, String);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    job: Vec<Spanned<Written>>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Written {
    name: Text,
    paths: Texts,
    files_from: Texts,
    exclude: Texts,
    exclude_file: Texts,
    exclude_if_present: Texts,
    exclude_larger_than: Text,
    exclude_caches: bool,
    one_file_system: bool,
    options: Texts,
    before: Text,
    after: Text,
    hours: Text,
    stop_at: Text,
    snapshot: bool,
    snapshot_size: Text,
    after_snapshot: Text,
    dump: Text,
    save_as: Text,
    for_each: Texts,
    for_each_from: Text,
}

pub struct Job {
    pub name: String,
    pub backup: backup::Args,
    pub before: Option<Script>,
    pub after: Option<Script>,
    pub hours: Option<Hours>,
    pub snapshot: Option<Snapshot>,
    pub dump: Option<Dump>,
}

impl Job {
    pub fn has_hooks(&self) -> bool {
        self.before.is_some()
            || self.after.is_some()
            || self.snapshot.as_ref().is_some_and(|its| its.after.is_some())
    }
}

pub struct Snapshot {
    /// The room for changes in a snapshot of LVM that isn't thin.
    pub size_bytes: Option<u64>,
    pub after: Option<Script>,
}

pub struct Dump {
    pub script: Script,
    pub names: Names,
    pub items: Vec<String>,
    /// A command that prints more items.
    pub lister: Option<Script>,
}

pub fn read(path: &Path) -> Result<Vec<Job>> {
    let name = output::path(path);
    let text = std::fs::read_to_string(path).context(|| format!("can't read {name} as UTF-8 text"))?;
    parse(&text).map_err(|(span, problem)| {
        let line = text.bytes().take(span.start).filter(|&byte| byte == b'\n').count() + 1;
        // Text that was copied from a page may look right, and not be.
        let is_copied =
            text.lines().nth(line - 1).is_some_and(|line| line.contains(['\u{a0}', '\u{2018}', '\u{201c}']));
        let hint =
            if is_copied { "; the line has a no-break space or curly quotes, so type it again" } else { "" };
        error!(Invalid, "{name}, line {line}: {problem}{hint}")
    })
}

fn parse(text: &str) -> Result<Vec<Job>, Mistake> {
    let file: File =
        toml::from_str(text).map_err(|cause| (cause.span().unwrap_or_default(), cause.message().into()))?;
    if file.job.is_empty() {
        return Err((0..0, "the file has no job; begin each with [[job]]".into()));
    }
    let mut names = BTreeSet::new();
    let job = |written: &Spanned<Written>| {
        let job = written.get_ref().check(written.span())?;
        let is_new = names.insert(job.name.clone());
        is_new.then_some(job).ok_or((written.span(), "an earlier job has the same name".into()))
    };
    file.job.iter().map(job).collect()
}

fn value<T, E: ToString>(text: &Text, parse: impl Fn(&str) -> Result<T, E>) -> Result<Option<T>, Mistake> {
    text.as_ref()
        .map(|text| parse(text.get_ref()).map_err(|cause| (text.span(), cause.to_string())))
        .transpose()
}

/// A file from Windows has its line ends inside the long strings too, where a shell would take them for letters.
fn script(text: &Text) -> Option<Script> {
    text.as_ref().map(|text| Script::new(&text.get_ref().replace("\r\n", "\n")))
}

fn refuse<'t>(found: impl IntoIterator<Item = &'t Spanned<String>>, problem: &str) -> Result<(), Mistake> {
    found.into_iter().next().map_or(Ok(()), |text| Err((text.span(), problem.into())))
}

impl Written {
    fn check(&self, header: Range<usize>) -> Result<Job, Mistake> {
        let lacks = |what: &str| (header.clone(), format!("this job needs {what}"));
        let name = value(&self.name, units::parse_name)?.ok_or_else(|| lacks("a `name`"))?;
        let paths = self.paths.iter().chain(&self.files_from).chain(&self.exclude_file).chain(&self.save_as);
        refuse(paths.filter(|path| !path.get_ref().starts_with('/')), "write the whole path, from /")?;
        for pattern in &self.exclude {
            cairn_backup::Patterns::new(&[pattern.get_ref().clone()], &[""; 0])
                .map_err(|cause| (pattern.span(), cause.message))?;
        }
        if !self.snapshot {
            refuse(self.snapshot_size.iter().chain(&self.after_snapshot), "this needs `snapshot = true`")?;
        }
        let dump = match script(&self.dump) {
            Some(_) if self.snapshot => return Err(lacks("either `dump` or `snapshot`, not both")),
            Some(command) => {
                refuse(&self.paths, "a job has either `paths` or `dump`; make two jobs")?;
                let has_list = !self.for_each.is_empty() || self.for_each_from.is_some();
                let names = value(&self.save_as, |text| Names::parse(text, has_list))?;
                let names = names.ok_or_else(|| lacks("`save_as`, the dump's path in the snapshot"))?;
                refuse(
                    self.for_each.iter().filter(|item| item.get_ref().is_empty()),
                    "an item can't be empty",
                )?;
                let items = self.for_each.iter().map(|item| item.get_ref().clone()).collect();
                Some(Dump { script: command, names, items, lister: script(&self.for_each_from) })
            }
            None if self.paths.is_empty() && self.files_from.is_empty() => {
                return Err(lacks("`paths` or `dump`"));
            }
            None => {
                let of_dumps = self.for_each.iter().chain(&self.for_each_from).chain(&self.save_as);
                refuse(of_dumps, "this needs a `dump` command").map(|()| None)?
            }
        };
        let size_bytes = value(&self.snapshot_size, units::parse_bytes)?;
        let mut backup = self.backup_args(&name, dump.as_ref(), header.clone())?;
        backup.is_of_jobs = true;
        backup.stop_at = value(&self.stop_at, str::parse::<StopTime>)?.or(backup.stop_at);
        Ok(Job {
            backup,
            name,
            before: script(&self.before),
            after: script(&self.after),
            hours: value(&self.hours, str::parse)?,
            snapshot: self.snapshot.then(|| Snapshot { size_bytes, after: script(&self.after_snapshot) }),
            dump,
        })
    }

    /// `cairn backup` itself judges each option, so that the two can't disagree.
    fn backup_args(
        &self,
        name: &str,
        dump: Option<&Dump>,
        header: Range<usize>,
    ) -> Result<backup::Args, Mistake> {
        let (mut fixed, mut paths) = (vec![format!("--job={name}")], vec!["--".to_owned()]);
        paths.extend(self.paths.iter().map(|path| path.get_ref().clone()));
        if let Some(dump) = dump {
            fixed.extend(["--stdin-from-command".into(), format!("--stdin-filename={}", dump.names.path())]);
            paths.push("dump".into());
        }
        let mut words = Vec::new();
        for (start, texts) in [
            ("--files-from=", &self.files_from[..]),
            ("--exclude=", &self.exclude),
            ("--exclude-file=", &self.exclude_file),
            ("--exclude-if-present=", &self.exclude_if_present),
            ("--exclude-larger-than=", self.exclude_larger_than.as_slice()),
            ("", &self.options),
        ] {
            words.extend(texts.iter().map(|text| (text.span(), format!("{start}{}", text.get_ref()))));
        }
        let is_malformed = |word: &&Spanned<String>| {
            let option = word.get_ref().split('=').next().unwrap_or_default();
            !option.starts_with("--") || option == "--" || option.contains(' ')
        };
        refuse(
            self.options.iter().filter(is_malformed),
            "write each option as one word, such as \"--limit-read=50MB\"",
        )?;
        let is_dry = |word: &&Spanned<String>| word.get_ref() == "--dry-run";
        refuse(
            self.options.iter().filter(is_dry),
            "a job must save something; try it with `cairn backup --dry-run`",
        )?;
        words.extend(self.exclude_caches.then(|| (header.clone(), "--exclude-caches".into())));
        words.extend(self.one_file_system.then(|| (header.clone(), "--one-file-system".into())));
        let command = backup::Args::augment_args(clap::Command::new("backup"))
            .no_binary_name(true)
            .disable_help_flag(true);
        let parse = |words: &[(Range<usize>, String)]| {
            let all = fixed.iter().chain(words.iter().map(|(_, word)| word)).chain(&paths);
            backup::Args::from_arg_matches(&command.clone().try_get_matches_from(all)?)
        };
        parse(&words).map_err(|cause| {
            let (at, cause) = (1..=words.len())
                .find_map(|len| Some((words[len - 1].0.clone(), parse(&words[..len]).err()?)))
                .unwrap_or((header, cause));
            let text = cause.to_string();
            let first_paragraph = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
            (at, Vec::from_iter(first_paragraph.split_whitespace()).join(" "))
        })
    }
}

#[test]
fn each_mistake_is_found_on_its_line() {
    let good = "\u{feff}[[job]]\r\nname = 'a'\r\npaths = ['/']\r\nbefore = '''\r\necho x\r\necho y'''\r\n";
    let printed = parse(good).ok().unwrap()[0].before.as_ref().unwrap().command("a").output().unwrap().stdout;
    assert_eq!(printed, b"x\ny\n");
    assert!(parse(include_str!("../../../../../packaging/etc/jobs.toml")).is_ok());
    for (wrong, problem) in [
        ("exlude = []", "unknown field `exlude`"),
        ("exclude = ['~/tmp']", "~/tmp"),
        ("exclude_file = ['list']", "whole path"),
        ("exclude_larger_than = 'big'", "write a size"),
        ("options = ['--limit-reed=1']", "--limit-reed"),
        ("options = ['--limit-read 1']", "one word"),
        ("options = ['--dry-run']", "must save something"),
        ("stop_at = '6pm'", "time of day"),
        ("hours = '22:00'", "22:00-06:00"),
        ("for_each = ['x']", "`dump`"),
        ("after_snapshot = 'x'", "`snapshot = true`"),
        ("[[job]]\nname = 'a'\npaths = ['/b']", "same name"),
        ("[[job]]\nname = 'b'", "`paths` or `dump`"),
        ("[[job]]\nname = 'b'\ndump = 'x'", "`save_as`"),
    ] {
        let text = format!("{good}{wrong}\n");
        let (span, found) = parse(&text).err().expect(wrong);
        assert!(text[..span.start].matches('\n').count() == 6 && found.contains(problem), "{wrong}: {found}");
    }
}
