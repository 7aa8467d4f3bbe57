//! Splits the server's own `CREATE` statements into words, so that a part of one can be found without a look inside quotes.

use std::ops::Range;

pub struct Token<'t> {
    pub text: &'t [u8],
    pub at: Range<usize>,
    /// How many parentheses are around it. A parenthesis lies outside its pair.
    pub depth: usize,
}

impl Token<'_> {
    pub fn is(&self, word: &str) -> bool {
        self.text.eq_ignore_ascii_case(word.as_bytes())
    }

    pub fn is_string(&self) -> bool {
        self.text[0] == b'\''
    }
}

/// Comments are passed over.
pub fn tokens(sql: &[u8]) -> Vec<Token<'_>> {
    let is_in_word = |byte: &u8| byte.is_ascii_alphanumeric() || b"_$.+-".contains(byte) || !byte.is_ascii();
    let (mut tokens, mut start, mut depth) = (Vec::new(), 0, 0usize);
    while let rest @ [first, ..] = &sql[start..] {
        let through = |end: &[u8]| {
            rest.windows(end.len()).position(|it| it == end).map_or(rest.len(), |at| at + end.len())
        };
        let (len, counts) = match rest {
            [b'/', b'*', ..] => (through(b"*/"), false),
            [b'#', ..] | [b'-', b'-', b' ', ..] => (through(b"\n"), false),
            [b'\'' | b'"' | b'`', ..] => (quoted_len(rest), true),
            _ if is_in_word(first) => (rest.iter().take_while(|byte| is_in_word(byte)).count(), true),
            _ => (1, !first.is_ascii_whitespace()),
        };
        depth = depth.saturating_sub((*first == b')').into());
        tokens.extend(counts.then(|| Token { text: &rest[..len], at: start..start + len, depth }));
        (depth, start) = (depth + usize::from(*first == b'('), start + len);
    }
    tokens
}

fn quoted_len(text: &[u8]) -> usize {
    let (quote, mut at) = (text[0], 1);
    loop {
        match text.get(at..).unwrap_or_default() {
            [] => return text.len(),
            [b'\\', ..] if quote == b'\'' => at += 2,
            [one, next, ..] if *one == quote && *next == quote => at += 2,
            [one, ..] if *one == quote => return at + 1,
            _ => at += 1,
        }
    }
}

#[test]
fn quotes_and_comments_hide_their_words() {
    let sql = br"a /* b */ `c``) d` ('e\') f''', -1.5e+3) # g";
    let found =
        Vec::from_iter(tokens(sql).iter().map(|it| format!("{}{}", it.depth, super::text_of(it.text))));
    assert_eq!(found, ["0a", "0`c``) d`", "0(", r"1'e\') f'''", "1,", "1-1.5e+3", "0)"]);
    assert_eq!(tokens(br"'a\").len(), 1);
}
