//! A node that starts on a ledger folder whose records pass their checksums, and say anything.
#![no_main]

use std::time::Duration;

use cairn_core::{LedgerId, NodeId, Principal, envelope::Envelope};
use cairn_env::Router;
use cairn_ledger::{NodeSpec, Replica, genesis};
use cairn_ledger_service::{LedgerService, Settings, found};
use cairn_sim::World;

const RECORD: Envelope = Envelope { name: "ledger log record", magic: *b"CRRL", version: 1 };

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<&[u8]>, &[u8])| {
    let (is_alone, records, tail) = input;
    World::run(0, async |world| {
        let node = |name: &&str| NodeSpec {
            name: name.to_string(),
            address: (*name).into(),
            domain: name.to_string(),
            is_witness: false,
        };
        let nodes = ["a", "b", "c"][..if is_alone { 1 } else { 3 }].iter().map(node).collect();
        let process = world.start("a", Principal::Node(NodeId(1)));
        let disk = process.mount(&world.drive());
        found(disk.clone(), &genesis(LedgerId(1), Default::default(), nodes).unwrap(), NodeId(1)).unwrap();
        let mut log = disk.read("log").unwrap().unwrap();
        for record in records {
            let record = RECORD.wrap(&[&[1], record].concat());
            log.extend((record.len() as u32).to_le_bytes().into_iter().chain(record));
        }
        disk.replace("log", &[&log, tail].concat()).unwrap();
        let (settings, mut router) = (Settings::new(NodeId(1), "a".into(), Vec::new()), Router::default());
        let _service =
            LedgerService::start(process.env(), settings, disk, Replica::new(NodeId(1)), &mut router).await;
        tokio::time::sleep(Duration::from_millis(600)).await;
    });
});
