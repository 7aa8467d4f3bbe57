//! Turns the `backup.conf` of releases before 0.3.0 into a file of jobs. The package runs this once, at installation.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use cairn_core::{Context as _, Result, ensure, error};
use clap::{CommandFactory, parser::ValueSource};
use toml::Value;

use crate::{Cli, exit::Exit, output, settings_file};

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds backup.conf
    folder: PathBuf,
}

type Variables = BTreeMap<String, String>;

/// Each step can be repeated, and the copy that marks the conversion comes last. No file loses what it held. `backup.conf` stays,
/// since a machine that goes back to 0.4.0 needs it.
pub fn run(Args { folder }: Args) -> Result<Exit> {
    let [old, converted, jobs, environment] =
        ["backup.conf", "backup.conf.converted", "jobs.toml", "environment"].map(|name| folder.join(name));
    let text = fs::read(&old).context(|| format!("can't read {old:?}"))?;
    if fs::read(&converted).is_ok_and(|earlier| earlier == text) {
        return Ok(Exit::Complete);
    }
    // Configuration management may put the old file back, long after more jobs have been added to the new one.
    ensure!(
        !converted.exists(),
        Invalid,
        "{old:?} was converted before, and only {jobs:?} is used; delete the old file, or to convert it again, {converted:?}"
    );
    let mut variables = variables(&String::from_utf8_lossy(&text));
    let job = job(&mut variables);
    if !variables.is_empty() {
        let line = |(name, value): (&String, &String)| {
            format!("{name}=\"{}\"\n", value.replace('\\', "\\\\").replace('"', "\\\""))
        };
        let own = environment.exists().then(|| fs::read_to_string(&environment)).transpose();
        let own = own
            .context(|| format!("can't read {environment:?}"))?
            .map(|own| own.trim_end().to_owned() + "\n");
        let all = String::from_iter(own.into_iter().chain(variables.iter().map(line)));
        settings_file::write_private(&environment, &all)?;
    }
    if jobs.exists() {
        let names = ["jobs.toml.unused".into()]
            .into_iter()
            .chain((2..).map(|count| format!("jobs.toml.unused.{count}")));
        let unused = names.map(|name| folder.join(name)).find(|path| !path.exists()).expect("one is free");
        fs::rename(&jobs, &unused).context(|| format!("can't rename {jobs:?}"))?;
        output::note(&format!(
            "the earlier {jobs:?} is now {unused:?}; copy back any job of it that you ran yourself"
        ));
    }
    // A file without a job fails each night, where the packaged one would save what nobody has asked for.
    let head =
        "# Converted from backup.conf, which is no longer used. After a change, run `cairn run --check`.";
    let body = job
        .as_deref()
        .unwrap_or("# That file had a mistake. Write its job here, as /usr/share/doc/cairn/jobs.md shows.\n");
    settings_file::write_private(&jobs, &format!("{head}\n\n{body}"))?;
    fs::copy(&old, &converted).context(|| format!("can't copy {old:?}"))?;
    job.map_err(|problem| error!(Invalid, "{old:?} has a mistake, so write its job in {jobs:?}: {problem}"))?;
    cairn_jobs::file::check(&jobs)?;
    output::print(&format!("converted {old:?} to {jobs:?}")).map(|()| Exit::Complete)
}

