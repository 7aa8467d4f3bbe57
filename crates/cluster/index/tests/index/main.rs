//! The index on whole simulated clusters.

mod claiming;
mod consolidating;
mod crowding;
mod damage;
mod known_issues;
mod serving;
mod split;
mod support;
