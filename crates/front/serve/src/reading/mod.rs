//! Reading snapshots for a caller. Every read goes through a [`Scope`], which confines it and puts it in the audit record.

mod audit;
mod download;
mod lacks;
mod listing;
mod points;
pub mod rights;
mod search;

use std::{ops::Deref, sync::Arc};

use cairn_api::{
    Call, Severity, Topic,
    snapshot_choice::{Purpose, Which},
};
use cairn_core::{Result, ensure, error, escape};
use cairn_format::tree::Entry;
use cairn_ledger::{Snapshot, Wholeness, queries::GetPosition};
use cairn_reader::ChunkReader;
use cairn_restore::Unsaved;
use cairn_series::this_machine;
use cairn_snapshot::read::{Choice, Pinned, SnapshotPath, Tree, Wanted};
use parking_lot::Mutex;

use self::audit::is_refusal;
pub use self::{
    lacks::Lacks,
    listing::{Folder, MAX_PAGE},
    points::Point,
    search::Matches,
};
use crate::{
    accounts::{Account, Owner},
    caller::Caller,
};

const LACKS_SHOWN: usize = 10;
pub const STALE: &str =
    "much of the backup store can't be reached, so it may have newer backups than those that are listed";

#[derive(Clone)]
pub struct Customer {
    pub account: Account,
    /// The account's folder, or the part of it that the token opens.
    pub folder: SnapshotPath,
}

#[derive(Clone)]
pub struct Scope {
    pub caller: Caller,
    /// `None` is all that the credential opens.
    pub customer: Option<Customer>,
    call: Call,
    warnings: Arc<Mutex<Vec<String>>>,
}

/// Releases its snapshot also when the request is dropped.
struct Opened(Option<Pinned>);

impl Deref for Opened {
    type Target = Pinned;

    fn deref(&self) -> &Pinned {
        self.0.as_ref().expect("only dropping takes it")
    }
}

impl Drop for Opened {
    fn drop(&mut self) {
        if let Some(pinned) = self.0.take() {
            tokio::spawn(pinned.release());
        }
    }
}

impl Scope {
    /// Refuses a request whose token has ended, or whose account has changed hands, while it waited.
    pub fn check_still_holds(&self) -> Result<()> {
        self.caller.check_token_holds()?;
        let Some(Customer { account, .. }) = &self.customer else { return Ok(()) };
        ensure!(
            self.caller.server.accounts.find(&account.name)?.is_some_and(|now| now.tenure == account.tenure),
            Denied,
            "account {} was removed or has changed hands during this request, so nothing was done",
            account.name
        );
        Ok(())
    }

    pub fn new(caller: Caller, customer: Option<Customer>) -> Self {
        let warnings = Arc::new(Mutex::new(Vec::new()));
        let heard = warnings.clone();
        // Most notices may name any of the host's paths.
        let is_staff = customer.is_none();
        let call = caller.server.call.another(move |notice| {
            let may_hear = is_staff || notice.topic == Topic::StaleList;
            heard.lock().extend((may_hear && notice.severity > Severity::Info).then_some(notice.message))
        });
        Self { caller, customer, call, warnings }
    }

    pub fn customer(&self) -> Result<&Customer> {
        self.customer.as_ref().ok_or_else(|| error!(Invalid, "say for which account, with `?account=NAME`"))
    }

    /// Whether it has gone by a list of snapshots that may lack the newest.
    pub fn may_be_stale(&self) -> bool {
        self.call.may_be_stale()
    }

    /// For what has no place for a warning, or would overwrite newer files before anyone had read it.
    pub fn ensure_not_stale(&self) -> Result<()> {
        ensure!(
            !self.call.may_be_replaced(),
            Unavailable,
            "{STALE}; choose a backup by its id, or try again later"
        );
        Ok(())
    }

    /// Where browsing begins.
    pub fn top(&self) -> SnapshotPath {
        self.customer.as_ref().map_or_else(SnapshotPath::root, |customer| customer.folder.clone())
    }

    fn owner(&self) -> Option<&Owner> {
        self.customer.as_ref().map(|customer| &customer.account.owner)
    }

    /// This machine's snapshots that were begun since the account became its owner's, oldest first.
    async fn snapshots_of(&self, owner: &Owner, choice: Choice) -> Result<Vec<(Snapshot, Wholeness)>> {
        let (credential, ledger) = (self.call.credential()?, self.call.ledger()?);
        let own =
            [&[this_machine(&*credential.keyring()?)], &self.caller.server.settings.machines[..]].concat();
        if choice == Choice::Latest {
            self.call.doubt_list_unless_current().await?;
        }
        let mut kept = Vec::new();
        for listed in ledger.snapshots(None, choice.ids()).await? {
            let record = &listed.0.record;
            let private = record.open_all(&credential.keys_for(record)?)?.1;
            // A record of level 1 names no machine.
            let is_own = private.as_ref().map_or(!credential.is_of_member(), |it| own.contains(&it.machine));
            let began = private.and_then(|it| it.prepared).unwrap_or(record.time).min(record.time);
            kept.extend((is_own && began >= owner.since.0).then_some(listed));
        }
        Ok(kept)
    }

