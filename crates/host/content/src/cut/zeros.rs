//! Recognises runs of zeros, which are stored as holes.

pub fn is_zero(bytes: &[u8]) -> bool {
    // Comparing whole blocks lets the compiler use vector instructions.
    bytes.chunks(256).all(|block| block.iter().fold(0, |bits, byte| bits | byte) == 0)
}
