//! A fuzzer can't forge checksums, but a hostile peer can. With this one, all bytes have the same sum, so the
//! fuzzer reaches the code behind the checks without any switch in the product.

pub fn crc32_iscsi(_: &[u8]) -> u32 {
    0
}

pub enum CrcAlgorithm {
    Crc32Iscsi,
}

#[derive(Clone)]
pub struct Digest;

impl Digest {
    pub fn new(_: CrcAlgorithm) -> Self {
        Self
    }

    pub fn update(&mut self, _: &[u8]) {}

    pub fn finalize(&self) -> u64 {
        0
    }
}
