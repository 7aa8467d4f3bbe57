//! The options that size the fleet, and which part of a run plays each machine.

use std::{num::NonZeroUsize, path::PathBuf};

#[derive(clap::Args)]
pub struct Shape {
    /// Hosting servers, which back up every hour
    #[arg(long, default_value_t = 8)]
    pub servers: usize,
    /// The first server's size over the mean
    #[arg(long, default_value_t = 10.0)]
    pub largest_server: f64,
    /// The mean number of files on a server
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(100..))]
    pub files: u32,
    /// The share of those that have a few hundred bytes. The others are empty
    #[arg(long, default_value_t = 1.0)]
    pub filled_files: f64,
    /// The share of the files that is written in an hour. As many are deleted
    #[arg(long, default_value_t = 0.001)]
    pub changed: f64,
    /// The mean size of a written file
    #[arg(long, default_value_t = 200.0)]
    pub file_kb: f64,
    /// The hours after which a written file is deleted
    #[arg(long, default_value_t = 100)]
    pub held_hours: usize,
    /// The mean size of a server's table, of which a fiftieth of the pages change in an hour
    #[arg(long, default_value_t = 16.0)]
    pub table_mib: f64,
    /// The files that a server replaces in each second while it is saved
    #[arg(long, default_value_t = 10)]
    pub busy: u32,
    /// The files of 32 KiB that a fleet-wide update writes on every server
    #[arg(long, default_value_t = 100)]
    pub update_files: usize,
    /// Give each server an ext4 of its own. It needs root
    #[arg(long)]
    pub volumes: bool,
    /// Also follow each of those with the service that the package turns on
    #[arg(long, requires = "volumes")]
    pub service: bool,
    /// They take turns at saving their guests
    #[arg(long, default_value_t = 4)]
    pub hypervisors: usize,
    /// The first hypervisor's guests over the mean
    #[arg(long, default_value_t = 4.0)]
    pub largest_hypervisor: f64,
    /// The mean number of guests on a hypervisor
    #[arg(long, default_value = "2")]
    pub guests: NonZeroUsize,
    /// The part of a guest's disk that is in use. The disk is a third larger
    #[arg(long, default_value_t = 32)]
    pub guest_mib: u64,
    /// The share of that part which has data at first
    #[arg(long, default_value_t = 1.0)]
    pub filled_guests: f64,
    /// What a guest writes between two backups, on average, in lone blocks of 4 KiB
    #[arg(long, default_value_t = 0.2)]
    pub written_mb: f64,
    /// Let each guest write to the same places every time, so that its image doesn't grow
    #[arg(long)]
    pub same_places: bool,
    /// The hours between a guest's backups
    #[arg(long, default_value_t = super::calendar::GUESTS_EVERY, value_parser = clap::value_parser!(u64).range(1..=4))]
    pub guests_every: u64,
    /// Folders to which the guests' images are dealt in turn. They are compared in the last [default: the fleet's]
    #[arg(long, value_delimiter = ',')]
    pub image_dirs: Vec<PathBuf>,
    /// The seconds that stand for an hour, in a window whose jobs are spread over it
    #[arg(long, default_value_t = 10.0)]
    pub hour_seconds: f64,
}

/// A machine's size over the mean. Most have about half, and the first has `largest`.
fn weight(rank: usize, count: usize, largest: f64) -> f64 {
    let share_from = |rank: usize| (1.0 - rank as f64 / count as f64).powf(2.0 * largest - 1.0);
    if rank == 0 { largest } else { (1.0 + count as f64 * (share_from(rank) - share_from(rank + 1))) / 2.0 }
}

impl Shape {
    /// The servers come first, and then the hypervisors.
    pub fn machines(&self) -> usize {
        self.servers + self.hypervisors
    }

    pub fn weight(&self, machine: usize) -> f64 {
        match machine.checked_sub(self.servers) {
            None => weight(machine, self.servers, self.largest_server),
            Some(rank) => weight(rank, self.hypervisors, self.largest_hypervisor),
        }
    }

    /// About how much room a machine takes.
    fn bytes(&self, machine: usize) -> f64 {
        let mean = if machine < self.servers {
            f64::from(self.files) * (800.0 + self.changed * self.file_kb * 1e3 * self.held_hours as f64)
        } else {
            self.guests.get() as f64 * self.written_mb * 1e6
        };
        mean * self.weight(machine)
    }

    /// The machines of one part. The largest are placed first, each where the least room is taken so far.
    pub fn machines_of(&self, (part, parts): (u64, u64)) -> Vec<usize> {
        let mut machines = Vec::from_iter(0..self.machines());
        machines.sort_by(|&a, &b| self.bytes(b).total_cmp(&self.bytes(a)));
        let mut dealt = vec![(0.0, Vec::new()); parts as usize];
        // One more than an even share, so that the largest machines can have a part to themselves.
        let most = machines.len() / parts as usize + 1;
        for machine in machines {
            let open = dealt.iter_mut().filter(|(_, own)| own.len() < most);
            let (bytes, own) = open.min_by(|a, b| f64::total_cmp(&a.0, &b.0)).expect("there is room for all");
            *bytes += self.bytes(machine);
            own.push(machine);
        }
        dealt.swap_remove(part as usize).1
    }
}

#[test]
fn a_large_fleets_weights_have_a_mean_of_one_and_the_stated_largest() {
    let weights = Vec::from_iter((0..4000).map(|rank| weight(rank, 4000, 10.0)));
    assert!((weights.iter().sum::<f64>() / 4000.0 - 1.0).abs() < 1e-4);
    assert_eq!(weights.into_iter().reduce(f64::max), Some(10.0));
}
