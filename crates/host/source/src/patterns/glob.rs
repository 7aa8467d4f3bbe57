//! The part of a pattern that stands for one name.

use std::{borrow::Cow, iter::Peekable, ops::RangeInclusive, str::Chars};

use icu_normalizer::{ComposingNormalizer, DecomposingNormalizer};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Token {
    Text(String),
    /// `*`.
    Any,
    /// `[a-z]`, or `[!a-z]` if the flag is set. `?` is a negated class that lists nothing.
    Class(bool, Vec<RangeInclusive<char>>),
    /// The same, for a small letter that may have been a capital.
    CaselessClass(bool, Vec<RangeInclusive<char>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Glob(Box<[Token]>);

impl Glob {
    /// Reads up to the next slash, which it leaves.
    pub fn parse(text: &mut Peekable<Chars>) -> Result<Self, &'static str> {
        let mut tokens = Vec::new();
        while let Some(next) = text.next_if(|&next| next != '/') {
            let literal = match next {
                '\\' if text.peek() == Some(&'/') => continue,
                '\\' => text.next().ok_or("it ends with a backslash")?,
                '*' | '?' | '[' => {
                    tokens.push(match next {
                        '*' => Token::Any,
                        '?' => Token::Class(true, Vec::new()),
                        _ => class(text)?,
                    });
                    continue;
                }
                other => other,
            };
            match tokens.last_mut() {
                Some(Token::Text(text)) => text.push(literal),
                _ => tokens.push(Token::Text(literal.into())),
            }
        }
        Ok(Self(tokens.into()))
    }

    pub fn of_text(text: String) -> Self {
        Self([Token::Text(text)].into())
    }

    pub fn any_depth() -> Self {
        Self([Token::Any, Token::Any].into())
    }

    pub fn any_name() -> Self {
        Self([Token::Any].into())
    }

    /// One that matches the [`without_case`] of all that this one does.
    pub fn without_case(&self) -> Self {
        let token = |token: &Token| match token.clone() {
            Token::Text(text) => Token::Text(without_case(text.as_bytes())),
            Token::Class(is_negated, ranges) => Token::CaselessClass(is_negated, ranges),
            other => other,
        };
        Self(self.0.iter().map(token).collect())
    }

    /// The same, for names whose accents are [`composed`].
    pub fn composed(self) -> Self {
        let token =
            |token| if let Token::Text(text) = token { Token::Text(composed(&text).into()) } else { token };
        Self(self.0.into_iter().map(token).collect())
    }

    /// Whether it is `**`, which stands for any number of names.
    pub fn is_any_depth(&self) -> bool {
        *self.0 == [Token::Any, Token::Any]
    }

    /// The only name that it matches, if it has no wildcard.
    pub fn literal(&self) -> Option<&str> {
        match &*self.0 {
            [] => Some(""),
            [Token::Text(text)] => Some(text),
            _ => None,
        }
    }

    /// Every name that it matches contains each of these.
    pub fn texts(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter_map(|token| if let Token::Text(text) = token { Some(&**text) } else { None })
    }

    pub fn matches(&self, mut name: &[u8]) -> bool {
        let mut tokens = &*self.0;
        // Only the last `*` need ever take more: whatever an earlier one could take, so can it.
        let mut last_star = None;
        loop {
            let taken = match tokens.split_first() {
                None if name.is_empty() => return true,
                None => None,
                Some((Token::Any, [])) => return true,
                Some((Token::Any, rest)) => {
                    last_star = Some((rest, name));
                    Some(0)
                }
                Some((Token::Text(text), _)) => name.starts_with(text.as_bytes()).then_some(text.len()),
                Some((Token::Class(is_negated, ranges), _)) => first_character(name)
                    .filter(|&(found, _)| lists(ranges, found) != *is_negated)
                    .map(|(_, len)| len),
                Some((Token::CaselessClass(is_negated, ranges), _)) => first_character(name)
                    .filter(|&(found, _)| {
                        found.to_uppercase().chain([found]).any(|it| lists(ranges, it) != *is_negated)
                    })
                    .map(|(_, len)| len),
            };
            (tokens, name) = match (taken, last_star) {
                (Some(len), _) => (&tokens[1..], &name[len..]),
                (None, Some((rest, from))) if let Some((_, len)) = first_character(from) => {
                    *last_star.insert((rest, &from[len..]))
                }
                (None, _) => return false,
            };
        }
    }
}

fn lists(ranges: &[RangeInclusive<char>], found: char) -> bool {
    ranges.iter().any(|range| range.contains(&found))
}

/// Equal for names that differ only in case, or in how their accents are encoded.
pub fn without_case(name: &[u8]) -> String {
    // A sigma's small form depends on its place in the word.
    let small = String::from_utf8_lossy(name).to_lowercase().replace('ς', "σ");
    if small.is_ascii() { small } else { ComposingNormalizer::new_nfc().normalize(&small).into() }
}

pub fn composed(text: &str) -> Cow<'_, str> {
    if text.is_ascii() { text.into() } else { ComposingNormalizer::new_nfc().normalize(text) }
}

/// The name with its accents composed, and decomposed.
pub fn normal_forms(name: &str) -> [String; 2] {
    [ComposingNormalizer::new_nfc().normalize(name), DecomposingNormalizer::new_nfd().normalize(name)]
        .map(Into::into)
}

/// With its length. A byte that isn't UTF-8 counts as one character.
fn first_character(name: &[u8]) -> Option<(char, usize)> {
    let first = *name.first()?;
    if first.is_ascii() {
        return Some((first.into(), 1));
    }
    let found = name[..name.len().min(4)].utf8_chunks().next()?.valid().chars().next();
    Some(found.map_or((char::REPLACEMENT_CHARACTER, 1), |found| (found, found.len_utf8())))
}

/// Reads what follows a `[`.
fn class(text: &mut Peekable<Chars>) -> Result<Token, &'static str> {
    const UNCLOSED: &str = "a [ has no ]; write \\[ for the character itself";
    let is_negated = text.next_if(|next| matches!(next, '!' | '^')).is_some();
    let mut ranges = Vec::new();
    loop {
        let first = text.next().ok_or(UNCLOSED)?;
        if first == ']' && !ranges.is_empty() {
            return Ok(Token::Class(is_negated, ranges));
        }
        if first == '[' && text.peek() == Some(&':') {
            return Err("named classes such as [[:digit:]] aren't supported; write [0-9]");
        }
        let mut ahead = text.clone();
        let last = match (ahead.next(), ahead.next()) {
            (Some('-'), Some(last)) if last != ']' => text.nth(1).unwrap_or(last),
            _ => first,
        };
        if last < first {
            return Err("a range in [] runs backwards");
        }
        ranges.push(first..=last);
    }
}