/// Takes the job out of `variables`, and adds the global options that it had.
fn job(variables: &mut Variables) -> Result<String, String> {
    let [options, paths] =
        ["OPTIONS", "PATHS"].map(|name| words(&variables.remove(name).unwrap_or_default()));
    let line =
        ["cairn", "backup"].map(String::from).into_iter().chain(options).chain(["--".into()]).chain(paths);
    let mut cli = Cli::command();
    let parsed = cli.try_get_matches_from_mut(line).map_err(|cause| cause.to_string())?;
    let (parsed, backup) =
        parsed.subcommand_matches("backup").zip(cli.find_subcommand("backup")).expect("it was named");
    let (mut job, mut options, mut paths) = (toml::Table::new(), Vec::new(), Vec::new());
    let mut save_as = "stdin".to_owned();
    for argument in backup.get_arguments() {
        let id = argument.get_id().as_str();
        if !parsed.try_contains_id(id).unwrap_or(false)
            || parsed.value_source(id) != Some(ValueSource::CommandLine)
        {
            continue;
        }
        for value in
            parsed.get_raw(id).into_iter().flatten().map(|value| value.to_string_lossy().into_owned())
        {
            match argument.get_long() {
                None => paths.push(value),
                Some(_) if argument.is_global_set() => {
                    variables.extend(argument.get_env().map(|name| (name.to_string_lossy().into(), value)));
                }
                Some("job") => _ = job.insert("name".into(), value.into()),
                Some("stdin-filename") => save_as = value,
                Some("stdin-from-command") => {}
                Some(name) if argument.get_action().takes_values() => {
                    options.push(format!("--{name}={value}"))
                }
                Some(name) => options.push(format!("--{name}")),
            }
        }
    }
    // The unit ran in `/`.
    let whole = |path: &String| Value::from(Path::new("/").join(path).to_string_lossy().into_owned());
    if parsed.get_flag("stdin_from_command") {
        let quoted = Vec::from_iter(paths.iter().map(|word| format!("'{}'", word.replace('\'', "'\\''"))));
        job.extend([("dump".into(), quoted.join(" ").into()), ("save_as".into(), whole(&save_as))]);
    } else {
        job.insert("paths".into(), Value::Array(paths.iter().map(whole).collect()));
        job.extend((!job.contains_key("name")).then(|| ("unnamed_series".into(), true.into())));
    }
    job.entry("name").or_insert("backup".into());
    job.insert("options".into(), options.into());
    Ok(format!("[[job]]\n{job}"))
}

/// As systemd reads an `EnvironmentFile`. See systemd.exec(5).
fn variables(text: &str) -> Variables {
    let (mut found, mut rest) = (Variables::new(), text.trim_start_matches('\u{feff}').chars().peekable());
    let is_line_end = |letter: &char| matches!(letter, '\n' | '\r');
    while rest.peek().is_some() {
        let name =
            String::from_iter(std::iter::from_fn(|| rest.next_if(|it| !is_line_end(it) && *it != '=')));
        let name = name.trim();
        if name.starts_with(['#', ';']) || rest.next_if_eq(&'=').is_none() {
            rest.find(is_line_end);
            continue;
        }
        // Quotes count only until the first plain letter, and blanks only before the last.
        let (mut value, mut kept_len, mut quote, mut is_plain) = (String::new(), 0, None, false);
        while let Some(letter) = rest.next_if(|it| quote.is_some() || !is_line_end(it)) {
            match (letter, quote) {
                (_, Some(open)) if letter == open => quote = None,
                ('"' | '\'', None) if !is_plain => quote = Some(letter),
                (' ' | '\t', None) => {
                    value.extend(is_plain.then_some(letter));
                    continue;
                }
                ('\\', None | Some('"')) => match rest.next() {
                    Some('\n') | None => {}
                    Some(next) if quote.is_none() || "\"\\`$".contains(next) => value.push(next),
                    Some(next) => value.extend(['\\', next]),
                },
                _ => value.push(letter),
            }
            is_plain |= quote.is_none() && !"\"'".contains(letter);
            kept_len = value.len();
        }
        value.truncate(kept_len);
        found.insert(name.into(), value);
    }
    found
}

/// As systemd splits a `$VARIABLE` in a command line.
fn words(text: &str) -> Vec<String> {
    let (mut words, mut word, mut quote, mut letters) = (Vec::new(), None::<String>, None, text.chars());
    while let Some(letter) = letters.next() {
        if quote.is_none() && letter.is_ascii_whitespace() {
            words.extend(word.take());
            continue;
        }
        let word = word.get_or_insert_default();
        match letter {
            _ if quote == Some(letter) => quote = None,
            '"' | '\'' if quote.is_none() => quote = Some(letter),
            '\\' => word.extend(letters.next()),
            _ => word.push(letter),
        }
    }
    words.into_iter().chain(word).collect()
}

#[test]
fn values_and_words_are_read_as_systemd_reads_them() {
    let text = "# A=1\r\n; B\r\nC = x 'y' \r\nD=\"'/a b' \\\n \\\"c\\\" \\d\"\nE='1\n2'\nF=a\\\nb\nG";
    let found = variables(text);
    let expected = [("C", "x 'y'"), ("D", "'/a b'  \"c\" \\d"), ("E", "1\n2"), ("F", "ab")];
    assert_eq!(found, Variables::from(expected.map(|(name, value)| (name.into(), value.into()))));
    assert_eq!(words(&found["D"]), ["/a b", "c", "d"]);
}
