//! What the plug-in for Proxmox VE asks of Cairn. The Perl in `packaging/proxmox` only passes Proxmox's calls on.
//!
//! Each call is a process, which gets one [`Request`] as a line of JSON and prints one answer. It stops when its standard
//! input closes, so nothing outlives the task of Proxmox that has started it. See `journal/proxmox.md`.

mod archives;
mod containers;
mod guest;
mod machines;
mod tokens;

use std::{collections::BTreeMap, path::Path, time::Duration};

use cairn_api::Call;
use cairn_core::{Error, Result, error};
use cairn_jobs::{Report, Runner};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

pub use self::containers::AWAITS_IDS;

/// An answer is the rest of the line that begins with this. Every other line is for the task's log.
pub const ANSWER: &str = "answer: ";
/// Proxmox asks each storage for its room every ten seconds, one after another.
const PATIENCE_FOR_ROOM: Duration = Duration::from_secs(4);
/// Its web interface gives up after 30 seconds.
const PATIENCE_FOR_LIST: Duration = Duration::from_secs(25);

#[derive(Deserialize, Serialize)]
#[serde(tag = "call", rename_all = "snake_case")]
pub enum Request {
    Room,
    List {
        vmid: Option<u32>,
    },
    /// The name of the backup that is about to be made.
    Name {
        vmid: u32,
        kind: guest::Kind,
        time: i64,
    },
    /// Which of these disks may go on with their bitmaps.
    Plan {
        vmid: u32,
        sizes: BTreeMap<String, u64>,
    },
    SaveMachine(machines::Request),
    SaveContainer(containers::Request),
    /// Shows a backup as files, until the call is stopped.
    Open {
        archive: String,
    },
}

/// Whoever runs the process.
pub trait Caller {
    fn answer(&self, answer: &Value) -> Result<()>;
    /// Is called for each snapshot, before the answer.
    fn saved(&self, report: &Report);
    /// Ends when the call must stop.
    fn stopped(&self) -> impl Future<Output = Error>;
}

/// One storage of Proxmox.
pub struct Storage<'a> {
    /// It is also the name of its snapshots' job.
    pub id: &'a str,
    /// Proxmox's cluster file system.
    pub folder: &'a Path,
    pub call: &'a Call,
    pub runner: Runner<'a>,
}

impl Storage<'_> {
    pub async fn serve(&self, request: Request, caller: &impl Caller) -> Result<()> {
        let answer = match request {
            Request::Room => within(PATIENCE_FOR_ROOM, self.room()).await?,
            Request::List { vmid } => json!(within(PATIENCE_FOR_LIST, self.list(vmid)).await?),
            Request::Name { vmid, kind, time } => json!({"archive": archives::name(kind, vmid, time)?}),
            Request::Plan { vmid, sizes } => {
                json!(unless_stopped(caller, self.plan(vmid, &sizes)).await?)
            }
            Request::SaveMachine(request) => self.save_machine(request, caller).await?,
            Request::SaveContainer(request) => self.save_container(request, caller).await?,
            Request::Open { archive } => return self.show(&archive, caller).await,
        };
        caller.answer(&answer)
    }

    async fn room(&self) -> Result<Value> {
        let space = cairn_api::status::status(self.call, Default::default()).await?.space;
        Ok(json!({"used": space.used_bytes, "free": space.free_bytes}))
    }
}

async fn within<T>(patience: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    let silent = |_| error!(Unavailable, "the cluster doesn't answer; see `cairn status`");
    tokio::time::timeout(patience, work).await.map_err(silent)?
}

async fn unless_stopped<T>(caller: &impl Caller, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        done = work => done,
        cause = caller.stopped() => Err(cause),
    }
}
