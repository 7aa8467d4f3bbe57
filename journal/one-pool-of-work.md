# CI as one pool of work

## The problem

CI took 33 to 50 minutes. It had six stages in a row, and one of them ran 54 test programs in turn, each until its slowest test had ended.
It never built the program that ships, and left out the tests of databases on RAID and LVM, the open bugs' controls and the drills.

## What it is now

`.ci/run` is a list of steps, each with the steps that it needs. A step holds a file lock until it ends, and those that need it wait for that lock. The tests run under nextest, with the longest first.

All figures are single runs on 32 cores of a Xeon that other work kept busy, so only processor time says much.

## Compiling

| Build of all tests | Processor minutes |
|---|---|
| Level 1, incremental, with the dependencies, as in 0.6.0 but without line tables | 113 |
| Level 1, not incremental, without local link-time optimisation or `rmp-serde`, with the dependencies | 98 |
| **The same with nine crates at level 0,** without the dependencies | 54 |
| Level 0 throughout, without the dependencies | 14 |

The second row changes three things at once, and their gains weren't measured apart. An independent review's prototype gave 40% of the ledger's time for `rmp-serde` alone.

Level 0 throughout was the first guess, and failed. The 641 tests of real processes all ran, in 1,170 processor seconds against about 800, and the emulated machines took 15 to 20% longer.
But the simulation overflows a thread's stack, and its long tests, the model check and Raft's hadn't ended after two to four minutes. So only the crates that the simulation doesn't run are at level 0.

Boxing futures at the crates' boundaries was looked at and not tried. Of 72 MB of machine code in the libraries, the ten most copied `async` functions of Cairn have under 3 MB. Most is in the standard library's generics, spread thin.

`cargo test -p CRATE` gave each crate its own set of features, and so its own build of everything beneath it. The package `cairn` now has the other crates' test dependencies too, and `scripts/test` names it beside the crate. CI checks that the two sets stay equal.

## What it costs now

The first whole run took 1,532 s beside eight other builds and tests, and 459 processor minutes. That is over 14 minutes of 32 cores, so **the aim of 12 minutes is out of reach until work is taken out.**

| Part | Processor minutes |
|---|---|
| The five tests of databases in an emulated machine | About 50. Three took 7 minutes side by side, with cores of their own |
| The other tests in emulated machines | About 60, projected from three |
| The simulation's tests | 39 |
| The tests' build | About 70 |
| 200 seeds | 14 |

The longest chain is the build and then a test of databases. What is left to try:

- Boot the emulated machine once, and start each test from a snapshot of its memory.
- Split each test of databases at its first restart, so that the halves run side by side.
- Give the emulated machines the shipped build.

## The simulation's excuses

A reader could lose its lease at any time in a seed with faults, and any command could be unavailable during a recovery. In 150 seeds, every such refusal in a recovery said that the cluster was being recovered, so only that passes now.
A reader must have run for a whole lease, and met an outage. The first version took an outage to end with its fault, and seed 1009 of 2,000 showed that a node waits a while longer for its restart.

## On an idle machine

A run in a clean clone, with the image and the previous release in the cache, took 968 s and 387 processor minutes. The builds took 328 s, and the tests 629.
