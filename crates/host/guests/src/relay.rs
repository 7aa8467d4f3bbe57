//! Stands between the backup and the NBD server of a running QEMU, so that nothing which befalls the backup reaches the guest.
//!
//! QEMU's client must always take its replies, since a pause or a reset of the guest waits for that with all of QEMU stopped.

use std::{
    io::{self, Read, Write},
    net::Shutdown,
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
};

use cairn_core::{Context, Result};

use crate::scratch::Scratch;

const SOCKET: &str = "relay";
const PIECE_BYTES: usize = 256 << 10;

/// Gives `work` a socket that leads to `server`.
pub fn during<T>(server: &Path, scratch: &Scratch, work: impl FnOnce(PathBuf) -> Result<T>) -> Result<T> {
    let listener = scratch.listen(SOCKET)?;
    let serve = || {
        listener
            .incoming()
            .map_while(Result::ok)
            .try_for_each(|backup| join(backup, UnixStream::connect(server)?))
    };
    thread::scope(|scope| {
        let serving = thread::Builder::new().spawn_scoped(scope, serve)?;
        let done = work(scratch.socket(SOCKET));
        // This ends the wait for another connection.
        rustix::net::shutdown(&listener, rustix::net::Shutdown::Both).expect("it is a socket");
        let served = serving.join().expect("the relay doesn't panic");
        served.context(|| format!("can't connect to QEMU's NBD server at {server:?}")).and(done)
    })
}

/// Its threads live until QEMU hangs up.
fn join(backup: UnixStream, qemu: UnixStream) -> io::Result<()> {
    let ends = Arc::new((backup, qemu));
    // It holds no more than the backup has asked for at once.
    let (queue, replies) = mpsc::channel::<Vec<u8>>();
    spawn(&ends, move |_, mut qemu| {
        let mut piece = vec![0; PIECE_BYTES];
        while let Ok(len @ 1..) = qemu.read(&mut piece) {
            let _ = queue.send(piece[..len].into());
        }
    })?;
    spawn(&ends, move |mut backup, _| {
        let _ = replies.into_iter().try_for_each(|piece| backup.write_all(&piece));
        let _ = backup.shutdown(Shutdown::Both);
    })?;
    spawn(&ends, |mut backup, mut qemu| {
        let _ = io::copy(&mut backup, &mut qemu);
        let _ = qemu.shutdown(Shutdown::Write);
    })
}

fn spawn(
    ends: &Arc<(UnixStream, UnixStream)>,
    pump: impl FnOnce(&UnixStream, &UnixStream) + Send + 'static,
) -> io::Result<()> {
    let ends = ends.clone();
    thread::Builder::new().spawn(move || pump(&ends.0, &ends.1)).map(drop)
}
