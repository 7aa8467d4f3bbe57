//! A new ledger from the nodes' disks, after the old one's majority is gone for good.
//!
//! The admin's process drives it: [`take_over`], [`adopt`], a check, and then [`end`]. It can be
//! stopped anywhere and begun again.

mod adoption;
mod clashes;
mod forgotten;
mod handover;
mod holding;
mod note_file;
mod plan;
mod proof;
mod quorum;
mod roster;
mod survey;
mod takeover;
mod trust;

pub use adoption::{Adopted, adopt, end, may_lack_snapshots};
pub use forgotten::ForgottenNote;
pub use plan::Plan;
pub use quorum::ALL_OTHERS;
pub use roster::RosterNote;
pub use survey::{Survey, Witness};
pub use takeover::{Step, Wish, take_over};
pub use trust::trust_disks;
