//! Tells systemd that a backup is making progress, so that the unit's timeout ends only one that hangs.

use std::{
    ffi::OsStr,
    io,
    os::{
        linux::net::SocketAddrExt,
        unix::{
            ffi::OsStrExt,
            net::{SocketAddr, UnixDatagram},
        },
    },
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use cairn_client::Cluster;
use cairn_content::report::Observer;
use cairn_env::Task;
use tokio::sync::watch;

const INTERVAL: Duration = Duration::from_secs(60);
/// Asks for two more hours, which is the unit's `TimeoutStartSec`. See sd_notify(3).
const EXTENSION: &[u8] = b"EXTEND_TIMEOUT_USEC=7200000000";

/// Reports until the task is dropped. Outside a unit it does nothing.
pub fn report_progress(cluster: &Cluster, observer: Arc<dyn Observer>) -> Option<Task<()>> {
    std::env::var_os("NOTIFY_SOCKET")?;
    let queued = cluster.queued_behind.subscribe();
    Some(cluster.env.spawn(async move { extend_while_moving(report_step, &*observer, queued).await }))
}

/// For the start of each job, which may be too short to report by itself.
pub fn report_step() {
    if !cairn_sys::call_supervisor() {
        report_as_main_process();
    }
}

/// systemd listens only to the process that it started.
pub fn report_as_main_process() {
    if let Some(Err(error)) = std::env::var_os("NOTIFY_SOCKET").map(|socket| extend(&socket)) {
        tracing::debug!(%error, "systemd wasn't told of the progress");
    }
}

/// A backup that the cluster tells to wait for its turn doesn't hang.
async fn extend_while_moving(extend: impl Fn(), observer: &dyn Observer, mut queued: watch::Receiver<u64>) {
    let counters = observer.counters();
    let mut before = [0; 3];
    loop {
        tokio::time::sleep(INTERVAL).await;
        let now = [&counters.files, &counters.bytes, &counters.bytes_read].map(|count| count.load(Relaxed));
        let is_queued = queued.borrow_and_update().has_changed();
        if std::mem::replace(&mut before, now) != now || is_queued {
            extend();
        }
    }
}

fn extend(socket: &OsStr) -> io::Result<usize> {
    let address = match socket.as_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name)?,
        None => SocketAddr::from_pathname(socket)?,
    };
    let sender = UnixDatagram::unbound()?;
    sender.set_nonblocking(true)?;
    sender.send_to_addr(EXTENSION, &address)
}

#[tokio::test(start_paused = true)]
async fn the_timeout_is_extended_only_while_the_backup_moves() -> io::Result<()> {
    let folder = tempfile::tempdir()?;
    let path = folder.path().join("notify");
    let listener = UnixDatagram::bind(&path)?;
    listener.set_nonblocking(true)?;
    let counters = cairn_content::report::Counters::default();
    let (queue, queued) = watch::channel(0);
    let a_wait_three_minutes_of_work_and_a_hang = async {
        tokio::time::sleep(INTERVAL / 2).await;
        queue.send_replace(0);
        tokio::time::sleep(INTERVAL).await;
        for _ in 0..3 {
            counters.bytes_read.fetch_add(1, Relaxed);
            tokio::time::sleep(INTERVAL).await;
        }
        tokio::time::sleep(INTERVAL * 5).await;
    };
    tokio::select! {
        () = extend_while_moving(|| _ = extend(path.as_os_str()), &counters, queued) => {}
        () = a_wait_three_minutes_of_work_and_a_hang => {}
    }
    assert_eq!(std::iter::from_fn(|| listener.recv(&mut [0; 64]).ok()).count(), 4);
    Ok(())
}
