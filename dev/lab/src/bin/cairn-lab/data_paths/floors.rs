//! The processor time that each path can't do without, in seconds for each GB, with one copy and no parity.
//!
//! Each step is timed by itself, with the libraries that Cairn calls, on bytes that are in the core's cache. A floor is the sum
//! of its steps. It leaves out trees, signatures, the search for matches, and every second check.

use std::{
    fs::File,
    hint::black_box,
    io::{self, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::FileExt,
    path::Path,
    thread,
};

use anyhow::{Context, Result};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use fastcdc::v2020::FastCDC;
use rustix::time::{ClockId, clock_gettime};

const CHUNK_BYTES: usize = 64 << 10;
const PIECE_BYTES: usize = 256 << 10;
/// Each step is timed over this much.
pub const SAMPLE_BYTES: usize = 32 << 20;

pub struct Floors {
    pub first_backup: f64,
    /// Of data that another host has stored, whose copy is downloaded and compared.
    pub second_host: f64,
    pub restore: f64,
    pub dump: f64,
    read: f64,
    pipe: f64,
    recognise: f64,
    name: f64,
    upload: f64,
}

/// The least of three timings of `step`, which gets the offset of each piece of the sample.
fn cost<T>(mut step: impl FnMut(u64) -> io::Result<T>) -> io::Result<f64> {
    let nanoseconds = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
    };
    (0..3).try_fold(f64::MAX, |least, _| {
        let began = nanoseconds();
        for offset in (0..SAMPLE_BYTES as u64).step_by(PIECE_BYTES) {
            black_box(step(offset)?);
        }
        Ok(least.min((nanoseconds() - began) / SAMPLE_BYTES as f64))
    })
}

/// The cost of writing. It stands for that of reading too, since each end copies once.
fn cost_of_carrying(
    piece: &[u8],
    mut inlet: impl Write,
    outlet: impl Read + Send + 'static,
) -> io::Result<f64> {
    let mut outlet = BufReader::with_capacity(PIECE_BYTES, outlet);
    thread::spawn(move || io::copy(&mut outlet, &mut io::sink()));
    cost(|_| inlet.write_all(piece))
}

impl Floors {
    /// For data like that of the file `sample`.
    pub fn measure(sample: &Path) -> Result<Self> {
        let (file, mut piece) = (File::open(sample)?, vec![0; PIECE_BYTES]);
        let read = cost(|offset| file.read_exact_at(&mut piece, offset))?;
        let chunks = || piece.chunks(CHUNK_BYTES);
        let cut = cost(|_| Ok(FastCDC::new(&piece, 32 << 10, 64 << 10, 256 << 10).count()))?;
        let name = cost(|_| Ok(Vec::from_iter(chunks().map(|chunk| blake3::keyed_hash(&[7; 32], chunk)))))?;
        let checksum = cost(|_| Ok(cairn_core::envelope::checksum(&piece)))?;

        let (key, mut secret) = (LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &[7; 32])?), piece.clone());
        let seal = |clear: &[u8], secret: &mut [u8]| {
            key.seal_in_place_separate_tag(Nonce::from(&[0; 12]), Aad::from(clear), secret)
                .map_err(io::Error::other)
        };
        let (cipher, recognise) = (cost(|_| seal(&[], &mut secret))?, cost(|_| seal(&piece, &mut []))?);

        let (mut compressor, mut expander) =
            (zstd::bulk::Compressor::new(3)?, zstd::bulk::Decompressor::new()?);
        // Real data is uneven, so these pieces come from all over the file.
        let (count, len) = (SAMPLE_BYTES / PIECE_BYTES, file.metadata()?.len());
        let mut pieces = vec![vec![0; PIECE_BYTES]; count];
        for (number, piece) in (0..).zip(&mut pieces) {
            file.read_exact_at(piece, len / count as u64 * number)?;
        }
        let mut compress = |offset: u64| {
            let chunks = pieces[offset as usize / PIECE_BYTES].chunks(CHUNK_BYTES);
            chunks.map(|chunk| compressor.compress(chunk)).collect::<io::Result<Vec<_>>>()
        };
        let compressed = (0..SAMPLE_BYTES as u64)
            .step_by(PIECE_BYTES)
            .map(&mut compress)
            .collect::<io::Result<Vec<_>>>()?;
        let stored_bytes: usize = compressed.iter().flatten().map(Vec::len).sum();
        let stored_share = (stored_bytes as f64 / SAMPLE_BYTES as f64).min(1.0);
        let expand = |offset: u64| {
            let mut chunks = compressed[offset as usize / PIECE_BYTES].iter();
            chunks.try_for_each(|it| expander.decompress_to_buffer(it, &mut secret[..]).map(drop))
        };
        let (compress, expand) =
            if stored_share < 1.0 { (cost(compress)?, cost(expand)?) } else { (0.0, 0.0) };

        let listener = TcpListener::bind("127.0.0.1:0")?;
        let socket =
            cost_of_carrying(&piece, TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0)?;
        let (outlet, inlet) = io::pipe()?;
        cairn_sys::widen_pipe(std::os::fd::AsFd::as_fd(&inlet));
        let pipe = cost_of_carrying(&piece, inlet, outlet)?;
        let mut target = tempfile::tempfile_in(sample.parent().context("a file has a folder")?)?;
        let write = cost(|_| target.write_all(&piece))?;

        // The cipher runs once for the chunk, and once for TLS.
        let carry = stored_share * (2.0 * cipher + checksum + socket);
        let (upload, download) = (compress + carry, carry + expand + name);
        let first_backup = read + cut + name + upload;
        Ok(Self {
            first_backup,
            second_host: read + cut + name + carry + expand,
            restore: download + write,
            dump: download + pipe,
            read,
            pipe,
            recognise,
            name,
            upload,
        })
    }

    /// For a backup that reads everything, of which the share `in_chunks` lies in changed chunks, and `new` is new.
    pub fn changed(&self, is_piped: bool, in_chunks: f64, new: f64) -> f64 {
        let input = if is_piped { self.pipe } else { self.read };
        input + self.recognise + in_chunks * (self.name + self.recognise) + new * self.upload
    }
}
