//! Steps that are longer than a message. The table of all packs, for a worker that can't make its own, takes
//! about 30 MB at 60 million packs of a million writers, and has no bound. No I/O.

use std::collections::BTreeMap;

use bytes::Bytes;
use cairn_core::{Result, ensure};

/// Well inside a message, and short enough not to hold up other requests on the connection for long.
const PART_BYTES: usize = 4 << 20;

/// Some bytes of a step, after their offset in it.
type Part = (u64, Bytes);

/// The parts to send ahead, and the last.
pub fn cut(mut step: Bytes) -> (Vec<Part>, Part) {
    let (mut ahead, mut offset) = (Vec::new(), 0);
    while step.len() > PART_BYTES {
        ahead.push((offset, step.split_to(PART_BYTES)));
        offset += PART_BYTES as u64;
    }
    (ahead, (offset, step))
}

/// What has been sent ahead, by the step's number and the offset. A part may come twice, or after its step is over.
#[derive(Default)]
pub struct Parts(BTreeMap<(u64, u64), Bytes>);

impl Parts {
    pub fn add(&mut self, number: u64, offset: u64, part: Bytes) {
        self.0.insert((number, offset), part);
    }

    /// The whole of a step, given its last part.
    pub fn complete(mut self, number: u64, offset: u64, last: Bytes) -> Result<Bytes> {
        if offset == 0 {
            return Ok(last);
        }
        let mut step = Vec::new();
        while let Some(part) = self.0.remove(&(number, step.len() as u64)) {
            step.extend_from_slice(&part);
        }
        ensure!(step.len() as u64 == offset, Stale, "a part of step {number} is missing");
        step.extend_from_slice(&last);
        Ok(step.into())
    }
}

#[test]
fn a_step_longer_than_any_message_arrives_whole_or_not_at_all() {
    let step: Bytes = (0..=250).cycle().take(cairn_env::Payload::MAX_BYTES + 1).collect();
    let (ahead, (offset, last)) = cut(step.clone());
    assert!(ahead.iter().map(|(_, part)| part).chain([&last]).all(|part| part.len() <= PART_BYTES));
    let receive = |skipped: Option<u64>| {
        let mut parts = Parts::default();
        for (offset, part) in ahead.iter().chain(&ahead) {
            parts.add(if skipped == Some(*offset) { 6 } else { 7 }, *offset, part.clone());
        }
        parts.complete(7, offset, last.clone())
    };
    assert!(receive(None).unwrap() == step);
    assert!(receive(Some(PART_BYTES as u64)).is_err());
}
