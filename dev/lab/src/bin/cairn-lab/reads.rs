//! Every command that reads a snapshot, each from an empty cache.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result};
use cairn_lab::{
    fleet::write,
    harness::{Finished, Process},
    manifest::Manifest,
    parallel::{self, cores},
};

use crate::{
    spread,
    tools::{Reading, Selection, Source, Tool},
};

/// As many as a host keeps.
const SNAPSHOTS_A_HOST: usize = 28;

#[derive(clap::Args)]
pub struct Args {
    /// The tree to back up. It isn't changed
    tree: PathBuf,
    /// A folder in the tree, for the commands that read only a part
    #[arg(long)]
    part: PathBuf,
    /// How many tiny snapshots of other hosts to add first
    #[arg(long, default_value_t = 0)]
    snapshots: usize,
    #[command(flatten)]
    selection: Selection,
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// Where to put the stores and the restores [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<()> {
    let scratch = tempfile::tempdir_in(args.dir.clone().unwrap_or_else(std::env::temp_dir))?;
    let tree = args.tree.canonicalize()?;
    let (source, part) = (Source { host: "reads", path: &tree }, tree.join(&args.part));
    let part = part.to_str().context("--part must be UTF-8")?;
    let mut tools = Vec::new();
    for (number, label) in args.selection.tools.iter().enumerate() {
        let tool = args.selection.start(label, &scratch.path().join(number.to_string()))?;
        tool.enrol(&[source.host])?;
        add_snapshots(&*tool, args.snapshots, &scratch.path().canonicalize()?.join("tiny"))?;
        let snapshots = [tool.backup(source, 0)?.snapshot, tool.backup(source, 1)?.snapshot];
        tools.push((label, Manifest::with(&tree, tool.detail())?, tool, snapshots));
    }

    let mut figures: BTreeMap<String, [Vec<f64>; 2]> = BTreeMap::new();
    let mut note = |what: String, finished: Finished| {
        let values = [finished.elapsed.as_secs_f64(), finished.cpu.as_secs_f64()];
        figures.entry(what).or_default().iter_mut().zip(values).for_each(|(all, value)| all.push(value));
    };
    let fresh = || {
        rustix::fs::sync();
        tempfile::tempdir_in(scratch.path())
    };
    for _ in 0..args.runs {
        note(
            "restore: cp -a".into(),
            Process::run(Command::new("cp").arg("-a").arg(&tree).arg(fresh()?.path()))?.ok()?,
        );
        for (label, manifest, tool, [old, new]) in &tools {
            let folder = fresh()?;
            let (restored, finished) = tool.restore(source, new, folder.path())?;
            manifest.expect_same(&Manifest::with(&restored, tool.detail())?)?;
            note(format!("restore: {label}"), finished);
            for what in Reading::ALL {
                let folder = tempfile::tempdir_in(scratch.path())?;
                if let Some(command) = tool.reading(what, [old, new], part, folder.path()) {
                    // One tool's crash shouldn't cost all the other figures.
                    match Process::run(&mut without_output(&command))?.ok() {
                        Ok(finished) => note(format!("{what:?}: {label}"), finished),
                        Err(failure) => println!("{what:?}: {label} FAILED: {failure}"),
                    }
                }
            }
        }
    }
    println!("command: seconds; the client's processor seconds");
    for (what, values) in figures {
        println!("{what}: {}", values.map(|values| spread(&values)).join("; "));
    }
    Ok(())
}

fn add_snapshots(tool: &dyn Tool, count: usize, folder: &Path) -> Result<()> {
    let names: Vec<_> = (0..count.div_ceil(SNAPSHOTS_A_HOST)).map(|number| format!("tiny{number}")).collect();
    if !names.is_empty() {
        tool.enrol(&names.iter().map(String::as_str).collect::<Vec<_>>())?;
    }
    let back_up = |host: &String| {
        let path = folder.join(host);
        for night in 0..SNAPSHOTS_A_HOST as u64 {
            write(&path.join("file"), format!("{host} {night}").as_bytes())?;
            tool.backup(Source { host, path: &path }, night)?;
        }
        Ok(fs::remove_dir_all(path)?)
    };
    parallel::map(&names, cores(), back_up).map(drop)
}

/// An archive of the whole tree would otherwise be kept in memory.
fn without_output(command: &Command) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"exec "$0" "$@" >/dev/null"#]).arg(command.get_program()).args(command.get_args());
    shell.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    shell
}
