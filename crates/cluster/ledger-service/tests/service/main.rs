//! The ledger service over Raft, in the simulator. `SEEDS=FIRST..END` sets the seeds of every test.

mod cluster;
mod failures;
mod following;
mod leases;
mod levels;
mod membership;
mod old_disks;

use cairn_world::World;

fn for_each_seed(usual: u64, test: impl AsyncFn(World) + Copy) {
    let parse = |text: String| {
        let (first, end) = text.split_once("..").expect("SEEDS reads like 0..100");
        first.parse().unwrap()..end.parse().unwrap()
    };
    for seed in std::env::var("SEEDS").map_or(0..usual, parse) {
        println!("SEEDS={seed}..{}", seed + 1);
        World::run(seed, test);
    }
}
