//! One machine's share of the fleet.

use std::{path::PathBuf, thread::scope};

use anyhow::{Context, Result};
use cairn_lab::harness::Client;

use super::{Afterwards, Occasion, Schedule, meeting::Link};
use crate::hours::{
    calendar::Hour, fleet::Fleet, fleet_folder, restore, running::join, shape::Shape, window,
};

#[derive(clap::Args)]
pub struct Args {
    /// The admin's credential
    #[arg(long)]
    config: PathBuf,
    #[arg(long, value_parser = crate::index::parse_part, value_name = "I/OF")]
    part: (u64, u64),
    #[command(flatten)]
    schedule: Schedule,
    #[command(flatten)]
    shape: Shape,
    /// How many accounts, and how many guests, this part's customers restore in each window
    #[arg(long, default_value_t = 1)]
    restores: usize,
    /// Where to put the hosts' files, caches and restores. It must be open to all, and not on a tmpfs
    #[arg(long)]
    fleet_dir: PathBuf,
}

pub fn run(args: &Args) -> Result<()> {
    let files = fleet_folder(&args.fleet_dir)?;
    let program = args.schedule.program(0)?;
    let admin = Client::new(&program, &args.config, files.path());
    admin.wait_for_status("the cluster", |_| true)?;
    let mut fleet = Fleet::new(&args.shape, &admin, files.path(), args.part)?;
    // The first backups aren't timed. They are the parents of all others, whose comparison covers them.
    let first = args.schedule.hour(0, Occasion::Plain);
    fleet.advance(&first, &Default::default()).and_then(|()| fleet.back_up(&first))?;
    let mut link = Link::to_conductor(&args.schedule.meet_at)?;
    args.schedule.hours().try_for_each(|(hour, _)| {
        fleet.use_program(&args.schedule.program(hour.number)?);
        play(&mut fleet, &hour, args.restores, &mut link).with_context(|| format!("in hour {}", hour.number))
    })
}

fn play(fleet: &mut Fleet, hour: &Hour, restores: usize, link: &mut Link) -> Result<()> {
    fleet.advance(hour, &Default::default())?;
    fleet.sync()?;
    let orders = window::orders(fleet, hour, restores);
    link.meet(&())?;
    // The nodes get ready between these two.
    link.meet(&())?;
    let (runs, restored) = scope(|scope| {
        let restored = orders.each_ref().map(|orders| scope.spawn(|| restore::run_all(orders)));
        (fleet.back_up(hour), restored.map(join))
    });
    // The checks wait for slower parts, or they would slow those further.
    link.meet(&runs?)?;
    let [accounts, guests, half] = restored.map(window::verify);
    link.meet(&Afterwards { restores: [accounts?, guests?, half?], ..Afterwards::default() })?;
    fleet.expect_saved(hour)?;
    link.meet(&())
}