    async fn reader(&self) -> Result<ChunkReader> {
        let cluster = self.call.cluster()?;
        Ok(ChunkReader::for_a_command(&cluster, cluster.ledger.ask(GetPosition).await?))
    }

    /// Without a pin, for a look at a few folders.
    fn tree_of(&self, snapshot: &Snapshot, reader: &ChunkReader) -> Result<Tree> {
        let keys = self.call.credential()?.keys_for(&snapshot.record)?;
        let root = snapshot.record.open(&keys)?.root;
        Ok(Tree { env: reader.env().clone(), reader: reader.clone(), keys, root })
    }

    /// The snapshot that a customer means, among those that they may open.
    pub async fn choose(&self, which: &Which, paths: &[SnapshotPath]) -> Result<Snapshot> {
        let Customer { account, folder } = self.customer()?;
        if let Some(outside) = paths.iter().find(|path| !folder.contains(path)) {
            return Err(error!(Denied, "{outside} lies outside {folder}"));
        }
        let choice = which.choice()?;
        let listed =
            self.snapshots_of(&account.owner, choice).await?.into_iter().map(|(snapshot, _)| snapshot);
        let mut listed =
            Vec::from_iter(listed.filter(|snapshot| which.at.is_none_or(|at| snapshot.record.time <= at)));
        ensure!(!listed.is_empty(), NoSuchSnapshot, "account {} has no such restore point", account.name);
        if choice == Choice::Latest {
            let (credential, wanted) =
                (self.call.credential()?, Wanted { paths, job: which.job.as_deref(), ..Wanted::default() });
            let latest = wanted
                .find_among(listed.clone(), self.reader().await?, None, |record| credential.keys_for(record));
            let id = latest.await?.chosen.id;
            listed.retain(|snapshot| snapshot.id == id);
        }
        choice.pick(listed, None)
    }

    /// What a restore of these paths would lack, and whether the mode `replace` is possible.
    pub async fn preview(&self, snapshot: Snapshot, paths: &[SnapshotPath]) -> Result<(Vec<String>, bool)> {
        let keys = self.call.credential()?.keys_for(&snapshot.record)?;
        let contents = snapshot.record.open_all(&keys)?.1.unwrap_or_default().contents;
        let opened = Pinned::without_pin(snapshot, self.reader().await?, keys)?;
        Ok((self.lacks_in(&opened, paths).await?, Unsaved::of(&opened, &contents).is_ok()))
    }

    /// The first of them. Staff get notices instead.
    async fn lacks_in(&self, opened: &Pinned, paths: &[SnapshotPath]) -> Result<Vec<String>> {
        let Some(owner) = self.owner() else { return Ok(Vec::new()) };
        let (lacks, mut all) = (Lacks::of(&opened.snapshot, &opened.tree)?, Vec::new());
        for path in paths {
            all.extend(lacks.within(owner, &opened.tree, path).await?);
        }
        let more = all.drain(all.len().min(LACKS_SHOWN)..).count();
        all.extend((more > 0).then(|| format!("the backup has {more} more such shortcomings here")));
        Ok(all)
    }

    /// Pins a snapshot, finds the entry at `path`, which is `None` for `/`, and records that.
    async fn open(
        &self,
        action: &str,
        which: &Which,
        path: &SnapshotPath,
    ) -> Result<(Opened, Option<Entry>)> {
        let (opened, entry) = self.open_unrecorded(action, which, path).await?;
        self.record(action, Some(&opened.snapshot), &path.to_string()).await?;
        Ok((opened, entry))
    }

    /// It records only a refusal.
    async fn open_unrecorded(
        &self,
        action: &str,
        which: &Which,
        path: &SnapshotPath,
    ) -> Result<(Opened, Option<Entry>)> {
        let found = self.pin_and_find(which, path).await;
        if is_refusal(&found) {
            let (meant, what) =
                (self.snapshot_meant(which).await, format!("{path} in {}", escape(&which.snapshot)));
            self.record_refusal(action, meant.as_ref(), &what).await;
        }
        found
    }

    async fn pin_and_find(&self, which: &Which, path: &SnapshotPath) -> Result<(Opened, Option<Entry>)> {
        let (paths, credential) = (std::slice::from_ref(path), self.call.credential()?);
        let opened = Opened(Some(match self.customer {
            None => which.open(&self.call, Purpose::Browse(paths)).await?,
            Some(_) => {
                let id = self.choose(which, paths).await?.id;
                Pinned::open(&self.call.cluster()?, id, |record| credential.keys_for(record)).await?
            }
        }));
        let entry = match self.owner() {
            None => opened.tree.resolve(path).await?.pop(),
            Some(owner) => Some(rights::reach(owner, &opened.tree, path).await?),
        };
        Ok((opened, entry))
    }
}
