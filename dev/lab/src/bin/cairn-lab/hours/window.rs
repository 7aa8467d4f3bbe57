//! One measured window, with all that runs beside it.

use std::{
    thread::{scope, sleep},
    time::Duration,
};

use anyhow::Result;
use cairn_lab::parallel::{self, cores};

use super::{
    calendar::Hour,
    fleet::Fleet,
    report::{Restores, Window},
    restore::{self, Order, Restored},
    running::join,
    store::Store,
};

/// `usual_seconds` is when the median backup of the last window ended. A fault comes after half of that.
pub fn measure(
    store: &mut Store,
    fleet: &mut Fleet,
    hour: &Hour,
    restores: usize,
    usual_seconds: f64,
) -> Result<Window> {
    let expired = fleet.take_expired(hour.number);
    let orders = orders(fleet, hour, restores);
    let (ailing, mut away) = store.choose_victims(hour.fault)?;
    fleet.sync()?;
    store.clock.advance(1)?;
    store.take_down(ailing)?;
    away.extend(hour.has_mass_restore.then_some(ailing));

    let mut cpu_before = Vec::new();
    let ((runs, upkeep, restored, rebuild), disks) = store.modelled(|store| {
        // The rebuild begins as soon as the node runs, so the disks must be slow by then.
        if !hour.has_mass_restore {
            store.replace_disk(ailing)?;
        }
        cpu_before = store.cpu_by_node();
        scope(|scope| {
            let upkeep = scope.spawn(|| store.expire(&expired));
            let restored = orders.each_ref().map(|orders| scope.spawn(|| restore::run_all(orders)));
            let rebuild = scope.spawn(|| {
                if away.is_empty() {
                    return store.time_rebuild(ailing).map(Some);
                }
                sleep(Duration::from_secs_f64(usual_seconds / 2.0));
                store.silence(&away);
                Ok(None)
            });
            Ok((fleet.back_up(hour)?, join(upkeep)?, restored.map(join), join(rebuild)?))
        })
    })?;
    let node_cpu = store.cpu_by_node().into_iter().zip(cpu_before);
    let node_cpu_seconds = node_cpu.map(|(after, before)| after.saturating_sub(before).as_secs_f64()).sum();

    let [accounts, guests, mass_restore] = restored.map(verify);
    // Those nodes are still away, so the new snapshots must do without them.
    fleet.expect_saved(hour)?;
    store.bring_back(&away)?;
    Ok(Window {
        hour: hour.number,
        is_spread: hour.is_spread,
        has_update: hour.has_update,
        fault: hour.fault,
        runs,
        upkeep,
        rebuild,
        node_cpu_seconds,
        disks,
        accounts: accounts?,
        guests: guests?,
        mass_restore: mass_restore?,
    })
}

/// The restores of accounts, of guests and of half of the fleet.
pub fn orders(fleet: &Fleet, hour: &Hour, restores: usize) -> [Vec<Order>; 3] {
    let mass = if hour.has_mass_restore { fleet.mass_restore(hour.number) } else { Vec::new() };
    [draw(fleet.newest_accounts(), restores), draw(fleet.newest_guests(), restores), mass]
}

pub fn verify(restored: Result<Vec<Restored>>) -> Result<Restores> {
    let restored = restored?;
    let bytes = parallel::map(&restored, cores(), Restored::verify)?.iter().sum();
    Ok(Restores::of(&restored, bytes))
}

fn draw(orders: Vec<Order>, count: usize) -> Vec<Order> {
    let mut drawn = fastrand::choose_multiple(orders, count);
    drawn.sort_by_key(|order| order.machine);
    drawn
}
