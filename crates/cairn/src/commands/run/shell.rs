//! How a job's commands are given to bash.

use std::collections::BTreeSet;
use std::process::{Command, Stdio};

/// `bash -e` passes over `a && b` if `a` fails, and over `! a`. This follows them, and fails
/// in their place. After a success it runs no command, since any would overwrite `PIPESTATUS`.
const CHECK: &str = "case $? in 0) ;; *) (exit $?) ;; esac";

/// A command of the file of jobs, which fails as soon as one of its lines does.
pub struct Script(String);

impl Script {
    pub fn new(text: &str) -> Self {
        let text = Text(text);
        let after_and = text.0.match_indices("&&").map(|(at, _)| at + 2);
        let signs = after_and.chain(text.0.match_indices('!').map(|(at, _)| at));
        let ends = BTreeSet::from_iter(signs.filter_map(|at| text.end_to_check(at)));
        let mut script = text.0.to_owned();
        for &end in ends.iter().rev() {
            script = with_command(&script, end, CHECK);
        }
        Self(script)
    }

    /// A pipeline fails if any part of it does, so that a filter can't hide a dump that broke off.
    pub fn command(&self, job: &str) -> Command {
        let mut command = Command::new("bash");
        command.args(["-e", "-o", "pipefail", "-O", "inherit_errexit", "-c", &self.0, job]);
        command.current_dir("/").env("CAIRN_JOB", job).env_remove("NOTIFY_SOCKET").stdin(Stdio::null());
        command
    }
}

/// A script as it was written. Bash is the judge of its grammar.
#[derive(Clone, Copy)]
struct Text<'a>(&'a str);

impl Text<'_> {
    /// The `;` or line's end at which to check the list that goes on at `at`, behind `&&` or with `!`.
    fn end_to_check(self, at: usize) -> Option<usize> {
        if !self.begins_command(at) {
            return None;
        }
        // A list that a bracket ends gives the bracket its status.
        let End::At(end) = self.end_of(at)? else { return None };
        if self.0[at..].starts_with('!') && !self.0[..at].ends_with("&&") && self.goes_on_with_and(at, end) {
            return None;
        }
        let next = self.0[end + 1..].lines().find(|line| !is_blank_or_comment(line))?;
        let next = next.split([';', '&', '|']).next().unwrap_or(next);
        let is_condition = matches!(words(next).next(), Some("then" | "do"));
        let is_question = ends_with_test(&self.0[..at])
            || self.ends_with_jump(at, end)
            || ["$?", "PIPESTATUS"].iter().any(|status| next.contains(status));
        (!is_condition && self.is_strict(at) && !(is_question && self.is_in_body(at, end))).then_some(end)
    }

    /// The `&&` in `! a && b` decides about that list.
    fn goes_on_with_and(self, start: usize, end: usize) -> bool {
        let mut behind = self.0[start..end].match_indices("&&").map(|(at, _)| start + at + 2);
        behind.any(|at| self.begins_command(at) && self.end_of(at) == Some(End::At(end)))
    }

    /// Whether the last command of a list leaves the loop, the function or the script.
    fn ends_with_jump(self, start: usize, end: usize) -> bool {
        let list = &self.0[start..end];
        let mut jumps =
            ["break", "continue", "return", "exit"].into_iter().flat_map(|jump| list.match_indices(jump));
        jumps.any(|(at, jump)| {
            let (before, command) = list.split_at(at);
            let after = command.split_once([';', '\n']).map_or("", |(_, after)| after.trim_start());
            words(command).next() == Some(jump)
                && (after.is_empty() || after.starts_with('}'))
                && !before.trim_end().ends_with("||")
                && (before.is_empty() || before.ends_with(BLANKS))
                && self.begins_command(start + at)
        })
    }

    /// Whether `set -e` holds. Without it a check would do nothing but overwrite `PIPESTATUS`.
    fn is_strict(self, at: usize) -> bool {
        let mut turns = self.0[..at].rmatch_indices("set").filter_map(|(start, _)| {
            let is_on = strictness_set_by(self.0[start..].split([';', '\n']).next()?)?;
            let has_left_its_group = matches!(grammar_of(&self.0[start..at]), Grammar::Wrong(_));
            (self.begins_command(start) && (is_on || !has_left_its_group)).then_some(is_on)
        });
        turns.next().unwrap_or(true)
    }

    /// Whether `at` is inside a loop, an `if`, a `case` or a function. Its list goes on to `end`.
    fn is_in_body(self, at: usize, end: usize) -> bool {
        if grammar_of(&self.0[..end]) == Grammar::Sound {
            return false;
        }
        let opens_body = |command: &str| {
            let (name, rest) = command.split_at(command.find(BLANKS).unwrap_or(0));
            let has_brackets =
                rest.trim_start().strip_prefix('(').is_some_and(|rest| rest.trim_start().starts_with(')'));
            ["for", "while", "until", "select", "if", "case", "function"].contains(&name)
                || has_brackets && !name.is_empty() && !name.ends_with('=')
        };
        let starts = self.0[..at].rmatch_indices(BLANKS).map(|(blank, _)| blank + 1);
        starts.chain([0]).any(|start| {
            opens_body(&self.0[start..])
                && self.begins_command(start)
                && self.end_of(start).is_none_or(|(End::At(end) | End::Bracket(end))| end > at)
        })
    }

    fn begins_command(self, at: usize) -> bool {
        let (head, tail) = self.0.split_at(at);
        is_command(|word| format!("{head} {word}; {tail}"))
    }

    /// Where the list that begins at `start` is over, which is the first place up to which it could be put in braces.
    fn end_of(self, start: usize) -> Option<End> {
        let ends = self.0[start..].match_indices([';', '\n']).map(|(at, _)| start + at);
        ends.filter(|&end| is_command(|word| with_command(self.0, end, word))).find_map(|end| {
            let between = |opening: &str, closing: &str| {
                let mut script = with_command(self.0, end, closing);
                script.insert_str(start, opening);
                grammar_of(&script)
            };
            match between(" { ", "}") {
                // Our braces may have paired with the list's own.
                Grammar::Sound if between(" if ", "then :; fi") == Grammar::Sound => Some(End::At(end)),
                Grammar::Wrong(token) if token.starts_with(')') => Some(End::Bracket(end)),
                _ => None,
            }
        })
    }
}

