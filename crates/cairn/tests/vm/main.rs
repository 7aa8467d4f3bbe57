//! Tests that back up virtual machines under real QEMU and libvirt, and compare each backup with `qemu-img`.

mod bitmaps;
mod booted;
mod exported;
mod faults;
mod hypervisors;
mod late_checks;
mod libvirt;
mod moving;
mod next_start;
mod parts;
mod places;
mod restoring;
mod rig;
mod slow_scratch;
mod stores;
mod turns;
