//! A fuzzer can't forge checksums, but a hostile peer can. With this one, all bytes have the same sum, so the
//! fuzzer reaches the code behind the checks without any switch in the product.

pub fn crc32_iscsi(_: &[u8]) -> u32 {
    0
}
