//! The log in which a backup notes its progress, with frames that pass their checksums and say anything.
#![no_main]

#[path = "../../../crates/host/content/src/resume/frames.rs"]
mod frames;

use cairn_core::envelope::Envelope;

use self::frames::Frame;

const FRAME: Envelope = Envelope { name: "progress log", magic: *b"CRNG", version: 1 };

libfuzzer_sys::fuzz_target!(|input: (Vec<&[u8]>, &[u8])| {
    let (bodies, tail) = input;
    let mut log = Vec::new();
    for body in bodies.into_iter().map(|body| FRAME.wrap(body)) {
        log.extend((body.len() as u32).to_le_bytes().into_iter().chain(body));
    }
    log.extend(tail);
    let (mut rest, mut sound_bytes) = (&log[..], 0);
    while let Some((frame, len)) = Frame::read(&mut rest) {
        sound_bytes += len as usize;
        assert_eq!(sound_bytes, log.len() - rest.len());
        assert_eq!(Frame::read(&mut &frame.encode()[..]).map(|(again, _)| again), Some(frame));
    }
});