/// A `;` or a line's end.
#[derive(PartialEq)]
enum End {
    At(usize),
    /// The first after the `)` that ends the list.
    Bracket(usize),
}

/// What may stand between words.
const BLANKS: [char; 9] = [' ', '\t', '\n', ';', '(', ')', '{', '&', '|'];

fn words(command: &str) -> impl DoubleEndedIterator<Item = &str> {
    command.split(BLANKS).filter(|word| !word.is_empty())
}

fn is_blank_or_comment(line: &str) -> bool {
    matches!(line.trim(), "" | "\\") || line.trim_start().starts_with('#')
}

/// Puts `command` in at the `;` or line's end that is at `end`. Lines keep their numbers.
fn with_command(script: &str, end: usize, command: &str) -> String {
    match script.split_at(end) {
        (head, tail) if tail.starts_with(';') => format!("{head}; {command}{tail}"),
        (head, tail) => format!("{head}\n{command}; {}", &tail[1..]),
    }
}

/// Whether `head` ends with `[ ... ] &&` or the like.
fn ends_with_test(head: &str) -> bool {
    let Some(head) = head.strip_suffix("&&") else { return false };
    let head = head.replace("\\\n", " ");
    let head = head.trim_end().trim_end_matches(['}', ' ', ';']).trim_end();
    let is_sum = head.ends_with("))")
        && head
            .rsplit_once("((")
            .is_some_and(|(before, sum)| !before.ends_with('$') && !sum.contains(['\n', ';']));
    let command = head.rsplit([';', '\n', '&', '|']).next().unwrap_or(head);
    // A pattern of `case` may come first.
    let command =
        command.split_once(')').filter(|(before, _)| !before.contains('(')).map_or(command, |(_, rest)| rest);
    let mut words = words(command).skip_while(|word| ["do", "then", "else", "!"].contains(word)).peekable();
    is_sum
        || words.peek() == Some(&"test")
        || matches!(words.filter(|word| !word.contains('>')).last(), Some("]" | "]]"))
}

