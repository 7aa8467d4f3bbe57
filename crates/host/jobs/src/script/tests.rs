//! Bash itself is the judge of what the search finds.

use super::{Marks, Script};

fn script(text: &str) -> Script {
    Script { name: "`dump`".into(), text: text.into(), is_plain: false }
}

/// What it printed, unless it failed.
fn run(script: &Script) -> Option<String> {
    let mut command = script.command("job");
    let marks = (!script.is_plain).then(|| Marks::new().unwrap());
    marks.iter().for_each(|marks| _ = command.stdin(marks.0.try_clone().unwrap()));
    let ended = command.output().unwrap();
    let is_marked = marks.is_some_and(|marks| marks.first().unwrap().is_some());
    (ended.status.success() && !is_marked).then(|| String::from_utf8(ended.stdout).unwrap())
}

/// Each has a hole for a list of commands, and none handles a failure there.
const FORMS: [&str; 32] = [
    "@",
    "@\necho on",
    "{ @\n} && echo on",
    "{ @\n} && echo on\necho on",
    "( @\n)\necho on",
    "{ @\n} | cat\necho on",
    "for x in a b; do [ $x = b ] || { @\n}; done",
    "for x in a b; do if [ $x = a ]; then @\nfi; done && echo on",
    "if true; then @\nfi\necho on",
    "case a in a) @\n;; esac",
    "case a in a) @\n;& b) echo on;; esac",
    "fN() { @\n}\nfN\necho on",
    "gN() { fN; }\nfN() { @\necho on; }\ngN && echo on",
    "fN() { @\necho on; }\nname=fN\n$name && echo on",
    "x=$( @\n)\necho on",
    "x=$( @\n)$(echo on)",
    "export x=\"$( @\n)\"",
    "echo ${none:-$( @\n)}",
    "cat <( @\n)",
    "while read -r x; do :; done < <( @\n)",
    "cat <<ENDN\n$( @\n)\nENDN",
    "if { @\necho on; }; then :; fi",
    "if [[ -n $( @\n) ]]; then :; fi",
    "{ @\n} &\nwait",
    "! { @\n}\necho on",
    "echo $({ @\n} || exit 1)",
    "trap : ERR\necho $( @\n)",
    "trap : 'err'\necho $( @\n)",
    "while read -u 10 x; do echo $( @\n); done 10<<<a",
    "set +e\ntrue\nset -e\n@\necho on",
    "(set +e)\nif false; then set +e; fi\n@\necho on",
    "onN() { set -o errexit; }\nset +e\nonN\nset +e\nonN\n@\necho on",
];

#[test]
fn in_any_two_forms_a_failure_fails_the_script_or_its_line_is_doubted() {
    for (outer, inner) in FORMS.iter().flat_map(|outer| FORMS.map(|inner| (outer, inner))) {
        for failing in ["cat /none", "cat /none && echo on"] {
            let text = outer.replace('N', "1").replace('@', &inner.replace('N', "2").replace('@', failing));
            let script = script(&text);
            assert!(!script.doubts().is_empty() || run(&script).is_none(), "{text}");
        }
    }
}

#[test]
fn a_failure_in_quoted_code_or_beyond_the_traps_reach_is_doubted() {
    for text in [
        "trap 'cat /none && echo on; echo on' EXIT",
        "eval \"cat /none && echo on; echo on\"",
        "echo $(eval 'exit 3')",
        "set +E\necho $(cat /none)",
        "set +o errtrace\necho $(cat /none)",
        "shopt -s extglob\necho $((1 / 0))\necho on",
    ] {
        let script = script(text);
        assert!(run(&script).is_some() && !script.doubts().is_empty(), "{text}");
    }
    let sound = script("trap \"rm -f '$file'; cd / && echo end\" EXIT\neval \"$(echo x=1)\"\neval 'echo $x'");
    assert_eq!((sound.doubts(), run(&sound)), (vec![], Some("1\nend\n".into())));
}

