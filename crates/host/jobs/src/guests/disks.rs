//! A guest's disks, as its backup asks for them.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Instant};

use cairn_content::{
    image::{Address, Disk, Disks, Errand, Moment, Whereabouts},
    read::Tab,
};
use cairn_core::Result;
use cairn_env::Env;
use cairn_guests::{Export, Keeper, Order};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::lanes::Lane;
use crate::{Listener, Notice};

/// One backup's part in its job. The default is that of a guest which is saved alone.
#[derive(Default)]
pub struct Duty {
    pub errand: Errand,
    pub is_hurried: bool,
    pub lane: Lane,
    pub tab: Tab,
    pub committed: Mutex<Option<Instant>>,
}

/// Starts a keeper for each pass. So a guest is held only once its backup has a place in the cluster.
pub struct GuestsDisks {
    pub order: Order,
    pub cache_dir: PathBuf,
    pub env: Env,
    pub listener: Arc<dyn Listener>,
    pub duty: Arc<Duty>,
    pub keeper: Mutex<Option<Keeper>>,
    pub was_frozen: Mutex<bool>,
}

impl GuestsDisks {
    /// Fails if the keeper gave the backup up. Returns whether the guest is thawed and released.
    pub fn end(&self, is_committed: bool) -> Result<bool> {
        let Some(keeper) = self.keeper.lock().take() else { return Ok(true) };
        let (kept, cleared) = keeper.end(is_committed);
        let is_clear = cleared.map_err(|cause| self.listener.hear(Notice::Trouble(cause))).is_ok();
        kept.map(|()| is_clear)
    }
}

impl Disks for GuestsDisks {
    /// A pass that is made again has left its lane.
    fn await_turn(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.duty.lane.enter())
    }

    fn open(&self, notes: &BTreeMap<String, String>) -> Result<Moment> {
        self.end(false)?;
        let keeper = Keeper::start(Order { notes: notes.clone(), ..self.order.clone() }, &self.cache_dir)?;
        let moment = self.keeper.lock().insert(keeper).moment()?;
        *self.was_frozen.lock() = moment.frozen == Ok(true);
        futures::executor::block_on(self.env.step("guest.held"));
        let disk = |export: Export| Disk {
            name: export.file_name,
            address: Address::unix(&export.socket, export.name),
            bitmap: export.bitmap,
            note: export.note,
            cluster_bytes: export.cluster_bytes,
            is_staged: export.is_staged,
            takes_two_clients: true,
            may_change: export.may_change,
            is_encrypted: export.is_encrypted,
        };
        Ok(Moment {
            disks: moment.exports.into_iter().map(disk).collect(),
            files: Vec::from_iter(moment.beside.files),
            large_files: Vec::from_iter(moment.beside.boot_files),
            unreadable: moment.beside.unreadable.into_iter().map(|store| (store.name, store.kind)).collect(),
            failed_freeze: moment.frozen.err(),
            whereabouts: Some(Whereabouts { site: moment.site, is_stopped: moment.is_stopped }),
        })
    }

    fn fill_stage(&self, name: &str, bytes: u64) -> Result<()> {
        self.keeper.lock().as_mut().ok_or_else(cairn_client::passes::interrupted)?.fill_stage(name, bytes)
    }

    fn image_in(&self, note: &str) -> Option<String> {
        cairn_guests::image_in(note)
    }

    fn errand(&self) -> Errand {
        self.duty.errand.clone()
    }

    fn is_hurried(&self) -> bool {
        self.duty.is_hurried
    }

    fn tab(&self) -> Tab {
        self.duty.tab.clone()
    }

    fn note_stored(&self) {
        self.duty.lane.leave();
    }

    fn confirm(&self) -> Result<Vec<String>> {
        // The next guest needs the scratch space that the keeper gives back.
        let make_way = || self.duty.lane.stop_reading();
        let mut keeper = self.keeper.lock();
        keeper
            .as_mut()
            .ok_or_else(cairn_client::passes::interrupted)?
            .confirm(make_way)
            .inspect(|_| make_way())
    }
}
