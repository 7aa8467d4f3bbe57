//! What a session tells the leader of its progress, for `cairn status --running`.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use cairn_ledger::admission::{Activity, WaitsFor};
use parking_lot::Mutex;

use super::Shared;

#[derive(Default)]
pub(super) struct Gauges {
    pub(super) offered_bytes: AtomicU64,
    /// Set while something that no queue shows holds up the commit.
    pub(super) commit_waits_for: Mutex<Option<WaitsFor>>,
}

impl Shared {
    pub(super) fn report_activity(self: &Arc<Self>) {
        let session = Arc::downgrade(self);
        self.lease
            .report_activity(move || session.upgrade().map(|shared| shared.activity()).unwrap_or_default());
    }

    /// A later stage that is stuck fills the queues of all before it, so the last busy one is to blame.
    fn activity(&self) -> Activity {
        let stages = [
            (self.packer.is_uploading(), WaitsFor::Upload),
            (self.content.window.used_bytes() > 0, WaitsFor::Index),
            (self.claims.any_put_off(), WaitsFor::OtherHosts),
        ];
        let busy = stages.into_iter().find_map(|(is_busy, stage)| is_busy.then_some(stage));
        Activity {
            bytes: self.gauges.offered_bytes.load(Relaxed),
            bytes_sent: self.objects.bytes_sent(),
            waits_for: self.gauges.commit_waits_for.lock().or(busy).unwrap_or(WaitsFor::Source),
        }
    }
}
