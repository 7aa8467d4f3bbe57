//! The backup of a guest that libvirt has shut off, or that [has let go of its disks](Domain::has_let_go).
//!
//! No image is locked, so the guest can start meanwhile. That fails the backup.

use cairn_core::{Result, ensure};

use crate::{
    Moment, Order,
    beside::Beside,
    keeper::Backup,
    libvirt::Domain,
    origin,
    resting::{Resting, is_missing},
    scratch::Scratch,
};

pub fn keep(domain: &Domain, order: &Order, scratch: &Scratch, backup: &mut Backup) -> Result<()> {
    let mut resting = Resting::new(order, scratch);
    for defined in domain.definition.disks.iter().filter(|disk| !order.skipped_disks.contains(&disk.target)) {
        if !(defined.is_optional && is_missing(domain, defined)) {
            resting.add(domain, defined)?;
        }
    }
    ensure!(!resting.exports.is_empty(), Invalid, "the guest has no disk");
    origin::check_is_same_guest(order, &resting.origins)?;
    origin::check_is_current(order, &resting.origins)?;
    let (site, mut beside) =
        (origin::site(order, &resting.origins), Beside::of(domain, order, &mut resting)?);
    beside.unreadable.extend(order.without_skipped(domain.definition.other_stores.clone()));
    beside.list_internal_snapshots(&resting.exports);
    let moment =
        Moment { exports: resting.exports.clone(), beside, frozen: Ok(false), site, is_stopped: true };
    if backup.read(&moment, |_, _| unreachable!("none of these disks is staged"))? {
        let is_at_rest = !domain.definition_now()?.is_running || domain.has_let_go()?;
        ensure!(is_at_rest, Io, "the guest was started during its backup");
        resting.check_unchanged()?;
        // The old bitmap stays until the image next changes, since its removal would move the stamp.
        backup.confirm();
    }
    Ok(())
}