fn strictness_set_by(command: &str) -> Option<bool> {
    let words = Vec::from_iter(words(command));
    let is_errexit = |pair: &&[&str]| pair[1].starts_with(['-', '+']) && pair[1].contains('e');
    let named = words.windows(2).find(|pair| pair[1] == "errexit").map(|pair| pair[0]);
    let option = named.or(words.windows(2).find(is_errexit).map(|pair| pair[1]));
    option.filter(|_| words[0] == "set" && !words.contains(&"--")).map(|option| option.starts_with('-'))
}

/// Whether the word that `script_with` puts into a script is read as a command. A stray `fi` is an error there, and none
/// as an argument, in a quotation or in a comment.
fn is_command(script_with: impl Fn(&str) -> String) -> bool {
    grammar_of(&script_with("fi")) != Grammar::Sound && grammar_of(&script_with(":")) == Grammar::Sound
}

#[derive(PartialEq)]
enum Grammar {
    Sound,
    Unfinished,
    /// What bash says, from the token that it didn't expect.
    Wrong(String),
}

/// Bash runs nothing for that.
fn grammar_of(script: &str) -> Grammar {
    let arguments = ["-n", "-O", "extglob", "-c", "--", script];
    let Ok(parsed) = Command::new("bash").args(arguments).env("LC_ALL", "C").output() else {
        return Grammar::Unfinished;
    };
    match String::from_utf8_lossy(&parsed.stderr).split_once("near unexpected token `") {
        _ if parsed.status.success() => Grammar::Sound,
        Some((_, token)) => Grammar::Wrong(token.into()),
        None => Grammar::Unfinished,
    }
}

