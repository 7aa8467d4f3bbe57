//! Tells encrypted bytes from all others, by the start of a file.

/// Fewer bytes than this have no statistics.
const FEW_BYTES: usize = 32;

/// These formats don't compress either, but hide nothing. Each is known by some bytes at an offset. 7-Zip and RAR are missing,
/// since ransomware uses their passwords.
const OPEN_FORMATS: [(usize, &[u8]); 25] = [
    (0, b"\x03\xd9\xa2\x9a"),
    (0, b"\x1f\x8b\x08"),
    (0, b"\x28\xb5\x2f\xfd"),
    (0, b"\xfd7zXZ"),
    (0, b"BZh"),
    (0, b"\x04\x22\x4d\x18"),
    (0, b"\x89LZO"),
    // These are zlib's, as in Git's objects.
    (0, b"\x78\x01"),
    (0, b"\x78\x9c"),
    (0, b"\x78\xda"),
    (0, b"PACK"),
    (0, b"\xfftOc"),
    (0, b"!<arch>"),
    (0, b"\xff\xd8\xff"),
    (0, b"\x89PNG"),
    (0, b"GIF8"),
    (0, b"RIFF"),
    (4, b"ftyp"),
    (0, b"\x1a\x45\xdf\xa3"),
    (0, b"OggS"),
    (0, b"ID3"),
    (0, b"fLaC"),
    (0, b"%PDF"),
    (0, b"wOFF"),
    (0, b"wOF2"),
];

/// The extensions of archives and media.
const PACKED: [&str; 20] = [
    "gz", "tgz", "zst", "xz", "bz2", "lz4", "lzo", "br", "zip", "7z", "rar", "gpg", "age", "enc", "jpg",
    "jpeg", "png", "webp", "mp4", "mp3",
];

pub fn is_packed(extension: &[u8]) -> bool {
    PACKED.iter().any(|known| known.as_bytes().eq_ignore_ascii_case(extension))
}

pub fn looks_encrypted(head: &[u8]) -> bool {
    let is_open_zip = head.starts_with(b"PK\x03\x04") && head.get(6).is_some_and(|flags| flags & 1 == 0);
    let has_mark = |&(at, mark): &(usize, &[u8])| head.get(at..).is_some_and(|rest| rest.starts_with(mark));
    if is_open_zip || OPEN_FORMATS.iter().any(has_mark) {
        return false;
    }
    if head.len() < FEW_BYTES {
        return str::from_utf8(head).is_err() && head.iter().filter(|&&byte| byte == 0).count() < 2;
    }
    // Some ransomware puts a header of its own first.
    let sample = if head.len() >= 1024 { &head[head.len() / 2..] } else { head };
    let mut counts = [0usize; 256];
    sample.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
    let equal_pairs: usize = counts.iter().map(|count| count * count.saturating_sub(1) / 2).sum();
    // One pair of random bytes in 256 is equal. Base64 has four times as many, and text over ten times.
    let expected = sample.len() * (sample.len() - 1) / 2 / 256;
    equal_pairs <= expected + expected / 16 + 6 * (expected + 1).isqrt() + 2
}

#[test]
fn random_bytes_of_any_length_look_encrypted_and_text_and_archives_do_not() {
    let mut dice = fastrand::Rng::with_seed(1);
    for len in [16, 32, 64, 200, 1023, 1024, cairn_content::read::HEAD_BYTES] {
        let mut random = || Vec::from_iter((0..len).map(|_| dice.u8(..)));
        let missed = (0..1000).filter(|_| !looks_encrypted(&random())).count();
        assert!(missed <= 10, "{missed} of {len} bytes");
        assert!(!looks_encrypted(&[b"\x1f\x8b\x08", &random()[3..]].concat()));
        assert!(!looks_encrypted(&include_bytes!("tally.rs")[..len]) && !looks_encrypted(&vec![0; len]));
    }
}
