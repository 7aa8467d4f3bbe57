//! Drives the `cairn` binary from outside, as its users do. Tests and the `cairn-lab` benchmarks share this.

pub mod fleet;
pub mod harness;
pub mod manifest;
pub mod parallel;
pub mod qcow;
pub mod spindle;
