//! The options that size the fleet.

use std::num::NonZeroUsize;

#[derive(clap::Args)]
pub struct Shape {
    /// Save the guests' images as plain files, for a program without `backup --nbd`
    #[arg(long)]
    pub plain_images: bool,
    /// Hosting servers, which back up every hour. In a large fleet, the largest has ten times the mean
    #[arg(long, default_value_t = 8)]
    pub servers: usize,
    /// The mean number of small files on a server; each brings about 14 KB
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(100..))]
    pub files: u32,
    /// The mean size of a server's tables
    #[arg(long, default_value_t = 16)]
    pub table_mib: usize,
    /// They take turns at saving their guests. In a large fleet, the largest has four times the mean
    #[arg(long, default_value_t = 4)]
    pub hypervisors: usize,
    /// The mean number of guests on a hypervisor
    #[arg(long, default_value = "2")]
    pub guests: NonZeroUsize,
    /// The size of a guest's disk, which is full of random bytes
    #[arg(long, default_value = "32")]
    pub guest_mib: NonZeroUsize,
    /// The files of 32 KiB that a fleet-wide update writes on every server
    #[arg(long, default_value_t = 100)]
    pub update_files: usize,
    /// The hours in which 2% of a server's files and pages change. Tiny servers need fewer, to change in every hour
    #[arg(long, default_value = "24")]
    pub change_hours: NonZeroUsize,
    /// The hours between a guest's backups
    #[arg(long, default_value_t = super::calendar::GUESTS_EVERY, value_parser = clap::value_parser!(u64).range(1..=4))]
    pub guests_every: u64,
    /// The share of its disk that a guest writes between two backups
    #[arg(long, default_value_t = 0.005)]
    pub written: f64,
}

impl Shape {
    pub fn machines(&self) -> usize {
        self.servers + self.hypervisors
    }
}
