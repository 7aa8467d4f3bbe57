//! Patterns on their own, and against the `ignore` crate's reading of the same syntax.

use ignore::gitignore::GitignoreBuilder;
use proptest::{collection::vec, prelude::*};

use super::*;

fn patterns(texts: &[impl ToString]) -> Result<Patterns> {
    let texts: Vec<_> = texts.iter().map(ToString::to_string).collect();
    Patterns::new(&texts, &[""; 0]).map(Option::unwrap)
}

fn excludes(patterns: &Patterns, path: &str, is_folder: bool) -> bool {
    let names: Vec<_> = path.split('/').skip(1).map(str::as_bytes).collect();
    let (last, above) = names.split_last().unwrap();
    let progress = above.iter().fold(patterns.start(), |progress, name| patterns.enter(&progress, name));
    patterns.rules(&progress, last).exclude(is_folder)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(400))]

    #[test]
    fn patterns_mean_what_they_do_in_git(
        texts in vec(r"!?/?((\*\*|\*?([ab]|\?|\[a-b\]|\{a,bc\}|\\\*|c\*){1,2}|\*)/){0,2}(\*?([abc]|\?|\[b\]){1,3}\*?/?|a/\*\*)", 1..40),
        paths in vec(("(/[abc*]{1,3}){1,4}", any::<bool>()), 50),
    ) {
        let mut git = GitignoreBuilder::new("/");
        for text in &texts {
            let (negation, glob) = text.split_at(usize::from(text.starts_with('!')));
            let anchor = if glob.starts_with('/') { "" } else { "**/" };
            git.add_line(None, &format!("{negation}{anchor}{glob}")).unwrap();
        }
        let (git, ours) = (git.build().unwrap(), patterns(&texts).unwrap());
        for (path, is_folder) in paths {
            prop_assert_eq!(excludes(&ours, &path, is_folder), git.matched(&path, is_folder).is_ignore(), "{}", path);
        }
    }

    #[test]
    fn no_text_panics(text in r"[a/*?\[\]{},!^\\ é.-]{0,12}", name in vec(any::<u8>(), 0..6)) {
        if let Ok(patterns) = patterns(&[text]) {
            patterns.rules(&patterns.start(), &name);
        }
    }
}

#[test]
fn escapes_classes_and_braces_match_as_in_a_shell() {
    for (pattern, matched, other) in [
        ("caf?", "/café", "/caf"),
        ("[!é]x", "/ex", "/éx"),
        ("[]a-]", "/-", "/b"),
        ("[{,]", "/,", "/a"),
        ("{a/b,c{d,e}}", "/x/ce", "/b"),
        ("log{,.old}", "/log", "/log.new"),
        ("end\\  ", "/end ", "/end"),
        ("\\- x", "/- x", "/x"),
        ("$RECYCLE.BIN/*", "/$RECYCLE.BIN/a", "/a"),
        ("track #1", "/track #1", "/track"),
    ] {
        let patterns = patterns(&[pattern]).unwrap();
        assert!(excludes(&patterns, matched, false) && !excludes(&patterns, other, false), "{pattern}");
    }
}

#[test]
fn patterns_that_can_never_match_are_refused() {
    let (long_name, many_choices) = ("x".repeat(256), "{a,b}".repeat(11));
    #[rustfmt::skip]
    let refused = [
        "", "!", "/", "./build", "~/tmp", "[a", "a\0b\0", "- /src/keys", "+ /src", "/src//keys", "/src/./keys",
        "/src/../keys", "keys//", "{a,/b/.}", "$HOME/.cache", "${HOME}/x", "sh:/home/*", "\"/my files\"", "a\\",
        "*.tmp  # scratch", "[z-a]", "[[:digit:]]", "{a", "a}", &long_name, &many_choices,
        "exclude\t/src", "exclude /src", "--exclude=/src", "“/src”", "^/src/keys$", "-/src",
    ];
    for pattern in refused {
        assert!(patterns(&[pattern]).is_err(), "{pattern:?}");
    }
}

#[test]
fn among_many_patterns_a_name_is_compared_with_few() {
    let texts: Vec<_> =
        (0..20_000).flat_map(|n| [format!("shared*.e{n}x"), format!("/home/u{n}/*/tmp*")]).collect();
    let patterns = patterns(&texts).unwrap();
    assert!(excludes(&patterns, "/a/shared.e777x", false) && excludes(&patterns, "/home/u9/a/tmp1", false));
    assert!(!excludes(&patterns, "/a/other.e777x", false));
    for Globs { always, by_text } in patterns.globs.values() {
        let filed = by_text.iter().flat_map(|by_text| &by_text.globs);
        assert!(filed.chain([always]).all(|globs| globs.len() <= 1));
    }
    let deep = (0..1000).fold(patterns.start(), |progress, _| patterns.enter(&progress, b"shared.e1x"));
    assert_eq!(deep.0.len(), 2);
}

#[test]
fn patterns_without_case_match_the_small_letters_of_what_they_matched() {
    let many = (0..20).map(|number| format!("*.Bak{number}"));
    let texts = ["/Srv/**/Cache/", "/srv/[!a-z]x", "*.LOG", "!Keep.log", "/Link/Ölfass"].map(String::from);
    let mut exact = patterns(&Vec::from_iter(many.chain(texts))).unwrap();
    exact.add_link([&b"Link"[..]].into_iter(), [&b"Real"[..]].into_iter());
    let caseless = exact.without_case(true).unwrap();
    for path in ["/Srv/a/B/Cache", "/srv/Ax", "/a/X.LOG", "/X.Bak17", "/Real/Ölfass"] {
        let small = without_case(path.as_bytes());
        assert!(excludes(&exact, path, true) && !excludes(&exact, &small, true), "{path}");
        assert!(excludes(&caseless, &small, true), "{path}");
    }
    for path in ["/srv/cache", "/keep.log", "/other/ölfass", "/x.bak20"] {
        assert!(!excludes(&caseless, path, false), "{path}");
    }
}

#[test]
fn an_exception_in_a_file_is_refused_if_a_space_or_a_comment_would_be_part_of_its_name() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let is_taken = |line: &str| {
        std::fs::write(&file, line).unwrap();
        Patterns::new(&[], &[file.path()]).is_ok()
    };
    assert_eq!(
        ["!shop.db #needed", "! mail.db", r"!track \#1", r"!\ a"].map(is_taken),
        [false, false, true, true]
    );
}

#[test]
fn a_line_that_protects_files_is_refused_if_a_quote_or_a_comment_would_be_part_of_its_name() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (line, is_sound) in [
        ("/up #keep", false),
        ("\"/up\",", false),
        ("/up ; keep", false),
        (r"track \#1", true),
        (r"a \; b", true),
    ] {
        std::fs::write(&file, line).unwrap();
        let is_taken = |protects| Patterns::protecting(&[], &[file.path()], protects).is_ok();
        assert_eq!([false, true].map(is_taken), [true, is_sound], "{line}");
    }
}
