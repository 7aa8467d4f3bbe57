//! Other people's text.

use std::fmt::Write;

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

#[test]
fn escaping_leaves_letters_and_disarms_controls() {
    assert_eq!(escape(b"caf\xc3\xa9 \x1b[2J\n\xff"), r"café \u{1b}[2J\n\xff");
}
