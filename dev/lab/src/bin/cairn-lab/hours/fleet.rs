//! The machines that one process plays.

use std::{fs::File, path::Path, thread::sleep, time::Duration};

use anyhow::Result;
use cairn_lab::{
    harness::Client,
    parallel::{self, cores},
};
use parking_lot::Mutex;

use super::{
    calendar::{DAY, Hour},
    floor::HostFloor,
    hypervisor::Stock,
    ideal::Ideal,
    machine::{Expected, Kind, Machine, Snapshot},
    report::Run,
    restore::{Order, Part},
    running::on_two_cores_each,
    shape::Shape,
};

pub struct Fleet<'a> {
    shape: &'a Shape,
    machines: Vec<Machine>,
    floor: HostFloor,
}

impl<'a> Fleet<'a> {
    /// Its guests end with the thread that calls this.
    pub fn new(shape: &'a Shape, admin: &Client, root: &Path, part: (u64, u64)) -> Result<Self> {
        // A simulated hour passes at once, so no file would be old enough for its timestamps to be trusted.
        let variables = vec![("CAIRN_SETTLE_SECONDS".into(), "0".into())];
        let admin = Client { scratch: root.into(), variables, hooks: None, ..admin.clone() };
        let (floor, stock) = (HostFloor::measure(root)?, Stock::new(root, shape)?);
        let (servers, hypervisors): (Vec<_>, Vec<_>) =
            shape.machines_of(part).into_iter().enumerate().partition(|&(_, number)| number < shape.servers);
        let make = |&(slot, number): &(usize, usize)| Machine::new(shape, &admin, slot, number, &stock);
        let mut machines = parallel::map(&servers, cores(), make)?;
        machines.extend(hypervisors.iter().map(make).collect::<Result<Vec<_>>>()?);
        Ok(Self { shape, machines, floor })
    }

    /// For later backups and restores. The services that follow volumes go on as they are.
    pub fn use_program(&mut self, program: &Path) {
        self.machines.iter_mut().for_each(|machine| machine.host.binary = program.into());
    }

    /// Makes the changes that this hour's backups will find.
    pub fn advance(&mut self, hour: &Hour, ideal: &Ideal) -> Result<()> {
        let due = Vec::from_iter(self.machines.iter_mut().filter(|it| it.is_due(hour)).map(Mutex::new));
        parallel::map(&due, cores(), |machine| machine.lock().advance(hour, self.shape, ideal)).map(drop)
    }

    /// Writes the changes out, so that no restore has to wait for them when it syncs.
    pub fn sync(&self) -> Result<()> {
        self.machines.iter().try_for_each(|machine| {
            if let Kind::Server(server) = &machine.kind {
                rustix::fs::syncfs(File::open(&server.root)?)?;
            }
            Ok(rustix::fs::syncfs(File::open(&machine.host.scratch)?)?)
        })
    }

    /// All machines that are due begin at once, unless the hour's jobs are spread. Only measured ones keep to two cores.
    pub fn back_up(&mut self, hour: &Hour) -> Result<Vec<Run>> {
        let (shape, floor) = (self.shape, &self.floor);
        let due = self.machines.iter_mut().filter(|machine| machine.is_due(hour));
        if !hour.is_measured {
            let due = Vec::from_iter(due.map(Mutex::new));
            return parallel::map(&due, 2 * cores(), |machine| machine.lock().back_up(hour, shape));
        }
        on_two_cores_each(due.map(|machine| (machine.slot, machine)), |machine| {
            if hour.is_spread {
                sleep(Duration::from_secs_f64(fastrand::f64() * shape.hour_seconds));
            }
            let run = machine.back_up(hour, shape)?;
            Ok(vec![Run { floor_seconds: floor.seconds(&run), ..run }])
        })
    }

    /// Fails unless each of this hour's snapshots has what its machine has.
    pub fn expect_saved(&self, hour: &Hour) -> Result<()> {
        let due = self.machines.iter().filter(|machine| machine.is_due(hour));
        let all =
            Vec::from_iter(due.flat_map(|machine| (0..machine.series.len()).map(move |it| (machine, it))));
        // A restore mostly waits for replies.
        parallel::map(&all, 2 * cores(), |(machine, series)| machine.expect_saved(*series)).map(drop)
    }

    /// Returns the ids of the snapshots that are kept no longer.
    pub fn take_expired(&mut self, now: u64) -> Vec<String> {
        self.machines.iter_mut().flat_map(|machine| machine.take_expired(now)).collect()
    }

    /// For each series of half of the machines, the oldest snapshot of the last day that was surveyed.
    pub fn mass_restore(&self, now: u64) -> Vec<Order> {
        let is_fit = |it: &&Snapshot| it.hour + DAY >= now && it.expected.whole.is_some();
        self.orders(|machine, all| all.iter().find(is_fit).filter(|_| machine.is_victim()), |it| &it.whole)
    }

    pub fn newest_accounts(&self) -> Vec<Order> {
        self.orders(|_, all| all.last(), |it| &it.account)
    }

    pub fn newest_guests(&self) -> Vec<Order> {
        self.orders(
            |machine, all| all.last().filter(|_| matches!(machine.kind, Kind::Hypervisor(_))),
            |it| &it.whole,
        )
    }

    fn orders(
        &self,
        choose: impl for<'s> Fn(&Machine, &'s [Snapshot]) -> Option<&'s Snapshot>,
        part: impl Fn(&Expected) -> &Option<Part>,
    ) -> Vec<Order> {
        let order = |machine: &Machine, snapshots: &[Snapshot]| {
            let Snapshot { id, expected, .. } = choose(machine, snapshots)?;
            let part = part(expected).clone()?;
            Some(Order { machine: machine.slot, host: machine.host.clone(), snapshot: id.clone(), part })
        };
        let own = |machine| Vec::from_iter(Machine::snapshots(machine).filter_map(|all| order(machine, all)));
        self.machines.iter().flat_map(own).collect()
    }
}
