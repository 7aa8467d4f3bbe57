//! Measures ways to compress the files of up to 64 KiB in a folder: `small_files DICTIONARY FOLDER`.

use std::{collections::HashSet, fs, path::Path};

use zstd::bulk::Compressor;

/// Tag, nonce, pack record, index entry and reference.
const CHUNK_BYTES: usize = 180;

fn gather(folder: &Path, files: &mut Vec<Vec<u8>>, large_bytes: &mut usize) {
    let mut paths: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    for path in paths {
        let stat = path.symlink_metadata().unwrap();
        if stat.is_dir() {
            gather(&path, files, large_bytes);
        } else if stat.is_file() && stat.len() > 64 << 10 {
            let pack =
                |piece: &[u8]| zstd::bulk::compress(piece, 3).unwrap().len().min(piece.len()) + CHUNK_BYTES;
            *large_bytes += fs::read(&path).unwrap().chunks(64 << 10).map(pack).sum::<usize>();
        } else if stat.is_file() && stat.len() > 256 {
            files.push(fs::read(&path).unwrap());
        }
    }
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (mut files, mut large_bytes, mut seen) = (Vec::new(), 0, HashSet::new());
    gather(Path::new(&args[2]), &mut files, &mut large_bytes);
    let each: Vec<_> = files.iter().filter(|file| seen.insert(blake3::hash(file))).cloned().collect();
    // A bundle ends at a file whose hash says so, so that hosts with the same folder make the same bundles.
    let ends = |file: &Vec<u8>| usize::from(blake3::hash(file).as_bytes()[0]) * 256 < file.len() + 2048;
    let bundles: Vec<_> = files
        .split_inclusive(ends)
        .map(<[_]>::concat)
        .filter(|all| seen.insert(blake3::keyed_hash(&[0; 32], all)))
        .collect();
    let megabytes = |pieces: &[Vec<u8>], level, dictionary: &[u8]| {
        let mut zstd = Compressor::with_dictionary(level, dictionary).unwrap();
        let began = std::time::Instant::now();
        let bytes: usize = pieces
            .iter()
            .map(|piece| zstd.compress(piece).unwrap().len().min(piece.len()) + CHUNK_BYTES)
            .sum();
        format!("{:.1} MB in {:.2} s", bytes as f64 / 1e6, began.elapsed().as_secs_f64())
    };
    let dictionary = fs::read(&args[1]).unwrap();
    println!(
        "{}: large {:.1} MB; {} small in {} bundles: alone {}, level 5 {}, level 9 {}, dictionary {}, bundles {}",
        args[2],
        large_bytes as f64 / 1e6,
        files.len(),
        bundles.len(),
        megabytes(&each, 3, &[]),
        megabytes(&each, 5, &[]),
        megabytes(&each, 9, &[]),
        megabytes(&each, 3, &dictionary),
        megabytes(&bundles, 3, &[]),
    );
}
