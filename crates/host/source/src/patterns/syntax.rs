//! Reads one exclude pattern, and refuses those that can't do what their writer meant.

use std::mem;

use super::glob::Glob;

const MAX_PATTERN_BYTES: usize = 4096;
/// Linux allows no longer name, in bytes or, on file systems from Windows, in characters.
const MAX_NAME_CHARACTERS: usize = 255;
/// Each pair of braces multiplies them.
const MAX_ALTERNATIVES: usize = 1024;

/// A pattern without braces.
pub struct Pattern {
    /// From the root. A pattern that isn't anchored begins with `**`.
    pub names: Vec<Glob>,
    pub is_negated: bool,
    pub is_for_folders: bool,
}

/// Gives one pattern for each choice among its braces.
pub fn parse(text: &str) -> Result<Vec<Pattern>, &'static str> {
    let (is_negated, text) = text.strip_prefix('!').map_or((false, text), |rest| (true, rest));
    let text = trim_end(text);
    refuse_mistakes(text)?;
    alternatives(text)?.iter().map(|text| without_braces(text, is_negated)).collect()
}

/// Keeps a space that follows a backslash.
fn trim_end(text: &str) -> &str {
    let trimmed = text.trim_end();
    let backslashes = trimmed.bytes().rev().take_while(|&byte| byte == b'\\').count();
    let is_escaped = backslashes % 2 == 1 && text[trimmed.len()..].starts_with(' ');
    &text[..trimmed.len() + usize::from(is_escaped)]
}

/// A name could begin in most of these ways, but far more likely the pattern was written for a shell or for
/// another program. A backslash in front says that it wasn't.
fn refuse_mistakes(text: &str) -> Result<(), &'static str> {
    let starts = |prefixes: &[&str]| prefixes.iter().any(|prefix| text.starts_with(prefix));
    let is_quoted = |quote| text.len() > 1 && text.starts_with(quote) && text.ends_with(quote);
    let is_variable = |name: &str| {
        name.strip_prefix('$').is_some_and(|rest| {
            rest.starts_with('{')
                || !rest.is_empty() && rest.chars().all(|c| c.is_ascii_uppercase() || c == '_')
        })
    };
    Err(match text.split_once('/') {
        // Blank, it would match everything: most likely a shell variable was unset.
        _ if text.is_empty() => "it is empty",
        _ if text.len() > MAX_PATTERN_BYTES => "it is longer than 4096 bytes; put one pattern on each line",
        _ if text.contains(['\0', '\r', '\u{feff}']) => {
            "it holds a control character; save exclude files as UTF-8, a pattern a line"
        }
        _ if starts(&["./", "../", "~/"]) => {
            "it can never match, since patterns see absolute paths; begin it with / or a name"
        }
        _ if starts(&["- ", "+ ", "-\t", "+\t"]) => {
            "it is a rule for rsync or borg; drop the `- `, or write `!` for the `+ `"
        }
        _ if starts(&["sh:", "fm:", "re:", "pp:", "pf:"]) => {
            "it begins with one of borg's styles; write a glob"
        }
        _ if is_quoted('"') || is_quoted('\'') || text.starts_with(['“', '”', '„', '‘']) => {
            "the quotes would be part of the name; remove them"
        }
        _ if starts(&["^", "--exclude"]) => {
            "it is a regular expression or an option; write a glob, or put a backslash before its first character"
        }
        // Another tool's keyword or sign stands before a whole path.
        Some((first, _)) if matches!(first, "-" | "+") || first.ends_with([' ', '\t', '=']) => {
            "what stands before its first slash would be a folder's name; remove it, or begin with **/"
        }
        Some((first, rest)) if is_variable(first) && !rest.is_empty() => {
            "variables aren't expanded; write the path out, or put a backslash before the $"
        }
        _ if text.contains(" #") && text.contains("# ") || text.contains("\t#") => {
            "a comment needs a line of its own; write \\# for the character itself"
        }
        _ => return Ok(()),
    })
}

/// Expands `{a,b}`, also one within another.
fn alternatives(text: &str) -> Result<Vec<String>, &'static str> {
    // For each open brace: the texts before it, and its choices so far.
    let mut open: Vec<(Vec<String>, Vec<String>)> = Vec::new();
    let mut texts = vec![String::new()];
    let (mut is_escaped, mut class_start) = (false, None);
    for (at, next) in text.char_indices() {
        let is_plain = mem::take(&mut is_escaped) || class_start.is_some();
        match next {
            ']' if class_start.is_some_and(|start| !matches!(&text[start..at], "[" | "[!" | "[^")) => {
                class_start = None
            }
            _ if is_plain => {}
            '\\' => is_escaped = true,
            '[' => class_start = Some(at),
            '{' => {
                open.push((mem::replace(&mut texts, vec![String::new()]), Vec::new()));
                continue;
            }
            ',' if let Some((_, choices)) = open.last_mut() => {
                choices.extend(mem::replace(&mut texts, vec![String::new()]));
                continue;
            }
            '}' => {
                let (before, mut choices) = open.pop().ok_or("a } has no {; write \\} for the character")?;
                choices.append(&mut texts);
                if before.len() * choices.len() > MAX_ALTERNATIVES {
                    return Err("its braces give more than 1024 choices");
                }
                texts.extend(
                    before.iter().flat_map(|start| choices.iter().map(move |end| start.clone() + end)),
                );
                continue;
            }
            _ => {}
        }
        texts.iter_mut().for_each(|text| text.push(next));
    }
    if open.is_empty() { Ok(texts) } else { Err("a { has no }; write \\{ for the character") }
}

fn without_braces(text: &str, is_negated: bool) -> Result<Pattern, &'static str> {
    // Git anchors every pattern that has a slash. Here only a leading one does, as in restic.
    let text = text.strip_prefix('/').map_or_else(|| format!("**/{text}"), String::from);
    let (is_for_folders, text) = text.strip_suffix('/').map_or((false, &*text), |rest| (true, rest));
    let (mut rest, mut names) = (text.chars().peekable(), Vec::new());
    loop {
        let name = Glob::parse(&mut rest)?;
        match name.literal() {
            _ if text.is_empty() || text == "**" && is_for_folders => return Err("it names no file"),
            Some("") => return Err("it can never match, since no path has two slashes in a row"),
            Some("." | "..") => return Err("it can never match, since paths are seen without . and .."),
            _ if name.texts().map(|text| text.chars().count()).sum::<usize>() > MAX_NAME_CHARACTERS => {
                return Err("it can never match, since no name is that long");
            }
            _ => names.push(name),
        }
        if rest.next().is_none() {
            break;
        }
    }
    // `a/**` is all that is in `a`, without `a` itself.
    names.extend(names.last().is_some_and(Glob::is_any_depth).then(Glob::any_name));
    names.dedup_by(|a, b| a.is_any_depth() && b.is_any_depth());
    Ok(Pattern { names, is_negated, is_for_folders })
}
