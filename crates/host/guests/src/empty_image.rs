//! Writes an empty qcow2 image, as QEMU's `docs/interop/qcow2.rst` describes it. Starting `qemu-img` for that would be
//! the longest step of an idle guest's hold.

use std::{fs::File, io, os::unix::fs::FileExt};

const CLUSTER_BYTES: u64 = 64 << 10;
const ENTRY_BYTES: u64 = 8;
const SECTOR_BYTES: u64 = 512;
const HEADER_BYTES: u32 = 104;

/// `file` must be empty. Its first clusters get the header, the table of reference counts, their one block, and the top table.
pub fn write(file: &File, disk_bytes: u64) -> io::Result<()> {
    let [counts_table, counts, top_table] = [1, 2, 3].map(|cluster| cluster * CLUSTER_BYTES);
    let top_entries = disk_bytes.div_ceil(CLUSTER_BYTES / ENTRY_BYTES * CLUSTER_BYTES);
    let clusters = (top_table + top_entries * ENTRY_BYTES).div_ceil(CLUSTER_BYTES);
    if clusters > CLUSTER_BYTES / 2 {
        return Err(io::Error::other("the disk is too large for a qcow2 image"));
    }
    // It has no holes, since filling one would fail a guest's write on a full disk.
    let mut image = vec![0; (top_table + top_entries * ENTRY_BYTES) as usize];
    let mut set = |at: u64, field: &[u8]| image[at as usize..][..field.len()].copy_from_slice(field);
    set(0, b"QFI\xfb\0\0\0\x03");
    set(20, &CLUSTER_BYTES.ilog2().to_be_bytes());
    set(24, &disk_bytes.next_multiple_of(SECTOR_BYTES).to_be_bytes());
    set(36, &(top_entries as u32).to_be_bytes());
    set(40, &top_table.to_be_bytes());
    set(48, &counts_table.to_be_bytes());
    set(56, &1u32.to_be_bytes());
    set(96, &u16::BITS.ilog2().to_be_bytes());
    set(100, &HEADER_BYTES.to_be_bytes());
    set(counts_table, &counts.to_be_bytes());
    set(counts, &1u16.to_be_bytes().repeat(clusters as usize));
    file.write_all_at(&image, 0)
}

#[test]
fn qemu_finds_it_sound_and_can_write_to_its_end() {
    let run = |words: &[&str], path: &std::path::Path| {
        let ended = std::process::Command::new(words[0]).args(&words[1..]).arg(path).output().unwrap();
        assert!(ended.status.success(), "{ended:?}");
        String::from_utf8(ended.stdout).unwrap()
    };
    for bytes in [512, 1 << 29, (40 << 30) + 512, 256 << 40] {
        let image = tempfile::NamedTempFile::new().unwrap();
        write(image.as_file(), bytes).unwrap();
        assert!(run(&["qemu-img", "info"], image.path()).contains(&format!("({bytes} bytes)")));
        run(&["qemu-img", "check"], image.path());
        let [write, read] = ["write", "read"].map(|verb| format!("{verb} -P 7 {} 512", bytes - 512));
        run(&["qemu-io", "-f", "qcow2", "-c", &write, "-c", &read], image.path());
        run(&["qemu-img", "check"], image.path());
    }
}
