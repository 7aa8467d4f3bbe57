//! Shards for the unit tests.

use bytes::Bytes;
use cairn_core::{Code, GroupId, LedgerId, ObjectId, ObjectKind, ObjectRef, envelope::checksum};
use cairn_store_client::ShardHeader;

pub fn header(data: u8, parity: u8, len: usize) -> ShardHeader {
    let object = ObjectRef { id: ObjectId(12345), group: GroupId(7), len: len as u32 };
    ShardHeader {
        ledger: LedgerId(9),
        object,
        kind: ObjectKind::Segment,
        code: Code { data, parity },
        slot: 0,
        is_closed: false,
    }
}

pub fn content(len: usize) -> Bytes {
    (0..len as u32).map(|at| checksum(&at.to_le_bytes()) as u8).collect()
}
