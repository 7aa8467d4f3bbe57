//! Commands in JSON, as QEMU's monitor and a guest's agent both take them.

use std::{
    fs,
    io::{self, BufRead, BufReader, Read, Write},
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd},
        unix::{fs::fchown, net::UnixStream},
    },
    path::Path,
    time::{Duration, Instant},
};

use cairn_core::{Context, Result, error};
use parking_lot::Mutex;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, connect, socket_with};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};

use crate::{bitmaps::Node, tools::random};

/// A command may wait for the guest's writes to reach a busy disk.
pub const PATIENCE: Duration = Duration::from_secs(60);
const GREETING_PATIENCE: Duration = Duration::from_secs(20);
/// The guest chooses what its agent sends.
const MAX_ANSWER_BYTES: u64 = 1 << 20;
/// libvirt counts its own sets of descriptors up from zero.
const FIRST_SET: u32 = 1 << 30;
/// QEMU may usually have 1,024.
const MOST_STRANDED_DESCRIPTORS: usize = 64;

pub trait Monitor: Sync {
    /// Sends `file` along with the command.
    fn call_with(&self, command: &str, arguments: Value, file: Option<BorrowedFd>) -> Result<Value>;

    fn call(&self, command: &str, arguments: Value) -> Result<Value> {
        self.call_with(command, arguments, None)
    }

    /// The user that QEMU runs as, unless that is unknown or libvirt decides what QEMU may open.
    fn user(&self) -> Option<u32> {
        None
    }
}

/// Adds a node whose scratch `file` QEMU is handed, and so needn't be allowed to open.
///
/// But an older QEMU closes no such descriptor while its guest is paused. So it is then first asked to open the file by itself,
/// and gets no more descriptors once many are stranded.
pub fn add_node_on(monitor: &dyn Monitor, file: BorrowedFd, mut node: Value) -> Result<()> {
    // Nothing in it is of use after a crash, so the guest's flushes needn't wait for it.
    node["cache"] = json!({"no-flush": true});
    let mut add = |path: &str| {
        node["file"] = json!({"driver": "file", "filename": path, "locking": "off"});
        monitor.call("blockdev-add", node.clone())
    };
    if query::<Value>(monitor, "query-status")?["running"] == false {
        if let Some(user) = monitor.user()
            && let Ok(path) = fchown(file, Some(user), None)
                .and(fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())))
            && add(&path.to_string_lossy()).is_ok()
        {
            return Ok(());
        }
        let sets: Vec<Value> = query(monitor, "query-fdsets")?;
        cairn_core::ensure!(
            sets.iter().filter(|set| set["fdset-id"].as_u64() >= Some(FIRST_SET.into())).count()
                < MOST_STRANDED_DESCRIPTORS,
            Invalid,
            "the guest is paused and its QEMU can't open the scratch folder, so more backups would use up QEMU's file \
             descriptors; resume or skip the guest, or set --scratch to a folder that QEMU can open"
        );
    }
    let set = FIRST_SET | getrandom::u32().expect("the kernel gives random numbers") >> 2;
    monitor.call_with("add-fd", json!({"fdset-id": set}), Some(file))?;
    let added = add(&format!("/dev/fdset/{set}"));
    added.and(monitor.call("remove-fd", json!({"fdset-id": set}))).map(drop)
}

pub fn connect_within(path: &Path, patience: Duration) -> io::Result<UnixStream> {
    let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    let socket = UnixStream::from(socket);
    // This also bounds the wait for a place in the listener's backlog.
    socket.set_write_timeout(Some(patience))?;
    connect(&socket, &SocketAddrUnix::new(path)?)?;
    Ok(socket)
}

/// Without their backing images.
pub fn nodes(monitor: &dyn Monitor) -> Result<Vec<Node>> {
    ask_for(monitor, "query-named-block-nodes", json!({"flat": true}))
}

pub fn node_names(monitor: &dyn Monitor) -> Result<Vec<String>> {
    Ok(nodes(monitor)?.into_iter().map(|node| node.node_name).collect())
}

pub fn query<T: DeserializeOwned>(monitor: &dyn Monitor, command: &str) -> Result<T> {
    ask_for(monitor, command, json!({}))
}

pub fn ask_for<T: DeserializeOwned>(monitor: &dyn Monitor, command: &str, arguments: Value) -> Result<T> {
    serde_json::from_value(monitor.call(command, arguments)?)
        .map_err(|cause| error!(Io, "QEMU's answer to {command} makes no sense: {cause}"))
}

/// For what QEMU says, which is nested as deeply as a chain of images is long. What isn't JSON counts as `null`.
pub fn parse_deep(text: &[u8]) -> Value {
    let mut parser = serde_json::Deserializer::from_slice(text);
    parser.disable_recursion_limit();
    Value::deserialize(&mut parser).unwrap_or_default()
}

