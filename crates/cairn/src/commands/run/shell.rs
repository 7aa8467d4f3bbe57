//! How a job's commands are given to bash.

use std::process::{Command, Stdio};

/// `bash -e` passes over `a && b` if `a` fails. This stands before the next command, and fails
/// in its place. After a success it runs no command, since any would overwrite `PIPESTATUS`.
const CHECK: &str = "case $? in 0) ;; *) (exit $?) ;; esac; ";

/// A command of the file of jobs, which fails as soon as one of its lines does.
pub struct Script(String);

impl Script {
    pub fn new(text: &str) -> Self {
        // Where the outermost command began, and where the last check would have stood.
        let (mut script, mut start, mut checked) = (String::new(), 0, 0);
        // Whether `set -e` holds outside all groups, and here.
        let (mut is_strict_outside, mut is_strict) = (true, true);
        for piece in text.split_inclusive(['\n', ';']) {
            let (may_pass, turns) = (is_strict && may_pass(&script[checked..]), strictness_set_by(piece));
            let is_whole = script.is_empty() || is_between_commands(&script[start..], "");
            // A loop or the like is judged by itself, so its beginning and its end are looked for too.
            let matters =
                may_pass || turns.is_some() || opens_compound(piece) || ends_compound(&script[checked..]);
            if is_whole || matters && is_between_commands_of_a_group(&script[start..]) {
                script += if may_pass { CHECK } else { "" };
                checked = script.len();
                if is_whole {
                    is_strict_outside =
                        turns.filter(|_| piece.trim_start().starts_with("set")).unwrap_or(is_strict_outside);
                    (start, is_strict) = (checked, is_strict_outside);
                }
                is_strict = turns.unwrap_or(is_strict);
            }
            script += piece;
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

/// Without the groups that it opens.
fn words(command: &str) -> impl DoubleEndedIterator<Item = &str> {
    command.split([' ', '\t', '\n', ';', '(', '{']).filter(|word| !word.is_empty())
}

/// Bash stops by itself at any other command that fails. The status of a loop is that of its body's last test.
fn may_pass(command: &str) -> bool {
    !(opens_compound(command) && ends_compound(command))
        && ["&&", "!"].iter().any(|sign| command.contains(sign))
}

fn opens_compound(command: &str) -> bool {
    matches!(words(command).next(), Some("for" | "while" | "until" | "if" | "case"))
}

fn ends_compound(command: &str) -> bool {
    matches!(words(command).next_back(), Some("done" | "fi" | "esac"))
}

/// After `set +e` a check would do nothing but overwrite `PIPESTATUS`.
fn strictness_set_by(command: &str) -> Option<bool> {
    let words = Vec::from_iter(words(command));
    let is_errexit = |pair: &&[&str]| pair[1].starts_with(['-', '+']) && pair[1].contains('e');
    let named = words.windows(2).find(|pair| pair[1] == "errexit").map(|pair| pair[0]);
    let option = named.or(words.windows(2).find(is_errexit).map(|pair| pair[1]));
    option.filter(|_| words[0] == "set" && !words.contains(&"--")).map(|option| option.starts_with('-'))
}

/// Whether a command has ended with `head`, and another may begin, if `tail` closes what is open. A lone `;` is an error
/// there, and none in a quotation, in a comment or after a backslash.
fn is_between_commands(head: &str, tail: &str) -> bool {
    let parses_with = |probe: &str| complaint_about(&format!("{head}{probe}\n{tail}")).is_none();
    parses_with("") && parses_with(CHECK) && !parses_with(" ;")
}

/// The same inside up to three of `( )` and `{ }`, unless they are a function's.
fn is_between_commands_of_a_group(head: &str) -> bool {
    let tail = |depth, kinds: u32| {
        String::from_iter((0..depth).map(|at| [")\n", "}\n"][(kinds >> at & 1) as usize]))
    };
    let mut tails = (1..=3).flat_map(|depth| (0..1 << depth).map(move |kinds| tail(depth, kinds)));
    // That spares a long here-document the search at each of its lines.
    let is_in_document = || complaint_about(head).is_some_and(|said| said.contains("here-document"));
    head.contains(['(', '{'])
        && !is_in_document()
        && tails.find(|tail| is_between_commands(head, tail)).is_some_and(|tail| !is_in_function(head, &tail))
}

/// Whether `head` has begun to define a function, and hasn't ended that. What only looks so, in a quotation or a comment, can be
/// spoilt without harm.
fn is_in_function(head: &str, tail: &str) -> bool {
    let name_before = |(at, _)| {
        let before = head[..at].trim_end();
        let is_head = head[at + 1..].trim_start().starts_with(')') && !before.ends_with('=');
        is_head.then(|| before.rfind([' ', '\t', '\n', ';', '(', '&']).map_or(0, |blank| blank + 1))
    };
    let is_first_word = |&at: &usize| {
        head[..at]
            .trim_end_matches([' ', '\t'])
            .chars()
            .next_back()
            .is_none_or(|last| "\n;({&".contains(last))
    };
    let keywords = head.match_indices("function ").map(|(at, _)| at).filter(is_first_word);
    head.match_indices('(').filter_map(name_before).chain(keywords).any(|at| {
        let (before, definition) = head.split_at(at);
        complaint_about(&format!("{before};;;{definition}\n{tail}")).is_some()
            && complaint_about(definition).is_some()
    })
}

/// Bash judges that, and runs nothing. It only warns of a here-document that hasn't ended.
fn complaint_about(script: &str) -> Option<String> {
    let parsed = Command::new("bash").args(["-n", "-O", "extglob", "-c", script]).env("LC_ALL", "C").output();
    let Ok(parsed) = parsed else { return Some(String::new()) };
    (!parsed.status.success() || !parsed.stderr.is_empty())
        .then(|| String::from_utf8_lossy(&parsed.stderr).into())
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
    ] {
        assert_eq!(run(failing), None, "{failing}");
    }
    let sound = "cat <<END\na\nEND\necho 'b\nc' \\\nd |\ncat\nif false\nthen\n:\nelse\necho $LINENO\nfi\n\
                 false && true || true\nset +e\n(exit 7)\necho $?\n";
    assert_eq!(run(sound).as_deref(), Some("a\nb\nc d\n12\n7\n"));
    for (sound, expected) in [
        ("true && echo 'a;b' c\\; d # e; it's\necho f", "a;b c; d\nf\n"),
        ("(true &&\ncat <<END; echo d\na && b; c\nEND\n)", "a && b; c\nd\n"),
        ("{ f() { false && true; echo a; }; f; }", "a\n"),
        ("for x in a; do false && true; done; { if true; then false && true; fi; echo a; }", "a\n"),
        ("{ :; for x in a; do false && true; done; echo a; }", "a\n"),
        ("x=('&&'\nb); echo ${x[1]} ${y:-a&&b;c} $((1 &&\n2))", "b a&&b;c 1\n"),
        ("for ((i = 0; i < 2 && 1; i++)); do false && true; echo $i; done", "0\n1\n"),
        ("case a in a) true && echo a;; b) ;; esac; (false && true; echo b) || true", "a\nb\n"),
        (
            "true && true\nf () { false && true; echo a; }; function g { false && true\necho b; }; f; g",
            "a\nb\n",
        ),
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
        ("set -u +o errexit\ntrue && true | (exit 3) | cat", "3 0 3 0"),
    ] {
        let script = Script::new(&format!("{start}\necho -n $? ${{PIPESTATUS[@]}}"));
        assert_eq!(script.command("job").output().unwrap().stdout, expected.as_bytes(), "{start}");
    }
}