#[test]
fn sound_scripts_are_not_doubted_and_print_what_bash_prints() {
    for (text, expected) in [
        ("cd /etc && echo a && echo b", "a\nb\n"),
        ("echo $LINENO\n\necho $LINENO $0 $CAIRN_JOB; cat", "1\n3 job job\n"),
        (
            "echo 'a && b; c &' \\& # d && e\ncat <<'END'\n$(a && b)\nEND\necho f",
            "a && b; c & &\n$(a && b)\nf\n",
        ),
        ("false || true\nfalse && echo a || echo b\necho c", "b\nc\n"),
        ("if ! grep -q x /dev/null && true; then echo a; fi\necho b", "a\nb\n"),
        ("x=$(false) || x=a\nif y=$(false); then :; fi\ny=$(false || echo b)\necho $x $y", "a b\n"),
        ("x=$(cd /etc && pwd)\n(cd / && echo $x)\n{ true && echo a; } | cat\necho b", "/etc\na\nb\n"),
        ("f() { local x=$1; [ $x = a ]; }\nf b || echo no\nf a\necho on", "no\non\n"),
        ("seq 2 | while read -r x; do echo $x 2>&1; done\n[[ a && b ]]\necho $((1 && 2))", "1\n2\n1\n"),
        ("set +e\ntrue | (exit 3) | cat\necho $? ${PIPESTATUS[@]} $(false)", "3 0 3 0\n"),
        ("set -u\nexec 3>&1 9</dev/null\ntrap 'echo end' EXIT\necho a >&3", "a\nend\n"),
        ("shopt -s extglob\ncase a in @(a|b)) echo a;; esac", "a\n"),
        ("x=(a $(echo b))\necho ${x[1]} \"é${y:-$(echo c)}\"", "b éc\n"),
        ("set +e\n[ -e /none ] && echo a\necho b &\nwait\nset -e\necho c", "b\nc\n"),
        ("set +o errexit\nif true; then false && echo a; fi\necho b", "b\n"),
        ("# nothing", ""),
    ] {
        let script = script(text);
        assert_eq!((script.check_syntax(), script.doubts()), (Ok(()), vec![]), "{text}");
        assert_eq!(run(&script).as_deref(), Some(expected), "{text}");
    }
}

#[test]
fn a_doubted_script_runs_as_written_and_its_line_is_named() {
    let mut list = script("echo one\necho $([ -e /none ] && echo a; echo b)\necho c");
    assert_eq!(run(&list).as_deref(), Some("one\nb\nc\n"));
    let [doubt] = &list.doubts()[..] else { panic!("{:?}", list.doubts()) };
    assert!(doubt.starts_with("line 2 of `dump` (`echo $([ -e /none ]"), "{doubt}");
    list.is_plain = true;
    assert!(list.doubts().is_empty());
    let function = script("f() {\n  cat a\n  cat b\n}\nf >tmp && mv tmp good").doubts();
    assert!(function.len() == 1 && function[0].starts_with("line 2 "), "{function:?}");
}

#[test]
fn only_a_plain_script_passes_over_a_failed_substitution() {
    let checked = script("echo a$(false)");
    assert_eq!((run(&checked), checked.doubts()), (None, vec![]));
    assert_eq!(run(&Script { is_plain: true, ..checked }).as_deref(), Some("a\n"));
}

#[test]
fn a_substitution_whose_status_is_dropped_must_be_one_pipeline_of_programs() {
    for text in [
        "set -u\necho \"$(echo a; echo $none)\"",
        "f() { echo $(echo $none); }\nset -o nounset\nf",
        "echo $(echo a; kill -9 $BASHPID; echo b)",
        "echo $(echo ${none:?})",
        "echo $(echo ${none:-${none?}})",
        "echo $(echo $((1 / 0)))",
        "echo $(echo ${none[1/0]})",
        "echo $(echo ${PWD:1/0})",
        "echo $(echo ${!none})",
        "echo $(echo ${a b})",
        "shopt -s failglob\necho $(echo /none*)",
        "echo $(exec false)",
        "echo $(\\exit 3)",
        "f() { echo ${none?}; }\nexport x=$(f)",
        ". /dev/null\nfor x in $(function_of_a_library); do :; done",
    ] {
        assert!(!script(text).doubts().is_empty(), "{text}");
    }
    for text in [
        "echo $(date +%F) \"$(cat /dev/null 2>&1 | TZ=UTC tr ';' '$')\" `pwd`",
        ". /dev/null\necho $(date +%F)",
        "echo $(echo a.sql | grep -Ev \"^(mysql|sys)$\" | grep \"\\.sql$\")",
        "echo \"$(basename \"$(dirname \"${PWD%/}\")\" ${none:-x})\"",
        "set -u\nfor x in $(ls /); do :; done\necho $(echo \"${none-}\")\nx=$(cd /; echo $PWD)",
    ] {
        assert_eq!((script(text).doubts(), run(&script(text)).is_some()), (vec![], true), "{text}");
    }
}

