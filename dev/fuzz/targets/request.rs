//! Any requests from an enrolled host to a whole running node. Another host's backup must outlive them.
#![no_main]

use std::time::Duration;

use bytes::Bytes;
use cairn_core::SourceId;
use cairn_env::{Network, Payload};
use cairn_ledger::Role;
use cairn_ledger_client::Lease;
use cairn_sim::{Blueprint, TestCluster, Tree, World};

libfuzzer_sys::fuzz_target!(|requests: Vec<(u8, &[u8], &[u8])>| {
    World::run(0, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let (honest, tree) = (cluster.enrol("honest").await, Tree::of(1..3));
        let snapshot = honest.back_up(&tree).await.unwrap();
        honest.restore(snapshot, &tree).await.unwrap();

        let (process, connection) = cluster.enrol("hostile").await.connect();
        let _lease = Lease::open(&connection.ledger, Role::Backup { source: SourceId(0) }).await.unwrap();
        let methods: Vec<_> = world.net().calls().into_keys().collect();
        let node = cluster.machines()[0].process.endpoint();
        for (method, head, bulk) in requests {
            let request = Payload { head: Bytes::copy_from_slice(head), bulk: Bytes::copy_from_slice(bulk) };
            let call = process.call(&node, methods[usize::from(method) % methods.len()], request);
            let _ = tokio::time::timeout(Duration::from_millis(100), call).await;
        }
        honest.restore(snapshot, &tree).await.unwrap();
    });
});
