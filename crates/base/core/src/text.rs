//! Other people's text.

use std::{fmt::Write, os::unix::ffi::OsStrExt, path::Path};

/// Shows any bytes on one line, with nothing that a terminal would act on.
pub fn escape(bytes: impl AsRef<[u8]>) -> String {
    let mut text = String::new();
    for part in bytes.as_ref().utf8_chunks() {
        for c in part.valid().chars() {
            let reorders_text = matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
            if c.is_control() || reorders_text { text.extend(c.escape_default()) } else { text.push(c) }
        }
        let _ = write!(text, "{}", part.invalid().escape_ascii());
    }
    text
}

/// [`escape`], for a path.
pub fn escape_path(path: &Path) -> String {
    escape(path.as_os_str().as_bytes())
}

/// Any bytes as text that tells them from all others, for JSON. A byte that isn't UTF-8 becomes U+FFFD and two hex
/// digits, and so does each byte of a U+FFFD that was there.
pub fn exact_text(bytes: impl AsRef<[u8]>) -> String {
    let spelt = |bytes: &[u8]| bytes.iter().map(|byte| format!("\u{fffd}{byte:02x}")).collect::<String>();
    let mut text = String::new();
    for part in bytes.as_ref().utf8_chunks() {
        text += &part.valid().replace('\u{fffd}', "\u{fffd}ef\u{fffd}bf\u{fffd}bd");
        text += &spelt(part.invalid());
    }
    text
}

#[test]
fn no_two_names_have_the_same_exact_text() {
    let names: [&[u8]; 4] = [b"caf\xc3\xa9", b"caf\xe8", b"caf\xe9", "caf\u{fffd}e9".as_bytes()];
    let spelt = ["café", "caf?e8", "caf?e9", "caf?ef?bf?bde9"];
    assert_eq!(names.map(exact_text), spelt.map(|text| text.replace('?', "\u{fffd}")));
}

#[test]
fn escaping_leaves_letters_and_disarms_controls() {
    assert_eq!(escape(b"caf\xc3\xa9 \x1b[2J\n\xff"), r"café \u{1b}[2J\n\xff");
}
