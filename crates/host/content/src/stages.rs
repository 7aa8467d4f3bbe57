//! Wires up the stages of one pass. Each knows only those that were made before it.

use std::sync::Arc;

use cairn_client::passes::Parent;
use cairn_format::keys::HostKeys;

use crate::{
    cut::{Chunker, Cutter, Days, signatures::Signatures},
    read::{Limits, Pipes, Reader},
    report::{Observer, Report},
    resume::{Progress, Resumption},
    store::{Destination, Inventory, Outboxes, ParentSnapshot, cache::FileCache},
};
use cairn_source::{trust::Trust, unchanged::Lists};

/// What a pass starts from.
pub struct Setup<'a> {
    pub keys: HostKeys,
    pub chunk_bytes: u32,
    pub trust: Trust,
    pub pipes: Arc<Pipes>,
    pub limits: Limits,
    /// For tests: the source counts as a cold spinning disk.
    pub always_scouts: bool,
    /// For tests: the walk keeps to one thread however long it takes, so that its order is fixed.
    pub walks_in_order: bool,
    /// Without it, nothing is taken over from a backup that was stopped, or left for the next.
    pub progress: Option<&'a Progress>,
    pub lists: Option<Lists>,
    /// Without one, the pass only counts files and bytes.
    pub destination: Option<&'a dyn Destination>,
    pub parent: Option<Parent>,
    pub cache: Option<&'a FileCache>,
    /// Without it no patches are made.
    pub signatures: Option<&'a Signatures>,
    pub days: Days,
    pub observer: &'a dyn Observer,
}

/// What the walk works with.
pub struct Stages<'a> {
    pub keys: HostKeys,
    pub trust: &'a Trust,
    pub report: &'a Report<'a>,
    pub parent: &'a ParentSnapshot<'a>,
    pub inventory: &'a Inventory<'a>,
    pub outboxes: &'a Outboxes<'a>,
    pub cutter: &'a Cutter<'a>,
    pub reader: &'a Reader<'a>,
    pub pipes: &'a Pipes,
    pub always_scouts: bool,
    pub walks_in_order: bool,
}

impl Stages<'_> {
    /// Whether the pass only counts files and bytes.
    pub fn only_counts(&self) -> bool {
        self.outboxes.destination.is_none()
    }
}

impl<'a> Setup<'a> {
    pub fn new(keys: HostKeys, chunk_bytes: u32, observer: &'a dyn Observer) -> Self {
        let (trust, pipes, destination, parent, cache, signatures, days) = Default::default();
        let limits = Limits { cores: 2, bytes_per_second: None };
        Self {
            keys,
            chunk_bytes,
            trust,
            pipes,
            limits,
            always_scouts: false,
            walks_in_order: false,
            progress: None,
            lists: None,
            destination,
            parent,
            cache,
            signatures,
            days,
            observer,
        }
    }

    pub fn run<T>(&self, pass: impl for<'s> FnOnce(&'s Stages<'s>) -> T) -> T {
        let Self {
            keys,
            ref trust,
            ref pipes,
            destination,
            cache,
            signatures,
            days,
            always_scouts,
            walks_in_order,
            ..
        } = *self;
        let report = &Report::new(self.observer);
        let parent =
            &ParentSnapshot { parent: self.parent, destination, cache, reloaded: None.into(), report };
        if let Some(signatures) = signatures {
            let must_clean = self.parent.is_some() && days.is_cleaning_due();
            signatures.prepare(
                self.parent.map(|parent| parent.root),
                |node| parent.old_node(node),
                must_clean,
            );
        }
        let inventory = &Inventory::of(parent);
        let chunker = Chunker::new(&keys, self.chunk_bytes);
        let max_chunk_bytes = chunker.max_bytes();
        let offered_bytes = &Default::default();
        let outboxes = &Outboxes { destination, cache, inventory, report, max_chunk_bytes, offered_bytes };
        let cutter = &Cutter { keys, chunker, signatures, days, parent, report };
        let resumption = self.progress.map(|progress| Resumption::new(progress, parent, inventory));
        let reader = &Reader::new(trust, cutter, self.limits, resumption, self.lists.as_ref());
        let outcome = pass(&Stages {
            keys,
            trust,
            report,
            parent,
            inventory,
            outboxes,
            cutter,
            reader,
            pipes,
            always_scouts,
            walks_in_order,
        });
        let is_complete = !report.is_stopped();
        // A pass that was stopped hasn't met all its files, and can't tell what they need.
        if let Some(shortage) = signatures.and_then(|it| it.finish(is_complete)).filter(|_| is_complete) {
            self.observer.short_of_cache(&shortage);
        }
        outcome
    }
}
