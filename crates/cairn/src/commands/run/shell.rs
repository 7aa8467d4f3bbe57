//! How a job's commands are given to bash.

use std::process::{Command, Stdio};

/// `bash -e` passes over a line of the form `a && b` in which `a` fails. This stands before the next line, and fails
/// in its place. After a success it runs no command, since any would overwrite `PIPESTATUS`.
const CHECK: &str = "case $? in 0) ;; *) (exit $?) ;; esac; ";

/// A command of the file of jobs, which fails as soon as one of its lines does.
pub struct Script(String);

impl Script {
    pub fn new(text: &str) -> Self {
        let (mut script, mut start) = (String::new(), 0);
        for line in text.split_inclusive('\n') {
            if is_whole(&script[start..]) {
                // Bash stops by itself at any other line that fails.
                let may_pass = ["&&", "!"].iter().any(|sign| script[start..].contains(sign));
                start = script.len();
                script += if may_pass { CHECK } else { "" };
            }
            script += line;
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

/// Whether the next line begins a command of its own. Bash judges that, and runs nothing. It only warns of a
/// here-document that hasn't ended, and says nothing of a line that is continued.
fn is_whole(lines: &str) -> bool {
    let parse =
        || Command::new("bash").args(["-n", "-O", "extglob", "-c", lines]).env("LC_ALL", "C").output();
    !lines.is_empty()
        && !lines.ends_with("\\\n")
        && parse().is_ok_and(|parsed| parsed.status.success() && parsed.stderr.is_empty())
}

#[test]
fn a_line_that_fails_ends_the_script_and_nothing_else_changes() {
    let run = |text: &str| {
        let ended = Script::new(text).command("job").output().unwrap();
        ended.status.success().then(|| String::from_utf8(ended.stdout).unwrap())
    };
    for failing in
        ["false && true\necho on", "false && true\n\n# note\necho on", "x=$(false; true)\n", "false | cat"]
    {
        assert_eq!(run(failing), None, "{failing}");
    }
    let sound = "cat <<END\na\nEND\necho 'b\nc' \\\nd |\ncat\nif false\nthen\n:\nelse\necho $LINENO\nfi\n\
                 false && true || true\nset +e\n(exit 7)\necho $?\n";
    assert_eq!(run(sound).as_deref(), Some("a\nb\nc d\n12\n7\n"));
}

#[test]
fn the_next_line_sees_the_status_of_each_part_of_a_pipeline() {
    for (start, expected) in [
        ("set +o pipefail\n(exit 3) | cat", "0 3 0"),
        ("set +o pipefail\ntrue && (exit 3) | cat\n# note", "0 3 0"),
        ("set +e\ntrue | (exit 3) | cat", "3 0 3 0"),
    ] {
        let script = Script::new(&format!("{start}\necho -n $? ${{PIPESTATUS[@]}}"));
        assert_eq!(script.command("job").output().unwrap().stdout, expected.as_bytes(), "{start}");
    }
}
