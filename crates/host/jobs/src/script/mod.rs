//! A job's shell commands. Bash gets each one as it was written.
//!
//! Three things keep a failure from passing unseen. Bash's own options end the script at a command that fails. An `ERR` trap
//! leaves a [mark](Marks) for a failure in a subshell whose status bash drops, such as `$( )`, and so does any trap of
//! the script's own that runs for a failure. And [`hidden`] finds the text in which neither applies, so that the job
//! can say that it doesn't know.
//!
//! # Rule 47: No failure of a job's command passes unseen
//!
//! A failure either fails the job, or lies on a line that is reported and that marks the snapshot as flawed.

mod hidden;
mod safe;
#[cfg(test)]
mod tests;

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    process::{Command, Stdio},
    sync::LazyLock,
};

use rustix::fs::{MemfdFlags, OFlags, fcntl_setfl, memfd_create};

/// This stands before the script on its first line, so that the numbers of the lines stay right. The file for the marks
/// arrives as standard input, and moves to a descriptor that no idiom uses. Bash would choose 10, on which loops read their lists.
/// After `set +e` a failure is the script's own affair.
const TRAP: &str = "exec 241>&0 </dev/null; \
    trap 'case $- in *e*) builtin echo \"line $LINENO ended with status $?\" >&241 ;; esac' ERR; ";
/// This follows it, and marks what the script's own traps could hide.
static WATCH_TRAPS: LazyLock<String> = LazyLock::new(|| {
    let lines = include_str!("traps.bash").lines().map(str::trim);
    lines.filter(|line| !line.starts_with('#')).flat_map(|line| [line, " "]).collect()
});
/// Linux takes no longer argument than 128 KiB.
const MOST_BYTES: usize = 100_000;
/// Of a line that a message quotes.
const QUOTED_CHARS: usize = 80;

/// One that can't be asked counts as the oldest.
static BASH: LazyLock<hidden::Version> = LazyLock::new(|| {
    let mut bash = Command::new("bash");
    bash.args(["-c", "echo ${BASH_VERSINFO[@]::2}"]);
    let said = cairn_sys::launcher::output(bash).map(|output| output.stdout).unwrap_or_default();
    let parse = |(major, minor): (&str, &str)| major.parse().ok().zip(minor.parse().ok());
    String::from_utf8_lossy(&said).trim().split_once(' ').and_then(parse).unwrap_or_default()
});

/// One command of a job, which may have many lines.
#[derive(Clone, Debug, PartialEq)]
pub struct Script {
    /// What messages call it, such as "`before`".
    pub name: String,
    pub text: String,
    /// Whether bash's exit status alone counts, since the job has opted out of the other checks.
    pub is_plain: bool,
}

impl Script {
    /// Bash judges that, and runs nothing.
    pub fn check_syntax(&self) -> Result<(), String> {
        let Self { name, text, .. } = self;
        if text.len() > MOST_BYTES || text.contains('\0') {
            return Err(format!(
                "{name} has a zero byte, or over {MOST_BYTES} bytes; put it in a file, and run that"
            ));
        }
        // A script may turn `extglob` on as it runs.
        let mut bash = Command::new("bash");
        bash.args(["-n", "-O", "extglob", "-c", "--", text]);
        let parsed = cairn_sys::launcher::output(bash);
        let parsed = parsed.map_err(|cause| format!("{name} needs bash, which didn't start: {cause}"))?;
        let said = String::from_utf8_lossy(&parsed.stderr);
        let said = Vec::from_iter(said.lines().map(|line| line.trim_start_matches("bash: -c: "))).join("; ");
        if parsed.status.success() { Ok(()) } else { Err(format!("bash can't parse {name}: {said}")) }
    }

    /// A message for each line in which a command could fail without failing the script.
    pub(crate) fn doubts(&self) -> Vec<String> {
        let found = if self.is_plain { Default::default() } else { hidden::find(&self.text, *BASH) };
        let lines = Vec::from_iter(self.text.lines());
        let describe = |(line, place): (usize, hidden::Place)| {
            let text = lines.get(line - 1).map_or("", |text| text.trim());
            let quoted = String::from_iter(text.chars().take(QUOTED_CHARS));
            format!("line {line} of {} (`{quoted}`) could fail unseen, {place}", self.name)
        };
        found.into_iter().map(describe).collect()
    }

    /// After an error in arithmetic, bash goes on with the next of its outermost commands, and no trap runs. So there should be
    /// only one. But bash parses that before it runs any of it, so the text must be whole, and not change how bash parses.
    fn as_one_command(&self) -> String {
        match hidden::changes_syntax(&self.text) || !hidden::find(&self.text, *BASH).is_empty() {
            true => self.text.clone(),
            false => format!("{{ :; {}\n\n}}", self.text),
        }
    }

    /// Only a script that may set a trap gets the functions, since `declare -f` would hand them on, and dash refuses them.
    fn watch_for_traps(&self) -> &'static str {
        let mut words =
            self.text.split(|letter: char| letter.is_whitespace() || ";&|()'\"\\".contains(letter));
        if words.any(|word| ["trap", "source", ".", "eval"].contains(&word)) { &WATCH_TRAPS } else { "" }
    }

    /// Unless the script is plain, it must be started with [`Marks`] as its standard input.
    pub(crate) fn command(&self, job: &str) -> Command {
        let mut command = Command::new("bash");
        // A pipeline fails if any part of it does, so that a filter can't hide a dump that broke off.
        command.args(["-e", "-o", "pipefail", "-O", "inherit_errexit"]);
        match self.is_plain {
            true => command.args(["-c", "--", &self.text, job]),
            false => command.args([
                "-E",
                "-c",
                &[TRAP, self.watch_for_traps(), &self.as_one_command()].concat(),
                job,
            ]),
        };
        // LVM's tools would complain of the descriptor for the marks.
        command.env("CAIRN_JOB", job).env("LVM_SUPPRESS_FD_WARNINGS", "1").env_remove("NOTIFY_SOCKET");
        command.current_dir("/").stdin(Stdio::null());
        command
    }
}

/// What a script's `ERR` trap has seen. It lies in memory, so that a full disk can't hide a failure.
pub struct Marks(pub File);

impl Marks {
    pub fn new() -> io::Result<Self> {
        file_in_memory().map(Self)
    }

    /// The first failure, such as "line 2 ended with status 1".
    pub fn first(&self) -> io::Result<Option<String>> {
        let mut start = [0; 128];
        let len = self.0.read_at(&mut start, 0)?;
        Ok(String::from_utf8_lossy(&start[..len]).lines().next().map(Into::into))
    }
}

/// Many processes may append to it.
pub fn file_in_memory() -> io::Result<File> {
    let file = File::from(memfd_create("job", MemfdFlags::CLOEXEC)?);
    fcntl_setfl(&file, OFlags::APPEND)?;
    Ok(file)
}
