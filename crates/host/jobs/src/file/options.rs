//! A job's `options`, which have the names that `cairn backup` gives them.

use std::{fmt::Display, path::PathBuf};

use cairn_units::{parse_bytes, parse_name, parse_past_date};

use crate::{Files, Options, Verbosity, values};

/// Applies one word, such as `--limit-read=50MB`.
pub fn apply(word: &str, files: &mut Files, options: &mut Options) -> Result<(), String> {
    let (name, value) = word.split_once('=').map_or((word, None), |(name, value)| (name, Some(value)));
    if !name.starts_with("--") || name == "--" || name.contains(' ') {
        return Err("write each option as one word, such as \"--limit-read=50MB\"".into());
    }
    let word = Word { name, value };
    match name {
        "--files-from" => files.files_from.push(word.path()?),
        "--read-from" => files.read_from.push(word.value(values::stand_in)?),
        "--exclude" => files.exclude.push(word.value(pattern)?),
        "--exclude-file" => files.exclude_files.push(word.path()?),
        "--exclude-caches" => files.exclude_caches = word.switch()?,
        "--exclude-if-present" => files.exclude_if_present.push(word.value(values::marker)?),
        "--exclude-larger-than" => word.once(&mut files.exclude_larger_than, parse_bytes)?,
        "--one-file-system" => files.one_file_system = word.switch()?,
        "--stop-at" => word.once(&mut options.stop_at, str::parse)?,
        "--time" => word.once(&mut options.time, parse_past_date)?,
        "--machine" => word.once(&mut options.machine, parse_name)?,
        "--accept-loss" => options.accept_loss.push(word.path()?),
        "--allow-empty" => options.allow_empty = word.switch()?,
        "--allow-empty-dump" => options.allow_empty_dump = word.switch()?,
        "--tag" => options.tags.extend(word.value(tags)?),
        "--label" => options.labels.extend(word.value(tags)?),
        "--force" => options.force = word.switch()?,
        "--trust-timestamps" => options.trust_timestamps.push(word.path()?),
        "--trust-pipe" => options.trust_pipe = word.switch()?,
        "--no-verify-reuse" => options.no_verify_reuse = word.switch()?,
        "--share-closed-folders" => options.share_closed_folders = word.switch()?,
        "--verbose" | "--quiet" if options.verbosity != Verbosity::Normal => {
            return Err("give --verbose or --quiet, once".into());
        }
        "--verbose" => options.verbosity = word.switch().map(|_| Verbosity::Verbose)?,
        "--quiet" => options.verbosity = word.switch().map(|_| Verbosity::Quiet)?,
        "--checkpoint-interval" => word.once(&mut options.checkpoint_interval, values::interval)?,
        "--limit-upload" => word.once(&mut options.limit_upload, values::limit)?,
        "--limit-read" => word.once(&mut options.limit_read, values::limit)?,
        "--base-cache" => word.once(&mut options.base_cache, parse_bytes)?,
        "--dry-run" => return Err("a job must save something; try it with `cairn backup --dry-run`".into()),
        "--nbd" | "--bitmap" | "--next-bitmap" | "--exported-bitmap" | "--marked-only" => {
            return Err(format!("whatever exports the disk must run `cairn backup {name}` itself"));
        }
        "--job" => return Err("write the job's `name` in place of --job".into()),
        "--stdin-from-command" | "--stdin-filename" => {
            return Err(format!("write `dump` and `save_as` in place of {name}"));
        }
        _ => return Err(format!("unknown option {name}; `cairn backup --help` lists them")),
    }
    if !options.trust_timestamps.is_empty() && (options.force || options.time.is_some()) {
        return Err("--trust-timestamps can't be used with --force or --time".into());
    }
    Ok(())
}

pub fn pattern(text: &str) -> Result<String, String> {
    cairn_backup::Patterns::new(&[text.into()], &[""; 0]).map(|_| text.into()).map_err(|cause| cause.message)
}

fn tags(text: &str) -> Result<Vec<String>, String> {
    text.split(',').map(values::tag).collect()
}

struct Word<'a> {
    name: &'a str,
    value: Option<&'a str>,
}

impl Word<'_> {
    fn switch(&self) -> Result<bool, String> {
        self.value.map_or(Ok(true), |_| Err(format!("{} takes no value", self.name)))
    }

    fn value<T, E: Display>(&self, parse: impl Fn(&str) -> Result<T, E>) -> Result<T, String> {
        let name = self.name;
        let text = self.value.filter(|text| !text.is_empty());
        let text =
            text.ok_or_else(|| format!("{name} needs a value in the same word, as in \"{name}=VALUE\""))?;
        parse(text).map_err(|cause| format!("invalid value {text:?} for {name}: {cause}"))
    }

    fn path(&self) -> Result<PathBuf, String> {
        self.value(str::parse)
    }

    fn once<T, E: Display>(
        &self,
        field: &mut Option<T>,
        parse: impl Fn(&str) -> Result<T, E>,
    ) -> Result<(), String> {
        field.replace(self.value(parse)?).map_or(Ok(()), |_| Err(format!("{} is given twice", self.name)))
    }
}