#[test]
fn a_line_that_fails_ends_the_script_and_nothing_else_changes() {
    let run = |text: &str| {
        let ended = Script::new(text).command("job").output().unwrap();
        ended.status.success().then(|| String::from_utf8(ended.stdout).unwrap())
    };
    for failing in [
        "false && true\necho on",
        "{ echo 'select now();'; false && true; echo on; } | cat",
        "{ # a function \nf() { :; }; false && true; echo on; } | cat",
        "{ for x in a; do :; done; false && for x in a; do :; done; echo on; } | cat",
        "set +e; :; set -eu; false && true; echo on",
        "(set +e; :); false && true; echo on",
        "cat <<END\nset +e\nEND\nfalse && true; echo on",
        "false && for x in a; do :; done; echo on",
        "false && true\n\n# note\necho on",
        "x=$(false; true)\n",
        "false | cat",
        "false && true; echo on",
        "(false && true\necho on) | cat",
        "{ (false && true; echo on); } | cat",
        "x=$(false && true; echo on)",
        "x=\"$(false && true; echo on)\"",
        "((((  :  ; false && true; echo on) ) ) )",
        "for x in a b; do [ $x = b ] || false && true; done; echo on",
        "for x in a; do\n[ $x = a ] && false && true\ndone\necho on",
        "while :; do false && true; break; done",
        "if true; then false && true; fi; echo on",
        "case a in a) false && true;; b) ;; esac; echo on",
        "f() { false && true; echo on; }; f",
        "f() {\n! true # note\necho on\n}\nf",
        "for x in a; do false &&\n# it's\ntrue; echo on; done",
        "for x in a; do false <<END && true\nit's (\nEND\necho on; done",
        "false && cat <<END; echo on\na\nEND",
        "[ -f /missing ] && true; echo on",
        "false && { :; :; }; echo on",
        "true && \\\nfalse && \\\nexit 0\necho on",
        "false && if :; then :; fi; echo on",
        "false <<END &&\nselect 1;\nEND\ntrue\necho on",
        "false <<END &&\nselect count(*);\nEND\ntrue\necho on",
        "f() {\nfalse && true\ntrue || return $?\n}\nf",
        "for x in a; do false && echo 'a; exit'; echo on; done",
        "for x in a; do false && { true || exit 1; }; echo on; done",
        "x=$(cd / && pwd); (true && true); ! true; echo on",
        "f() { :; }; for x in a; do :; done; { [ -f /missing ] && true; echo on; }",
    ] {
        assert_eq!(run(failing), None, "{failing}");
    }
    let sound = "cat <<END\na\nEND\necho 'b\nc' \\\nd |\ncat\nif false\nthen\n:\nelse\necho $LINENO\nfi\n\
                 false && true || true\nset +e\n(exit 7)\necho $?\n";
    assert_eq!(run(sound).as_deref(), Some("a\nb\nc d\n12\n7\n"));
    for (sound, expected) in [
        ("true && echo 'a;b' c\\; d # e; it's\necho f", "a;b c; d\nf\n"),
        ("(true &&\ncat <<END; echo d\na && b; c\nEND\n)", "a && b; c\nd\n"),
        ("{ f() { [ a = b ] && true; echo a; }; f; }", "a\n"),
        ("for x in a; do test a = b && true; done; { if true; then ((0)) && true; fi; echo a; }", "a\n"),
        ("{ :; for x in a; do [[ ! a || a && a = b ]] && true; done; echo a; }", "a\n"),
        ("x=('&&'\nb); echo ${x[1]} ${y:-a&&b;c} $((1 &&\n2))", "b a&&b;c 1\n"),
        ("for ((i = 0; i < 2 && 1; i++)); do [ ! a ] && true; echo $i; done", "0\n1\n"),
        ("for x in a b; do (echo $x; false) && break; done; echo c", "a\nb\nc\n"),
        ("for x in a; do false && { echo; continue; }; echo $x; done", "a\n"),
        ("cat <<END &&\na;\nEND\necho b\nfalse <<END &&\nc\nEND\necho d || echo e\necho f", "a;\nb\ne\nf\n"),
        (
            "for x in a; do\n[ ] \\\n&& true\n[ ] 2>/dev/null && true; ! [ a ] && true; ((0 || 0)) && true; echo a; done",
            "a\n",
        ),
        ("case a in a) test '' && true; { [ ] || [ ]; } && true;; esac; echo a", "a\n"),
        ("for x in a; do false \\\n&& true \\\n&& continue; false && { exit 1; } >&2; echo a; done", "a\n"),
        ("true && echo a | \\\ntr a b\ntrue && true || \\\nexit 1\necho c", "b\nc\n"),
        ("f() { false && true; echo $?; }; f", "1\n"),
        ("f() { false && true; }; if f; then echo a; elif ! f && f; then echo b; else echo c; fi", "c\n"),
        ("case a in a) true && echo a;; b) ;; esac; (false && true; echo b) || true", "a\nb\n"),
        ("true && true\nf () { [ ] && true; echo a; }; function g { [ ] && true\necho b; }; f; g", "a\nb\n"),
    ] {
        assert_eq!(run(sound).as_deref(), Some(expected), "{sound}");
    }
}

#[test]
fn the_next_line_sees_the_status_of_each_part_of_a_pipeline() {
    for (start, expected) in [
        ("set +o pipefail\n(exit 3) | cat", "0 3 0"),
        ("set +o pipefail\ntrue && (exit 3) | cat\n# note", "0 3 0"),
        ("set +e\ntrue | (exit 3) | cat", "3 0 3 0"),
        ("set +e; true && true | (exit 3) | cat", "3 0 3 0"),
        ("if true && true | (exit 3) | cat; then :; else echo -n ${PIPESTATUS[@]}''; fi", "0 3 00 0"),
        ("set -u +o errexit\ntrue && true | (exit 3) | cat", "3 0 3 0"),
    ] {
        let script = Script::new(&format!("{start}\necho -n $? ${{PIPESTATUS[@]}}"));
        assert_eq!(script.command("job").output().unwrap().stdout, expected.as_bytes(), "{start}");
    }
}
