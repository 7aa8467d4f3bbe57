//! How long a job keeps its place in the cluster's queue while its `before` runs.
//!
//! `before` may itself run a backup, which would wait for that very place. So the job's commands are told where to ask for it.

use std::{
    io,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    time::{Duration, Instant},
};

/// Holds the name of an abstract socket.
pub const VARIABLE: &str = "CAIRN_PLACE";
/// Whatever takes longer may have hung, or wait for a backup that can't ask for the place, as on another machine.
const LONGEST_KEPT: Duration = Duration::from_secs(3600);

/// Returns what says whether the place is still to be kept. A command that has `name` in [`VARIABLE`] can end that.
pub fn keep(name: &str) -> impl Fn() -> bool + Send + use<> {
    let listen = || {
        let socket = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?)?;
        socket.set_nonblocking(true).map(|()| socket)
    };
    let (socket, since) = (listen(), std::sync::OnceLock::new());
    // The first call comes once the place has been granted.
    move || {
        let is_asked_for = socket.as_ref().is_ok_and(|socket| socket.recv(&mut [0]).is_ok());
        !is_asked_for && since.get_or_init(Instant::now).elapsed() < LONGEST_KEPT
    }
}

/// Has the job that started this program, if one did, give up its place.
pub fn ask_for_callers() {
    let ask = |name: String| -> io::Result<usize> {
        let socket = UnixDatagram::unbound()?;
        socket.set_nonblocking(true)?;
        socket.send_to_addr(&[0], &SocketAddr::from_abstract_name(name)?)
    };
    // It may have given it up already.
    let _ = std::env::var(VARIABLE).map(ask);
}