/// What a command has returned, or else its error.
pub fn outcome(command: &str, mut answer: Value) -> Result<Value> {
    let returned = answer.get_mut("return").map(Value::take);
    let reason = answer["error"]["desc"].as_str().unwrap_or("no reason was given");
    returned.ok_or_else(|| error!(Io, "{command} failed: {reason:.500}"))
}

/// Waits for something that QEMU does in the background.
pub fn wait_until(what: &str, mut is_done: impl FnMut() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !is_done()? {
        cairn_core::ensure!(began.elapsed() < PATIENCE, Io, "waited in vain for {what}");
        std::thread::sleep(Duration::from_millis(2).max(began.elapsed() / 10));
    }
    Ok(())
}

/// A connection to a monitor or an agent.
pub struct Line(Mutex<BufReader<Timed>>);

/// A socket whose reads all end by one deadline, however slowly the bytes come.
struct Timed {
    socket: UnixStream,
    deadline: Instant,
    /// QEMU's answers grow with a disk's chain of images, and have no limit.
    is_monitor: bool,
}

impl Read for Timed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let left = self.deadline.checked_duration_since(Instant::now()).ok_or(io::ErrorKind::WouldBlock)?;
        self.socket.set_read_timeout(Some(left))?;
        self.socket.read(buffer)
    }
}

impl Line {
    pub fn connect(path: &Path, patience: Duration) -> io::Result<Self> {
        let socket = connect_within(path, patience)?;
        Ok(Self(Mutex::new(BufReader::new(Timed {
            socket,
            deadline: Instant::now() + patience,
            is_monitor: false,
        }))))
    }

    pub fn to_monitor(path: &Path) -> Result<Self> {
        use io::ErrorKind::{ConnectionRefused, NotFound};
        let line = match Self::connect(path, GREETING_PATIENCE) {
            Err(cause) if matches!(cause.kind(), NotFound | ConnectionRefused) => {
                return Err(error!(NotFound, "no QEMU listens at {path:?}; is the guest running?"));
            }
            connected => connected.context(|| format!("can't connect to {path:?}"))?,
        };
        let greeting = read_line(&mut line.0.lock())
            .context(|| format!("{path:?} may have another client; give Cairn a monitor of its own"))?;
        cairn_core::ensure!(greeting.get("QMP").is_some(), Invalid, "{path:?} isn't a QMP monitor");
        line.0.lock().get_mut().is_monitor = true;
        line.call("qmp_capabilities", json!({}))?;
        Ok(line)
    }

    /// It is zero for a process that this one can't see.
    pub fn peer(&self) -> io::Result<u32> {
        cairn_sys::passing::peer_process(self.0.lock().get_ref().socket.as_fd())
    }

    /// Sends `file` along with the command. Events, and late answers to earlier commands, are passed over.
    pub fn ask(
        &self,
        command: &str,
        arguments: Value,
        file: Option<BorrowedFd>,
        patience: Duration,
    ) -> Result<Value> {
        let (mut line, id) = (self.0.lock(), json!(random()));
        let request = format!("{}\n", json!({"execute": command, "arguments": arguments, "id": id}));
        let mut exchange = || -> Result<Value> {
            let (Timed { socket, deadline, .. }, (first, rest)) =
                (line.get_mut(), request.as_bytes().split_at(1));
            *deadline = Instant::now() + patience;
            cairn_sys::passing::send(&*socket, first, file).map_err(io::Error::from)?;
            socket.write_all(rest)?;
            loop {
                let answer = read_line(&mut line)?;
                if answer.get("id") == Some(&id) {
                    return Ok(answer);
                }
            }
        };
        outcome(command, exchange().context(|| format!("{command} failed"))?)
    }

    /// Makes an agent drop the half of a command that an earlier client has left.
    pub fn reset_parser(&self) -> io::Result<()> {
        self.0.lock().get_mut().socket.write_all(&[0xff])
    }
}

impl Monitor for Line {
    fn call_with(&self, command: &str, arguments: Value, file: Option<BorrowedFd>) -> Result<Value> {
        self.ask(command, arguments, file, PATIENCE)
    }
}

/// A line that isn't JSON counts as `null`.
fn read_line(line: &mut BufReader<Timed>) -> Result<Value> {
    let (mut text, is_monitor) = (Vec::new(), line.get_ref().is_monitor);
    match line.take(if is_monitor { u64::MAX } else { MAX_ANSWER_BYTES }).read_until(b'\n', &mut text) {
        Ok(0) => Err(error!(Io, "QEMU has closed the connection")),
        Ok(_) if is_monitor => Ok(parse_deep(&text)),
        Ok(_) => Ok(serde_json::from_slice(&text).unwrap_or_default()),
        Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => Err(error!(Io, "no answer came in time")),
        Err(cause) => Err(cause.into()),
    }
}
