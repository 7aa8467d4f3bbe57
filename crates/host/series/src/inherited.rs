//! Recognises the series that 0.3.0 and 0.4.0 began, so that a job carries on in them.
//!
//! Those releases left dates out of what they hashed. That isn't repeated here, so a job with a date in a tag or a command finds no
//! such series, just as it finds none of its own from the night before.

use std::collections::BTreeSet;

use cairn_content::similar_names::undated;
use cairn_core::SourceId;
use cairn_format::keys::HostKeys;

use super::{Job, Past, hash};

/// The id of the job's series, if that began with the paths that the job has now.
pub fn source(job: &Job, keys: &HostKeys) -> SourceId {
    let paths = BTreeSet::from_iter(&job.paths);
    SourceId(hash(keys, "series", &(&job.machine, &job.name, recipe(job, keys), paths, 0u32)))
}

/// Whether `past`, which has the job's machine and name, also has the rest of what makes the job.
pub fn has_recipe(job: &Job, keys: &HostKeys, past: &Past) -> bool {
    if job.guest.is_some() {
        return false;
    }
    // A pipe's recipe had the command lines of its callers, and the second pipe of a night got a tag.
    let is_counter =
        |tag: &str| tag.strip_prefix("pipe-").is_some_and(|number| number.parse::<u32>().is_ok());
    let had_pipe = || {
        let (had, has) =
            (BTreeSet::from_iter(past.details.tags.clone()), BTreeSet::from_iter(job.all_tags()));
        has.is_subset(&had) && had.difference(&has).all(|tag| is_counter(tag))
    };
    past.private.recipe == recipe(job, keys)
        || past.feeder.is_some() && !past.private.is_stream && !job.is_stream && had_pipe()
}

/// For a job that begins a series: the last series in which 0.4.0 saved a dump under its name, if it saw several feeders there.
///
/// Such dumps must not come to expire each other just because their tag has a date, or their command has been changed. A job that
/// has gained a tag has been split, and a dump of the file of jobs is one thing.
pub fn mixed_namesake(job: &Job, past: &[Past]) -> Option<SourceId> {
    fn dateless(words: &[impl AsRef<[u8]>]) -> BTreeSet<Vec<u8>> {
        words.iter().map(|word| undated(word.as_ref())).collect()
    }
    let (tags, paths) = (dateless(&job.tags), dateless(&job.paths));
    let is_forerunner = |Past { feeder, private, details, .. }: &&Past| {
        feeder.is_some()
            && (&private.machine, &private.job) == (&job.machine, &job.name)
            && tags.is_subset(&dateless(&details.tags))
            && if job.is_stream {
                job.command.is_some()
            } else {
                !paths.is_disjoint(&dateless(&details.paths))
            }
    };
    let mut dumps = past.iter().filter(is_forerunner);
    let newest = dumps.clone().max_by_key(|past| past.precedence)?;
    dumps.any(|past| past.feeder != newest.feeder).then_some(newest.source)
}

pub(super) fn recipe(job: &Job, keys: &HostKeys) -> u64 {
    let words = match &job.command {
        Some(command) => [&command.words[..], std::slice::from_ref(&command.folder)].concat(),
        // Every dump of the file of jobs had this word for its command.
        None if job.is_stream => vec![b"dump".to_vec(), Vec::new()],
        None if job.name.is_some() => vec![Vec::new()],
        None => [&job.options[..], &[Vec::new()]].concat(),
    };
    let tags = BTreeSet::from_iter(job.tags.iter().map(|tag| tag.as_bytes().to_vec()));
    hash(keys, "recipe 3", &(job.is_stream, words, tags))
}
