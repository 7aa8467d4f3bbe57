//! Reads the file of jobs. Every mistake that can be seen in it is found here, with its line, before anything runs.

mod guests;
mod options;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, ops::Range, path::Path, time::Duration};

use cairn_core::{Context, Error, Result, error, escape_path};
use serde::Deserialize;
use toml::Spanned;

use crate::{Dump, Files, Input, Job, Names, Options, Script, Snapshot, values};

/// One dump that hangs mustn't cost the others their snapshot. The packaged units end a run after two silent hours.
const DUMP_TIMEOUT: Duration = Duration::from_secs(3600);
/// A change of leader takes seconds, and a dead node or a slow line can hold one pack up for minutes.
const DUMP_STALL_TIMEOUT: Duration = Duration::from_secs(15 * 60);

type Text = Option<Spanned<String>>;
type Texts = Vec<Spanned<String>>;
type Commands = Option<Spanned<OneOrMore>>;
/// Where it is in the file, and what is wrong there.
type Mistake = (Range<usize>, String);

#[derive(Deserialize)]
#[serde(untagged, expecting = "write a command in quotes, or a list of such commands")]
enum OneOrMore {
    One(String),
    More(Vec<String>),
}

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
    before: Commands,
    after: Commands,
    /// Lets commands use any of bash's idioms without flawing the snapshot. It is off because a failure can then pass unseen.
    /// Turn it on for commands that check their own steps. See `journal/commands-run-as-written.md`.
    plain_bash: bool,
    unnamed_series: bool,
    hours: Text,
    every: Text,
    stop_at: Text,
    /// Reads each volume as of one instant. It is off because it needs root, and free space on LVM, Btrfs or ZFS. Turn it on for
    /// files that must match each other, such as a database's. See `journal/volume-snapshots.md`.
    snapshot: bool,
    snapshot_size: Text,
    read_live: Texts,
    after_snapshot: Commands,
    dump: Commands,
    dump_timeout: Text,
    dump_stall_timeout: Text,
    save_as: Text,
    for_each: Texts,
    for_each_from: Commands,
    guests: Text,
    skip: Texts,
    scratch: Text,
    freeze: Option<Spanned<bool>>,
}

/// Fails if the file has a mistake that leaves its meaning in doubt.
pub fn read(path: &Path) -> Result<Vec<Job>> {
    read_with(path, false)
}

/// Also fails for the mistakes that would cost only one job its backup. A run must not let those stop the others.
pub fn check(path: &Path) -> Result<Vec<Job>> {
    read_with(path, true)
}

fn read_with(path: &Path, is_strict: bool) -> Result<Vec<Job>> {
    let text = std::fs::read_to_string(path)
        .context(|| format!("can't read {} as UTF-8 text", escape_path(path)))?;
    parse(&text, is_strict).map_err(|mistake| describe(path, &text, mistake))
}

fn describe(path: &Path, text: &str, (span, problem): Mistake) -> Error {
    let line = text.bytes().take(span.start).filter(|&byte| byte == b'\n').count() + 1;
    // Text that was copied from a page may look right, and not be.
    let is_copied =
        text.lines().nth(line - 1).is_some_and(|line| line.contains(['\u{a0}', '\u{2018}', '\u{201c}']));
    let hint =
        if is_copied { "; the line has a no-break space or curly quotes, so type it again" } else { "" };
    error!(Invalid, "{}, line {line}: {problem}{hint}", escape_path(path))
}

