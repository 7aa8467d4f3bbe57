//! `cairn recover`, as an admin's process in the simulated world.

use cairn_client::{ChunkReader, Cluster};
use cairn_core::{ErrorCode, Principal, Result, SnapshotId};
use cairn_ledger::{Command, LOST_LEDGER_HOLD, Role, Snapshot};
use cairn_ledger_client::Lease;
use cairn_recovery::{ALL_OTHERS, Plan, Step, Wish, adopt, take_over};
use cairn_world::Process;

use crate::{TestCluster, host::keys_for};

impl TestCluster {
    /// Starts a recovery. Its outcome is the damaged snapshots, and it has ended the recovery if there are none and it may.
    /// To kill it, crash the process and then drop the future. As an honest admin would, it names as gone the nodes that are off.
    pub fn start_recovery(
        &self,
        anew: bool,
    ) -> (Process, impl Future<Output = Result<Vec<SnapshotId>>> + use<>) {
        let off = self.machines().into_iter().filter(|it| it.process.is_crashed());
        let gone = off.map(|it| format!("node{}", it.id)).collect();
        self.start_recovery_or_else(Wish { anew, gone: self.gone_for_recovery() }, Wish { anew, gone })
    }

    /// While most of the nodes run, it names none until it is asked to.
    fn gone_for_recovery(&self) -> Vec<String> {
        let (off, on): (Vec<_>, Vec<_>) = self.machines().into_iter().partition(|it| it.process.is_crashed());
        Vec::from_iter(off.iter().filter(|_| off.len() >= on.len()).map(|it| format!("node{}", it.id)))
    }

    pub fn start_recovery_with(
        &self,
        wish: Wish,
    ) -> (Process, impl Future<Output = Result<Vec<SnapshotId>>> + use<>) {
        self.start_recovery_or_else(wish.clone(), wish)
    }

    /// Whether one old disk could give the silent nodes a majority. With a witness, sites count and not nodes.
    fn is_bare_majority(&self) -> bool {
        let (members, machines) = (self.ledger().electorate().nodes, self.machines());
        let on =
            machines.iter().filter(|it| !it.process.is_crashed() && members.contains_key(&it.id)).count();
        2 * on <= members.len() + 1 || self.has_witness()
    }

    /// The `second` wish follows if too few nodes answer for the first, which only a bare majority may be told.
    fn start_recovery_or_else(
        &self,
        wish: Wish,
        second: Wish,
    ) -> (Process, impl Future<Output = Result<Vec<SnapshotId>>> + use<>) {
        let process = self.world.start(&format!("rescuer.{:x}", self.world.dice().roll()), Principal::Admin);
        let (env, seeds, is_bare) = (process.env(), self.seeds(), self.is_bare_majority());
        let outcome = async move {
            let taken = match take_over(&env, seeds.clone(), &wish, Clone::clone, |_| Ok(())).await {
                Err(refusal) if refusal.message.contains(ALL_OTHERS) => {
                    let wish = Wish { gone: [second.gone, vec![ALL_OTHERS.into()]].concat(), ..second };
                    take_over(&env, seeds, &wish, Clone::clone, |_| Ok(())).await
                }
                Err(refusal) if refusal.code == ErrorCode::TooFewNodes && second.gone != wish.gone => {
                    assert!(
                        is_bare,
                        "a recovery is refused though well over half of the nodes run: {refusal}"
                    );
                    take_over(&env, seeds, &second, Clone::clone, |_| Ok(())).await
                }
                taken => taken,
            };
            let Some(cluster) = taken? else { return Ok(Vec::new()) };
            adopt(&cluster, |record| Some(record.open(&keys_for(record)).ok()?.bytes), drop).await?;
            let mut damaged = Vec::new();
            for (snapshot, _) in cluster.ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await? {
                if !can_be_read(&cluster, &snapshot).await? {
                    damaged.push(snapshot.id);
                }
            }
            if damaged.is_empty() {
                cairn_recovery::end(&cluster, drop).await?;
            }
            Ok(damaged)
        };
        (process, outcome)
    }

    pub async fn recover(&self, anew: bool) -> Result<Vec<SnapshotId>> {
        run_to_end(self.start_recovery(anew)).await
    }

    pub async fn recover_with(&self, wish: Wish) -> Result<Vec<SnapshotId>> {
        run_to_end(self.start_recovery_with(wish)).await
    }

    /// Ends a recovery that waits for nodes which are away, as an admin would who gives them up.
    pub async fn give_up_the_absent(&self) {
        let admin = self.reconnected().admin;
        admin
            .ledger
            .submit(Command::ReleaseHold(LOST_LEDGER_HOLD.into()))
            .await
            .expect("the recovery has set it");
        assert_eq!(cairn_recovery::end(&admin, drop).await, Ok(true));
    }

    /// Looks at the plan of a recovery with `--anew`, and changes nothing.
    pub async fn plan_recovery<T>(&self, look: impl Fn(&Plan) -> T) -> T {
        let (wish, seen) = (Wish { anew: true, gone: self.gone_for_recovery() }, std::cell::Cell::new(None));
        let refuse = |step: Step| {
            if let Step::Replace(plan) = step {
                seen.set(Some(look(plan)));
            }
            Err(cairn_core::error!(NotConfirmed, "it only looks"))
        };
        let refusal = take_over(&self.admin.env, self.seeds(), &wish, Clone::clone, refuse).await.err();
        seen.take().unwrap_or_else(|| panic!("there is no plan: {refusal:?}"))
    }

    /// The same cluster with a new connection for the admin. The old one is refused once the ledger is replaced.
    #[must_use]
    pub fn reconnected(&self) -> Self {
        let process = self.world.start(&format!("admin.{:x}", self.world.dice().roll()), Principal::Admin);
        let mut cluster = self.clone();
        cluster.admin = Cluster::connect(process.env(), self.seeds());
        cluster
    }
}

async fn run_to_end<T>((process, outcome): (Process, impl Future<Output = T>)) -> T {
    let outcome = outcome.await;
    process.crash();
    outcome
}

/// Stands in for `cairn check`, which needs real files.
async fn can_be_read(cluster: &Cluster, snapshot: &Snapshot) -> Result<bool> {
    let lease = Lease::open(&cluster.ledger, Role::Reader { snapshot: Some(snapshot.id) }).await?;
    let (reader, keys) = (ChunkReader::new(cluster, lease.opened().position), keys_for(&snapshot.record));
    let (mut level, mut is_whole) = (vec![snapshot.record.open(&keys)?.root], true);
    while !level.is_empty() {
        let chunks = reader.read(&keys, &level).await?;
        is_whole &= chunks.iter().all(Result::is_ok);
        level = chunks.into_iter().flatten().flat_map(|chunk| chunk.children).collect();
    }
    lease.close().await.map(|()| is_whole)
}
