//! A shard store that a later build has written to is refused whole. Taken for damage, its shards would be freed.

use cairn_core::{
    Code, ErrorKind, GroupId, LedgerId, ObjectId, ObjectKind, ObjectRef, Principal, envelope::Envelope,
};
use cairn_env::Disk;
use cairn_store_client::ShardHeader;
use cairn_store_disk::ShardStore;
use cairn_world::World;

type Plant<'a> = dyn Fn(&dyn Disk) -> std::io::Result<()> + 'a;

const VOLUME: &str = "00000001-0000000000000007";

fn later(magic: &[u8; 4], body: &[u8]) -> Vec<u8> {
    Envelope { name: "later", magic: *magic, version: 200 }.wrap(body)
}

fn later_header() -> Vec<u8> {
    let object = ObjectRef { id: ObjectId(0), group: GroupId(0), len: 0 };
    let code = Code { data: 1, parity: 0 };
    let known =
        ShardHeader { ledger: LedgerId(1), object, kind: ObjectKind::Pack, code, slot: 0, is_closed: false }
            .encode();
    later(b"CRNH", &known[5..known.len() - 4])
}

#[test]
fn a_later_shard_or_table_stops_the_start_and_changes_no_file() {
    let volume = |disk: &dyn Disk, ending: &str, bytes: &[u8]| {
        disk.folder("volumes")?.replace(&format!("{VOLUME}.{ending}"), bytes)
    };
    let plants: [&Plant; 3] = [
        &|disk| disk.folder("shards")?.folder("0")?.replace(&hex::encode(later_header()), b"shard"),
        &|disk| volume(disk, "volume", &[&7u64.to_le_bytes()[..], &later_header()].concat()),
        &|disk| volume(disk, "volume", b"records").and_then(|()| volume(disk, "table", &later(b"CRNV", b""))),
    ];
    for plant in plants {
        World::run(0, async |world| {
            let (drive, process) = (world.drive(), world.start("node", Principal::Admin));
            plant(&*drive.mount()).unwrap();
            let before = drive.files();
            let refusal = ShardStore::open(&process.env(), process.mount(&drive)).await.err();
            assert_eq!(refusal.map(|error| error.kind), Some(ErrorKind::Newer));
            assert_eq!(drive.files(), before);
        });
    }
}
