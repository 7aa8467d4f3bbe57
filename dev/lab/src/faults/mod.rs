//! The fault runner: a fleet's load that records what clients send and get back, faults to run it under, and a
//! checker of the record against promises P1 to P6.

mod check;
mod inject;
mod load;
mod operator;
mod record;
mod upgrade;

pub use self::{
    check::{Verdict, check},
    inject::run_under_faults,
    load::Load,
    record::{Entry, read_record},
    upgrade::Upgrade,
};
