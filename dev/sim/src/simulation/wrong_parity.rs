//! A host writes wrong parity, and then somebody relies on its pack or checks it (rule 27).

use cairn_core::ObjectId;
use cairn_ledger::{Group, Ledger};

use super::{Run, audit::until_sound, faults::drives};
use crate::{Backup, Tree};

/// Files that no host has met in the storm, and that are large enough to be erasure-coded.
const FILES: [u64; 3] = [800, 808, 816];

const FAULTY_HOST: &str = "faulty";

/// A pack of the faulty host is rightly given up only if it is made of plain copies, which are all data, or has no second
/// parity shard to confirm its data. Any other must be mended.
pub fn may_be_rejected(ledger: &Ledger, pack: ObjectId) -> bool {
    let writer = ledger.packs().of_writer(pack.writer()).and_then(|packs| packs.host);
    let code = ledger.packs().group_of(pack).and_then(|group| ledger.map().group(group)).map(Group::code);
    code.is_some_and(|code| code.data == 1 || code.parity < 2)
        && !ledger.packs().may_be_found(pack)
        && ledger.hosts().iter().any(|host| Some(host.id) == writer && host.name == FAULTY_HOST)
}

/// A second host backs up what a faulty one has stored, and then a node loses its disks. Once that is mended, any `k`
/// shards of each pack must give the same bytes. It runs in a healed cluster: wrong parity spends a share of the redundancy unseen, so
/// the storm's faults on top of it would be more than the code bears.
pub async fn rely_on_it(run: &Run) {
    let (cluster, dice, code) = (&run.cluster, &run.dice, run.scenario.code);
    if !run.scenario.bears_a_lost_disk() || !dice.chance(0.3) {
        return;
    }
    run.note("fault: wrong parity");
    let (faulty, second, tree) =
        (cluster.enrol(FAULTY_HOST).await, cluster.enrol("second").await, Tree::of(FILES));
    let slot = code.data + dice.below(code.parity.into()) as u8;
    // The faulty host's own snapshot is beside the point. Small packs are plain copies, so its trees may be wrong too.
    let first =
        cluster.with_wrong_shards(slot, faulty.back_up(&tree)).await.expect("a healed cluster takes backups");
    let backup = second.start_backup(Backup { verify_reuse: true, ..tree.clone().into() }).1;
    let snapshot = backup.await.expect("nothing kills it").expect("a healed cluster takes backups");
    cluster.forget(vec![first]).await.expect("a healed cluster forgets");
    cluster.collect().await.expect("a healed cluster collects");
    until_sound(run).await;

    let members = || cluster.ledger().map().members().map(|node| node.id).collect::<Vec<_>>();
    let machine = cluster.machine(dice.pick(members()).expect("there are nodes"));
    run.judge.note_harm();
    machine.process.crash();
    drives(&machine).iter().for_each(cairn_world::Drive::wipe);
    cluster.restart(machine.id);
    until_sound(run).await;
    for (pack, state) in super::audit::survey(cluster, false).await.expect("the cluster is healthy") {
        let Some(header) = state.header.filter(|_| cluster.ledger().packs().is_offered(pack)) else {
            continue;
        };
        let variants = cluster.admin.objects.read_variants(header.object, 0..header.object.len).await;
        assert_eq!(
            variants.expect("the cluster is healthy").len(),
            1,
            "P7: the shards of pack {pack} disagree"
        );
    }
    second
        .restore(snapshot, &tree)
        .await
        .expect("P1: a backup that reused a pack with wrong parity restores");
}
