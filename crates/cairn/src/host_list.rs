//! Files that list hosts.

use std::{collections::BTreeSet, fs, io, path::Path};

use cairn_core::{Context, Result, check_name, ensure};

use crate::output;

/// The file has one name a line, and `-` is standard input. The names come in its order, each once.
pub fn read(path: &Path) -> Result<Vec<String>> {
    let read = || {
        let text = if path == "-" { io::read_to_string(io::stdin())? } else { fs::read_to_string(path)? };
        let (mut names, mut seen) = (Vec::new(), BTreeSet::new());
        for (line, number) in text.trim_start_matches('\u{feff}').lines().map(str::trim).zip(1..) {
            if !line.is_empty() && !line.starts_with('#') && seen.insert(line) {
                check_name(line).context(|| format!("line {number}"))?;
                names.push(line.to_owned());
            }
        }
        ensure!(!names.is_empty(), Invalid, "it names no host");
        Ok(names)
    };
    read().context(|| output::path(path))
}
