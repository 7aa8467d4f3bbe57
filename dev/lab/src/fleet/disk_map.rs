//! Comparing a large sparse disk with its restored copy. `qemu-img compare` asks both files about each lone block, which takes
//! minutes. Here QEMU says once where the disk's data lies, and only data is read.

use std::{fs::File, ops::Range, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, Result, ensure};
use rustix::{fs::SeekFrom, io::Errno};
use serde::Deserialize;

use super::guest::qemu_img;
use crate::harness::Process;

const PIECE_BYTES: usize = 1 << 20;

/// A line of `qemu-img map`. Together they cover the disk.
#[derive(Deserialize)]
struct Extent {
    start: u64,
    length: u64,
    /// Which image of the chain has it.
    depth: usize,
    zero: bool,
    /// Compressed data has none.
    offset: Option<u64>,
}

/// Fails unless each byte of the raw file `copy` is that of a qcow2 disk. `chain` has its image, and then those that back it.
pub fn expect_equal(chain: &[&Path], copy: &Path) -> Result<()> {
    let map = Process::run(qemu_img(".".as_ref(), "map -U --output=json").arg(chain[0]))?.ok()?;
    let extents: Vec<Extent> = serde_json::from_str(&map.stdout)?;
    let (images, copy) = (chain.iter().map(File::open).collect::<Result<Vec<_>, _>>()?, File::open(copy)?);
    let (mut found, mut right, zeros) = (vec![0; PIECE_BYTES], vec![0; PIECE_BYTES], vec![0; PIECE_BYTES]);
    let (mut end, mut data) = (0, 0..0);
    for Extent { start, length, depth, zero, offset } in extents {
        ensure!(start == end, "QEMU's map leaves out byte {end}");
        end += length;
        let mut at = start;
        while at < end {
            if zero && data.end <= at {
                data = next_data(&copy, at)?;
            }
            let wanted = if zero { data.start.clamp(at, end)..data.end.min(end) } else { at..end };
            let len = PIECE_BYTES.min((wanted.end - wanted.start) as usize);
            if !zero {
                let image = images.get(depth).context("the chain of images is too short")?;
                let offset = offset.context("the image is compressed")?;
                image.read_exact_at(&mut right[..len], offset + (at - start))?;
            }
            copy.read_exact_at(&mut found[..len], wanted.start)?;
            let right = if zero { &zeros } else { &right };
            ensure!(
                found[..len] == right[..len],
                "the copy differs in the {len} bytes from {}",
                wanted.start
            );
            at = wanted.start + len as u64;
        }
    }
    ensure!(copy.metadata()?.len() == end, "the copy doesn't have the disk's {end} bytes");
    Ok(())
}

/// The first stretch from `offset` on that isn't a hole.
fn next_data(file: &File, offset: u64) -> Result<Range<u64>> {
    match rustix::fs::seek(file, SeekFrom::Data(offset)) {
        Err(Errno::NXIO) => Ok(u64::MAX..u64::MAX),
        start => Ok(start?..rustix::fs::seek(file, SeekFrom::Hole(start?))?),
    }
}

#[test]
fn any_byte_that_differs_is_found_in_data_in_holes_and_at_the_end() -> Result<()> {
    const LEN: u64 = 64 << 20;
    let folder = tempfile::tempdir()?;
    let script = "qemu-img create -f qcow2 base 32M; qemu-io -c 'write -P 1 1M 3M' -c 'write -P 2 9M 64k' base
        qemu-img create -f qcow2 -F qcow2 -o extended_l2=on -b base disk 64M
        qemu-io -c 'write -P 3 2M 4k' -c 'write -z 9M 4k' -c 'write -P 4 40M 4k' disk; qemu-img convert disk copy";
    crate::qcow::Qcow::create(folder.path().into(), script)?;
    let [disk, base, path] = ["disk", "base", "copy"].map(|name| folder.path().join(name));
    let (copy, is_equal) = (File::options().read(true).write(true).open(&path)?, || {
        expect_equal(&[&disk, &base], &path).is_ok()
    });
    assert!(is_equal());
    for at in [0, 1 << 20, 2 << 20, (4 << 20) - 1, 4 << 20, 9 << 20, 20 << 20, (40 << 20) + 4096, LEN - 1] {
        let mut byte = [0];
        copy.read_exact_at(&mut byte, at)?;
        copy.write_all_at(&[!byte[0]], at)?;
        assert!(!is_equal(), "{at}");
        copy.write_all_at(&byte, at)?;
        assert!(is_equal(), "{at}");
    }
    for len in [LEN + 1, LEN - 4096, 40 << 20] {
        copy.set_len(len)?;
        assert!(!is_equal(), "{len}");
    }
    // Its last block of data is now a hole.
    copy.set_len(LEN)?;
    assert!(!is_equal());
    Ok(())
}
