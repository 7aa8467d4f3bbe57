//! A snapshot records its flaws as text. This tells their kinds apart.

use std::{path::PathBuf, sync::LazyLock};

use crate::report::Flaw;

/// Whether the file is in the snapshot, but its bytes are no use.
pub fn is_bad_copy(problem: &str) -> bool {
    static KINDS: LazyLock<[String; 3]> = LazyLock::new(|| {
        [Flaw::ChangedWhileRead, Flaw::Placeholder, Flaw::LogLeftOut(PathBuf::new())]
            .map(|kind| opening(&kind))
    });
    KINDS.iter().any(|kind| problem.starts_with(kind))
}

/// A record names only its first flaws, and a restore must know a bad copy, or it would replace a sound file with it.
pub fn goes_first(path: &[u8], problem: &str) -> bool {
    is_bad_copy(problem) || path == b"/"
}

/// Its text up to the empty path that it names, if it names one.
fn opening(kind: &Flaw) -> String {
    kind.to_string().split("\"\"").next().unwrap_or_default().into()
}

/// Whether a spot check has found the earlier snapshots wrong, so that this one has read the file whole, and has it right.
pub fn is_of_earlier_snapshots(problem: &str) -> bool {
    let kinds = [Flaw::ChangedUnseen, Flaw::BitmapMissedChange, Flaw::ChangeMissed(PathBuf::new())];
    kinds.iter().any(|kind| problem.starts_with(&opening(kind)))
}

#[test]
fn only_what_a_spot_check_has_mended_counts_as_right() {
    let mended = [Flaw::ChangedUnseen, Flaw::BitmapMissedChange, Flaw::ChangeMissed("/cache/note".into())];
    assert!(mended.iter().all(|flaw| is_of_earlier_snapshots(&flaw.to_string())));
    let others = [Flaw::ChangedWhileRead, Flaw::Placeholder, rustix::io::Errno::IO.into()];
    assert!(!others.iter().any(|flaw| is_of_earlier_snapshots(&flaw.to_string())));
}
