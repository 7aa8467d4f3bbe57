//! Orders for hosts. An operator [signs](sign) one, the ledger carries it, and each host's [`Taker`] checks it, waits for its
//! turn and has it carried out. This crate knows no files and no jobs, so the simulation runs it.
//!
//! # Rule 57: A host acts only on a signed order, and only once
//!
//! The signature covers the ledger's id, the kind, the options, the expiry, and each host's id, job, paths and snapshot. The
//! signer's certificate shows its right. A host notes the ending on its own disk before it tells the ledger, and from then on
//! only repeats that answer. An order names a job of the host's own file, and never a command.

mod record;
mod subject;
mod taking;

use cairn_core::{Result, error};
use cairn_env::Env;
use cairn_ledger::{NewOrder, Task, Terms};

pub use self::{
    subject::Subject,
    taking::{Ended, Errand, Hands, Progress, Stop, Taker},
};

/// Signs as the owner of `env`. It fills in the terms' digests.
pub fn sign(env: &Env, terms: Terms, at_once: u32, tasks: Vec<Task>) -> Result<NewOrder> {
    let terms = Terms { digests: tasks.iter().flat_map(Task::digest).collect(), ..terms };
    let proof = env.network().sign(&terms.message());
    let proof = proof.ok_or_else(|| error!(BadCredential, "this credential's key can't sign"))?;
    Ok(NewOrder { terms, proof: proof.into(), at_once, tasks })
}
