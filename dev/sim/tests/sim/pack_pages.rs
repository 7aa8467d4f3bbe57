//! A large view's live packs come in pages.

use std::sync::Arc;

use cairn_ledger::Role;
use cairn_ledger_client::Lease;
use cairn_sim::{Blueprint, TestCluster, Tree, World};

#[test]
fn a_view_has_every_pack_though_its_leader_dies_between_two_pages() {
    World::run(1, async |world| {
        let configure = Arc::new(|config: &mut cairn_node::Config| config.ledger.part_bytes = 40);
        let cluster = TestCluster::start(&world, Blueprint { configure, ..Blueprint::new(3) }).await;
        let host = cluster.enrol("web1").await;
        for first in (0..100).step_by(10) {
            host.back_up(&Tree::of(first..first + 4)).await.unwrap();
        }
        let live = Vec::from_iter(cluster.ledger().packs().iter());
        let lease = Lease::open(&cluster.admin.ledger, Role::Maintenance).await.unwrap();
        let pages = || world.net().calls().get("ledger.pack_page").copied().unwrap_or(0);
        let (before, leader) = (pages(), cluster.leader().unwrap());
        let crash = async {
            while pages() < before + 2 {
                tokio::time::sleep(std::time::Duration::from_micros(100)).await;
            }
            leader.process.crash();
        };
        let (view, ()) = tokio::join!(lease.pin(false), crash);
        assert_eq!(Vec::from_iter(view.unwrap().packs.iter()), live);
        let ledger = cluster.ledger();
        let is_own = |&at: &_| ledger.segments_pinned_at(lease.writer(), at).is_ok();
        let pins = ledger.views_of_jobs().filter(is_own).count();
        assert_eq!(pins, 2, "the next leader lacked the first view");
    });
}