#[test]
fn every_command_of_the_manual_passes() {
    fn commands_in(table: &toml::Table, commands: &mut Vec<String>) {
        for (key, value) in table.iter().filter(|_| !table.contains_key("plain_bash")) {
            let is_command = ["before", "after", "after_snapshot", "dump", "for_each_from"].contains(&&**key);
            for value in value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice) {
                commands.extend(value.as_str().filter(|_| is_command).map(Into::into));
                value.as_table().iter().for_each(|table| commands_in(table, commands));
            }
        }
    }
    let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let (mut paths, mut commands) = (vec![root.join("README.md"), root.join("docs")], Vec::new());
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
        } else if path.extension().is_some_and(|it| it == "md") {
            for rest in std::fs::read_to_string(&path).unwrap().split("```toml\n").skip(1) {
                let block = rest.split("```").next().unwrap().parse();
                commands_in(&block.unwrap_or_else(|cause| panic!("{path:?}: {cause}")), &mut commands);
            }
        }
    }
    assert!(commands.len() >= 5, "{commands:?}");
    for text in commands {
        assert_eq!((script(&text).check_syntax(), script(&text).doubts()), (Ok(()), vec![]), "{text}");
    }
}

#[test]
fn a_syntax_error_is_found_without_running_anything() {
    let found = script("kill -9 $$\nif true; then\n  echo a\n").check_syntax().unwrap_err();
    assert!(found.contains("`dump`") && found.contains("syntax error"), "{found}");
    assert!(script("a\0b").check_syntax().is_err() && script(&":\n".repeat(60_000)).check_syntax().is_err());
}

#[test]
fn a_script_that_is_too_deep_for_the_parser_is_doubted_as_a_whole() {
    for (start, end) in [("{ ", "; }"), ("( ", " )"), ("case a in a) ", "\nesac")] {
        let doubts = script(&[start.repeat(2000), "true".into(), end.repeat(2000)].concat()).doubts();
        assert!(doubts.len() == 1 && doubts[0].contains("can't follow"), "{doubts:?}");
    }
}

#[test]
fn an_error_in_arithmetic_fails_the_script() {
    assert_eq!(run(&script("month=08\necho $((month + 1))\necho on")), None);
    // These would break inside a group.
    assert_eq!(run(&script("cat <<END\na\n  END")).as_deref(), Some("a\n  END\n"));
    assert_eq!(run(&script("shopt -s expand_aliases\nalias say=echo\nsay a")).as_deref(), Some("a\n"));
}

#[test]
fn a_process_substitution_that_dies_unseen_is_doubted() {
    for text in ["cat <(echo a; kill -9 $BASHPID; echo b)", "set -u\ncat <(echo a; echo $none)"] {
        assert_eq!((run(&script(text)).as_deref(), script(text).doubts().len()), (Some("a\n"), 1));
    }
}

#[test]
fn what_an_older_bash_passes_over_is_doubted_there() {
    for (text, counts) in [
        ("for db in $(<list); do :; done\necho on", [1, 1, 0]),
        ("while read db; do :; done <list\necho on", [1, 0, 0]),
        ("{ echo a; } >file\necho on", [1, 0, 0]),
        ("x=$(<list)\n(echo a) >file\n{ echo a; } 2>/dev/null\nwhile read db; do :; done <list", [0; 3]),
    ] {
        assert_eq!(
            [(4, 4), (5, 1), (5, 2)].map(|bash| super::hidden::find(text, bash).len()),
            counts,
            "{text}"
        );
    }
    assert!(*super::BASH >= (4, 4));
}

#[test]
fn an_unwatched_trap_must_be_one_pipeline_of_programs_on_exit() {
    let exit = "false && echo on";
    for (trap, failure) in [
        ("trap 'true; exit $?' INT TERM EXIT", exit),
        ("end() { exit 0; }\ntrap end EXIT", exit),
        ("trap 'exec true' EXIT", exit),
        ("trap 'code=0; exit $code' 0", exit),
        ("\\trap -- \"exit \"0 exit", exit),
        ("trap 'exit 0' TERM", "kill $BASHPID; echo on"),
        ("trap true TERM", "kill $BASHPID"),
    ] {
        let builtin = trap.replace("\\trap", "trap").replace("trap", "builtin trap");
        for text in [
            format!("({trap}\n{failure})"),
            format!("{builtin}\n{failure}"),
            format!("set -o posix\n{trap}\n{failure}"),
        ] {
            assert!(run(&script(&text)).is_some() && !script(&text).doubts().is_empty(), "{text}");
        }
    }
    for trap in
        ["trap 'rm -f \"$none\"' EXIT", "trap \"rm -f '$none'\" 0", "trap '' TERM; trap - INT EXIT; trap -p"]
    {
        let script = script(&format!("({trap}\n{exit})"));
        assert_eq!((run(&script), script.doubts()), (None, vec![]), "{trap}");
    }
}

