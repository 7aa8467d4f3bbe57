//! Runs commands of `virsh`. Its start takes far longer than most commands, so one interactive `virsh` serves many.

use std::{
    fs::File,
    io::{BufRead, BufReader, Seek, Write},
    os::{
        fd::{AsFd, BorrowedFd},
        unix::net::UnixStream,
    },
    process::Command,
    time::{Duration, Instant},
};

use cairn_core::{Context, Result, ensure};
use parking_lot::Mutex;

use crate::{
    Address, Guest,
    monitor::PATIENCE,
    tools::{self, Daemon},
};

/// A connection that has rested for longer may have been broken by a restart of libvirt.
const LONGEST_REST: Duration = Duration::from_millis(500);

pub struct Virsh {
    uri: Option<String>,
    /// It is taken out while it works, so that no command waits for another thread's.
    idle: Mutex<Option<Shell>>,
}

struct Shell {
    /// It is killed before its line closes, since it would then write the commands to the user's history.
    _process: Daemon,
    line: BufReader<UnixStream>,
    errors: File,
    used: Instant,
}

impl Virsh {
    pub fn new(uri: &Option<String>) -> Self {
        Self { uri: uri.clone(), idle: Mutex::default() }
    }

    /// Returns what the command printed.
    pub fn run(&self, words: &[&str]) -> Result<String> {
        // Its line editor would take any other byte for a key.
        if !words.iter().flat_map(|word| word.bytes()).all(|byte| matches!(byte, b' '..=b'~')) {
            return self.run_alone(words, None);
        }
        let idle = self.idle.lock().take().filter(|shell| shell.used.elapsed() < LONGEST_REST);
        let mut shell = idle.map_or_else(|| Shell::start(self.command()), Ok)?;
        // One that has failed may have lost its connection, and isn't kept.
        shell.run(words).inspect(|_| *self.idle.lock() = Some(shell))
    }

    /// The same in a process of its own, with this standard input.
    pub fn run_alone(&self, words: &[&str], input: Option<BorrowedFd>) -> Result<String> {
        let mut command = self.command();
        command.args(words);
        tools::run_on(command, input)
    }

    fn command(&self) -> Command {
        let mut command = Command::new("virsh");
        command.arg("--quiet").args(self.uri.iter().map(|uri| format!("--connect={uri}")));
        command
    }

    pub fn has_saved_memory(&self, uuid: &str) -> Result<bool> {
        Ok(self
            .run(&["list", "--all", "--with-managed-save", "--uuid"])?
            .lines()
            .any(|line| line.trim() == uuid))
    }

    /// Guests are then named by their UUIDs, since `virsh` would take a name such as `101` for another guest's number.
    pub fn guests(&self) -> Result<Vec<Guest>> {
        let guest = |line: &str| {
            let (uuid, name) = line.trim().split_once(' ')?;
            let address = Address::Libvirt { uri: self.uri.clone() };
            Some(Guest { name: name.trim().into(), address, uuid: Some(uuid.into()) })
        };
        Ok(self.run_alone(&["list", "--all", "--uuid", "--name"], None)?.lines().filter_map(guest).collect())
    }
}

impl Shell {
    fn start(mut command: Command) -> Result<Self> {
        let ((ours, theirs), errors) = (UnixStream::pair()?, tools::capture()?);
        ours.set_read_timeout(Some(PATIENCE)).and(ours.set_write_timeout(Some(PATIENCE)))?;
        command.envs([("LC_ALL", "C"), ("TERM", "dumb"), ("INPUTRC", "/dev/null")]);
        let streams = [theirs.as_fd(), theirs.as_fd(), errors.as_fd()].map(Some);
        let child = cairn_sys::launcher::spawn(command, streams).context(|| "can't run virsh")?;
        Ok(Self { _process: Daemon(child), line: BufReader::new(ours), errors, used: Instant::now() })
    }

    fn run(&mut self, words: &[&str]) -> Result<String> {
        let quoted = Vec::from_iter(words.iter().map(|word| format!("'{}'", word.replace('\'', r"'\''"))));
        // It echoes the line too, but there the quotes part the halves of each mark.
        let (half, mut printed) = (tools::random(), Vec::new());
        let (mark, echo) = (format!("{half}!"), format!("echo '{half}''!'"));
        self.errors.set_len(0).and(self.errors.rewind())?;
        let line = format!("{echo}; {}; {echo}\n", quoted.join(" "));
        self.line.get_mut().write_all(line.as_bytes()).context(|| "virsh takes no command")?;
        let mut has_ended = false;
        for _ in 0..2 {
            printed.clear();
            while !has_ended && !printed.ends_with(mark.as_bytes()) {
                has_ended = self.line.read_until(b'!', &mut printed).unwrap_or(0) == 0;
            }
        }
        self.used = Instant::now();
        let has_failed = tools::text_of(&self.errors)?.lines().any(|line| line.starts_with("error:"));
        ensure!(!has_failed, Io, "virsh failed: {}", tools::one_line(&self.errors)?);
        ensure!(!has_ended, Io, "waited in vain for virsh");
        Ok(String::from_utf8_lossy(&printed[..printed.len() - mark.len()]).into())
    }
}

#[test]
fn words_stay_words_and_a_failure_spoils_no_later_command() {
    let virsh = Virsh::new(&Some("test:///default".into()));
    if virsh.guests().is_err() {
        return eprintln!("skipped: it takes virsh");
    }
    for word in
        ["it's; quit", r#"{"a\\": "\"b\\n"} # !! $c"#, "tab\tand\nline", "café", &"long ".repeat(2000)]
    {
        assert_eq!(virsh.run(&["echo", word]).unwrap(), word);
    }
    assert!(virsh.run(&["dumpxml", "nobody"]).unwrap_err().message.contains("nobody"));
    // This driver's guests last as long as the process.
    virsh.run(&["suspend", "test"]).unwrap();
    assert_eq!(virsh.run(&["domstate", "test"]).unwrap().trim(), "paused");
}
