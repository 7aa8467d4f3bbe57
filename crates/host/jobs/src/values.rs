//! Reads the values of a job's options, for the command line and for the file of jobs alike.

use std::{path::PathBuf, time::Duration};

use cairn_client::Options;

/// Tags are kept in the ledger, which every node holds in memory.
const MAX_TAG_BYTES: usize = 100;

pub fn tag(text: &str) -> Result<String, String> {
    let tag = text.trim();
    let is_valid = (1..=MAX_TAG_BYTES).contains(&tag.len()) && !tag.contains(char::is_control);
    is_valid
        .then(|| tag.into())
        .ok_or_else(|| format!("a tag has 1 to {MAX_TAG_BYTES} bytes of printable text"))
}

pub fn stand_in(text: &str) -> Result<(PathBuf, PathBuf), String> {
    let both = text.split_once('=').filter(|(path, folder)| !path.is_empty() && !folder.is_empty());
    both.map(|(path, folder)| (path.into(), folder.into()))
        .ok_or_else(|| "write the path to save, and the folder to read, such as /home=/mnt/snapshot".into())
}

pub fn marker(text: &str) -> Result<String, String> {
    let is_name = !["", ".", ".."].contains(&text) && !text.contains('/');
    is_name.then(|| text.into()).ok_or_else(|| "write a file's name, such as .nobackup".into())
}

pub fn interval(text: &str) -> Result<Duration, String> {
    Some(cairn_units::parse_duration_up_to(Options::MAX_CHECKPOINT_INTERVAL, text)?)
        .filter(|interval| !interval.is_zero())
        .ok_or_else(|| "it must be above zero".into())
}

pub fn limit(text: &str) -> Result<u64, String> {
    Some(cairn_units::parse_bytes(text)?)
        .filter(|&bytes| bytes > 0)
        .ok_or_else(|| "for no limit, leave the option out".into())
}
