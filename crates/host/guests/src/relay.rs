//! Stands between the backup and the NBD server of a running QEMU, so that nothing which befalls the backup reaches the guest.
//!
//! QEMU's client must always take its replies, since a pause or a reset of the guest waits for that with all of QEMU stopped.
//! And QEMU 7.2 hangs for good if its server is stopped while a client is in its handshake.

use std::{
    io,
    net::Shutdown,
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    sync::{Arc, Weak, mpsc},
    thread,
    time::Duration,
};

use cairn_core::{Context, Result};
use parking_lot::Mutex;

use crate::{pump::Pump, scratch::Scratch};

const SOCKET: &str = "relay";
const HANG_UP_PATIENCE: Duration = Duration::from_secs(30);

pub struct Relay(Mutex<Clients>);

struct Clients {
    joined: Vec<Weak<(UnixStream, UnixStream)>>,
    /// Each connection to QEMU has a copy. It is `None` once the relay is closed.
    is_open: Option<mpsc::Sender<()>>,
    all_closed: mpsc::Receiver<()>,
}

impl Relay {
    pub fn new() -> Self {
        let (is_open, all_closed) = mpsc::channel();
        Self(Mutex::new(Clients { joined: Vec::new(), is_open: Some(is_open), all_closed }))
    }

    /// Gives `work` a socket that leads to `server`, and then [closes](Self::close) the relay.
    pub fn during<T>(
        &self,
        server: &Path,
        scratch: &Scratch,
        work: impl FnOnce(PathBuf) -> Result<T>,
    ) -> Result<T> {
        let listener = scratch.listen(SOCKET)?;
        let serve = || {
            listener.incoming().map_while(Result::ok).try_for_each(|backup| {
                let mut clients = self.0.lock();
                let Some(is_open) = clients.is_open.clone() else { return Ok(()) };
                let ends = Arc::new((backup, UnixStream::connect(server)?));
                clients.joined.push(Arc::downgrade(&ends));
                join(ends, is_open)
            })
        };
        let done = thread::scope(|scope| {
            let serving = thread::Builder::new().spawn_scoped(scope, serve)?;
            let done = work(scratch.socket(SOCKET));
            // This ends the wait for another connection.
            rustix::net::shutdown(&listener, rustix::net::Shutdown::Both).expect("it is a socket");
            let served = serving.join().expect("the relay doesn't panic");
            served.context(|| format!("can't connect to QEMU's NBD server at {server:?}")).and(done)
        });
        self.close();
        done
    }

    /// Afterwards the server has no client left, and gets no new one. Call it before the server is stopped.
    pub fn close(&self) {
        let mut clients = self.0.lock();
        if clients.is_open.take().is_some() {
            clients
                .joined
                .iter()
                .filter_map(Weak::upgrade)
                .for_each(|ends| _ = ends.1.shutdown(Shutdown::Write));
            let _ = clients.all_closed.recv_timeout(HANG_UP_PATIENCE);
        }
    }
}

/// For a server that is about to be stopped. It leaves no client there.
pub fn is_listening(server: &Path) -> bool {
    let Ok(mut stream) = crate::monitor::connect_within(server, HANG_UP_PATIENCE) else { return false };
    let ended = stream.set_read_timeout(Some(HANG_UP_PATIENCE)).and(stream.shutdown(Shutdown::Write));
    let _ = ended.and_then(|()| io::copy(&mut stream, &mut io::sink()));
    true
}

/// `ends` lead to the backup and to QEMU. `is_open` lives until QEMU hangs up.
fn join(ends: Arc<(UnixStream, UnixStream)>, is_open: mpsc::Sender<()>) -> io::Result<()> {
    let carry = move || {
        // QEMU stands still once its socket is full, which takes a millisecond.
        cairn_sys::ask_for_short_slices();
        let (backup, qemu) = &*ends;
        let _ = Pump::new(backup, qemu).and_then(|mut pump| {
            // A connection that is reset has hung up too.
            let _ = pump.run();
            let _ = qemu.shutdown(Shutdown::Both);
            drop(is_open);
            pump.finish()
        });
        let _ = backup.shutdown(Shutdown::Both);
    };
    thread::Builder::new().spawn(carry).map(drop)
}

#[test]
fn the_server_has_hung_up_on_every_client_once_the_work_is_over() {
    use std::{
        io::{Read, Write},
        sync::atomic::{AtomicBool, Ordering::SeqCst},
    };
    let (folder, has_ended) = (tempfile::tempdir().unwrap(), Arc::new(AtomicBool::new(false)));
    let guest = crate::Guest::new("g".into(), crate::Address::Libvirt { uri: None });
    let scratch = Scratch::lock(folder.path(), &guest).unwrap();
    let (server, told) = (scratch.listen("server").unwrap(), has_ended.clone());
    thread::spawn(move || {
        let mut client = server.accept().unwrap().0;
        client.write_all(b"N").and_then(|()| io::copy(&mut client, &mut io::sink())).unwrap();
        told.store(true, SeqCst);
    });
    let greet = |socket| {
        let mut stream = UnixStream::connect(socket)?;
        Ok(stream.read_exact(&mut [0]).map(|()| stream)?)
    };
    let _in_its_handshake = Relay::new().during(&scratch.socket("server"), &scratch, greet).unwrap();
    assert!(has_ended.load(SeqCst));
}

#[test]
fn a_relay_that_is_closed_during_the_work_leaves_the_server_no_client_and_brings_it_none() {
    use std::io::Read;
    let folder = tempfile::tempdir().unwrap();
    let guest = crate::Guest::new("g".into(), crate::Address::Libvirt { uri: None });
    let (scratch, relay) = (Scratch::lock(folder.path(), &guest).unwrap(), Relay::new());
    let server = scratch.listen("server").unwrap();
    let work = |socket: PathBuf| {
        let _in_its_handshake = UnixStream::connect(&socket)?;
        let (mut client, (tell, has_ended)) = (server.accept()?.0, mpsc::channel());
        thread::spawn(move || tell.send(io::copy(&mut client, &mut io::sink()).is_ok()));
        relay.close();
        assert_eq!(has_ended.try_recv(), Ok(true));
        assert_eq!(UnixStream::connect(&socket)?.read(&mut [0])?, 0);
        server.set_nonblocking(true)?;
        assert!(server.accept().is_err());
        Ok(())
    };
    relay.during(&scratch.socket("server"), &scratch, work).unwrap();
}