fn parse(text: &str, is_strict: bool) -> Result<Vec<Job>, Mistake> {
    let file: File =
        toml::from_str(text).map_err(|cause| (cause.span().unwrap_or_default(), cause.message().into()))?;
    if file.job.is_empty() {
        return Err((0..0, "the file has no job; begin each with [[job]]".into()));
    }
    let mut names = BTreeSet::new();
    let job = |written: &Spanned<Written>| {
        let job = written.get_ref().to_job(written.span(), is_strict)?;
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

fn each<T, E: ToString>(texts: &Texts, parse: impl Fn(&str) -> Result<T, E>) -> Result<Vec<T>, Mistake> {
    texts.iter().map(|text| parse(text.get_ref()).map_err(|cause| (text.span(), cause.to_string()))).collect()
}

fn refuse(found: impl IntoIterator<Item = Range<usize>>, problem: &str) -> Result<(), Mistake> {
    found.into_iter().next().map_or(Ok(()), |span| Err((span, problem.into())))
}

fn spans<'t, T: 't>(values: impl IntoIterator<Item = &'t Spanned<T>>) -> impl Iterator<Item = Range<usize>> {
    values.into_iter().map(Spanned::span)
}

fn whole_path(text: &str) -> Result<std::path::PathBuf, &'static str> {
    text.starts_with('/').then(|| text.into()).ok_or("write the whole path, from /")
}

/// A name may hold these signs too, so they count only where no file has it.
fn is_wildcard(path: &str) -> bool {
    path.contains(['*', '?', '[', '{'])
        && Path::new(path).symlink_metadata().is_err_and(|cause| cause.kind() == std::io::ErrorKind::NotFound)
}

impl Written {
    fn to_job(&self, header: Range<usize>, is_strict: bool) -> Result<Job, Mistake> {
        let lacks = |what: &str| (header.clone(), format!("this job needs {what}"));
        let scripts = |key, commands| self.scripts(key, commands, is_strict);
        let name = value(&self.name, cairn_units::parse_name)?.ok_or_else(|| lacks("a `name`"))?;
        let (mut files, mut options) = (self.files()?, Options::default());
        for word in &self.options {
            options::apply(word.get_ref(), &mut files, &mut options)
                .map_err(|problem| (word.span(), problem))?;
        }
        options.stop_at = value(&self.stop_at, str::parse)?.or(options.stop_at);
        refuse(
            spans(self.paths.iter().filter(|path| is_strict && is_wildcard(path.get_ref()))),
            "no file has this name, and `paths` takes no wildcards; name the folder above, and `exclude` what you don't want",
        )?;
        if self.snapshot {
            let size_bytes = value(&self.snapshot_size, cairn_units::parse_bytes)?;
            files.snapshot = Some(Snapshot {
                size_bytes,
                read_live: each(&self.read_live, whole_path)?,
                after: scripts("after_snapshot", &self.after_snapshot)?,
            });
        } else {
            refuse(
                spans(&self.snapshot_size).chain(spans(&self.read_live)).chain(spans(&self.after_snapshot)),
                "this needs `snapshot = true`",
            )?;
        }
        let input = match &self.dump {
            _ if let Some(guests) = self.guests(&files, &header)? => guests,
            Some(_) if self.snapshot => return Err(lacks("either `dump` or `snapshot`, not both")),
            Some(_) if self.unnamed_series => {
                return Err(lacks("either `dump` or `unnamed_series`, not both"));
            }
            Some(_) => {
                refuse(spans(&self.paths), "a job has either `paths` or `dump`; make two jobs")?;
                let of_files =
                    [&self.files_from, &self.exclude, &self.exclude_file, &self.exclude_if_present];
                let of_files = spans(of_files.into_iter().flatten().chain(&self.exclude_larger_than));
                refuse(
                    of_files.chain((files != Files::default()).then(|| header.clone())),
                    "a job with `dump` reads no files, so it can't list or exclude any",
                )?;
                let has_list = !self.for_each.is_empty() || self.for_each_from.is_some();
                value(&self.save_as, whole_path)?;
                let names = value(&self.save_as, |text| Names::parse(text, has_list))?;
                let item =
                    |text: &str| (!text.is_empty()).then(|| text.into()).ok_or("an item can't be empty");
                Input::Dump(Dump {
                    names: names.ok_or_else(|| lacks("`save_as`, the dump's path in the snapshot"))?,
                    scripts: scripts("dump", &self.dump)?,
                    items: each(&self.for_each, item)?,
                    listers: scripts("for_each_from", &self.for_each_from)?,
                    timeout: value(&self.dump_timeout, cairn_units::parse_duration)?
                        .or(has_list.then_some(DUMP_TIMEOUT))
                        .filter(|timeout| !timeout.is_zero()),
                    stall_timeout: value(&self.dump_stall_timeout, cairn_units::parse_duration)?
                        .or(Some(DUMP_STALL_TIMEOUT))
                        .filter(|timeout| !timeout.is_zero()),
                })
            }
            None if files.paths.is_empty() && files.files_from.is_empty() => {
                return Err(lacks("`paths` or `dump`"));
            }
            None => {
                let of_dumps = spans(
                    self.for_each
                        .iter()
                        .chain(&self.save_as)
                        .chain(&self.dump_timeout)
                        .chain(&self.dump_stall_timeout),
                )
                .chain(spans(&self.for_each_from));
                refuse(of_dumps, "this needs a `dump` command")?;
                Input::Files(files)
            }
        };
        Ok(Job {
            name: Some(name),
            input,
            options,
            before: scripts("before", &self.before)?,
            after: scripts("after", &self.after)?,
            hours: value(&self.hours, str::parse)?,
            every: value(&self.every, str::parse)?,
            has_unnamed_series: self.unnamed_series,
        })
    }

    fn files(&self) -> Result<Files, Mistake> {
        Ok(Files {
            paths: each(&self.paths, whole_path)?,
            files_from: each(&self.files_from, whole_path)?,
            exclude: each(&self.exclude, options::pattern)?,
            exclude_files: each(&self.exclude_file, whole_path)?,
            exclude_caches: self.exclude_caches,
            exclude_if_present: each(&self.exclude_if_present, values::marker)?,
            exclude_larger_than: value(&self.exclude_larger_than, cairn_units::parse_bytes)?,
            one_file_system: self.one_file_system,
            ..Files::default()
        })
    }

    fn scripts(&self, key: &str, commands: &Commands, is_strict: bool) -> Result<Vec<Script>, Mistake> {
        let Some(commands) = commands else { return Ok(Vec::new()) };
        let named = match commands.get_ref() {
            OneOrMore::One(text) => vec![(format!("`{key}`"), text)],
            OneOrMore::More(texts) if texts.is_empty() && key == "dump" => {
                return Err((commands.span(), "this list needs a command".into()));
            }
            OneOrMore::More(texts) => (1..).map(|number| format!("`{key}` #{number}")).zip(texts).collect(),
        };
        let script = |(name, text): (String, &String)| {
            // A file from Windows has its line ends inside the long strings too, where a shell would take them for letters.
            let script = Script { name, text: text.replace("\r\n", "\n"), is_plain: self.plain_bash };
            if is_strict {
                script.check_syntax().map_err(|problem| (commands.span(), problem))?;
            }
            Ok(script)
        };
        named.into_iter().map(script).collect()
    }
}