#[test]
fn no_trap_makes_a_success_of_a_failure() {
    let early =
        ["false && echo on", "set +e; exit 3", "echo() { :; }; false || exit 3", "set -u; echo $none"];
    let stopped = ["kill $$; echo on", "set +e; kill $$; echo on", "sh -c 'kill $PPID $$'; echo on"];
    for (trap, failures) in [
        ("trap 'exec true' EXIT", &early[..]),
        ("trap -- 'rc=$?; true; rc=$?; exit $rc' INT 0", &early),
        ("IFS=,; trap \"rc=$?; true; exit \\$rc\" TERM exit", &early),
        ("trap $'true\\nexit 0' EXIT", &early),
        ("trap end EXIT; end() { exit 0; }", &early),
        (". /dev/stdin <<<'trap \"true; exit \\$?\" EXIT'", &early),
        ("f() { trap : RETURN; trap 'true '\"$1\"'; exit 0' EXIT; }; f a", &early),
        ("trap 'true; exit' ERR", &["false; echo on", "f() { false; }; (f); echo on"]),
        ("trap 'true; exit' INT TERM EXIT", &stopped),
        ("trap 'exit 0' 15", &stopped),
        ("trap 'exec true' sigterm", &stopped),
    ] {
        for failure in failures {
            assert_eq!(run(&script(&format!("{trap}\n{failure}"))), None, "{trap}; {failure}");
        }
        let sound = script(&format!("{trap}\necho a; exit 0"));
        assert_eq!((run(&sound).as_deref(), sound.doubts()), (Some("a\n"), vec![]), "{trap}");
    }
}

#[test]
fn traps_do_what_they_do_in_plain_bash() {
    for text in [
        "trap 'echo $? $1; exit 0' EXIT; set -- a; set +e; (exit 24); true",
        "set -u; trap 'echo a; exit' EXIT; trap - EXIT; trap 'echo b' 0 1; trap 1 0; trap '' EXIT; trap -l >&2",
        "trap 'echo a' HUP EXIT; saved=$(trap -p HUP EXIT); trap - HUP EXIT; eval \"$saved\"",
        "trap 'echo $? $LINENO $BASH_COMMAND' ERR; set +e\ngrep -q a /dev/null\ntrue",
        "(trap 'echo $?; exit' EXIT; exit 3) || echo handled",
        "f() { trap 'echo b $?; trap - RETURN' RETURN; trap 'echo c' EXIT; echo a; }; g() { f; }; g; g",
        "g() { :; }; f() { trap 'echo b' RETURN; g; trap - RETURN; echo a; }; f",
        "trap 'echo $BASH_COMMAND' DEBUG; true; trap 'exit' INT; true; trap - DEBUG; true",
        "trap '# only a comment' EXIT RETURN; . /dev/null; echo a",
        "trap 'echo a' USR1; kill -USR1 $$; trap '' TERM; kill $$; echo b",
        "trap 'exit' TERM; trap 'echo b; kill $$' EXIT; echo a",
        "f() { echo a; }; declare -f",
        "f() { trap : EXIT; false; }; all=$(declare -f); bash -ec \"$all; f\" || echo handled",
        "(trap 'echo a; exit 0' TERM; kill $BASHPID; echo b); echo c",
        "trap : NONE 2>/dev/null || echo refused",
    ] {
        let plain = run(&Script { is_plain: true, ..script(text) });
        assert!(plain.is_some(), "{text}");
        assert_eq!(run(&script(text)), plain, "{text}");
    }
}

#[test]
fn a_line_is_doubted_if_it_turns_off_a_check_that_the_script_needs() {
    for (text, hides) in [
        ("set +o pipefail\nfalse | cat", true),
        ("set -e +xo pipefail\nfalse | cat", true),
        ("shopt -uo pipefail\nfalse | cat", true),
        ("shopt -u inherit_errexit\nx=$(false; true)", true),
        ("set +eo pipefail\nfalse\nset -e\nfalse | cat", true),
        ("dump() { false | cat; }\nset +eo pipefail\nfalse\nset -e\ndump", true),
        ("set +eo pipefail\nset -eo pipefail\n(set +eo pipefail)\nfalse | cat", false),
        ("set -o posix\ntrap 'exit 0' EXIT\nexit 3", true),
        ("trap - ERR\necho $(false)", true),
        ("set +o pipefail\nfalse", false),
        ("f() { local -; set +o pipefail; true; }\nf\nfalse | cat", false),
        ("f() { local -; set +o pipefail; false | cat; }\nf", true),
        ("g() { false | cat; }\nf() { local -; set +o pipefail; g; }\nf", true),
        ("f() { set +o pipefail; local -; }\nf\nfalse | cat", true),
        ("set +x -o pipefail\nshopt -s inherit_errexit\nx=$(false | cat)", false),
    ] {
        assert_eq!(
            (run(&script(text)).is_some(), script(text).doubts().len()),
            (hides, hides.into()),
            "{text}"
        );
    }
    assert!(script("set +eo pipefail\nfalse | cat\nset -eo pipefail\ntrue").doubts().is_empty());
}
