//! `cairn index dump`

use std::io::{BufWriter, Write};

use cairn_core::{Context as _, Result};

use crate::{context::Context, exit::Exit, output::Stdout};

const CANNOT_WRITE: &str = "can't write to standard output";

#[derive(clap::Subcommand)]
pub enum Args {
    /// Rebuild the union of the segments here, and print the id of each chunk in a live pack that isn't lost
    Dump,
}

pub async fn run(Args::Dump: Args, context: &Context) -> Result<Exit> {
    let (mut out, mut is_empty) = (BufWriter::new(Stdout), true);
    let print = |id| {
        let separator = if std::mem::take(&mut is_empty) { '[' } else { ',' };
        if context.json() { write!(out, "{separator}\"{id}\"") } else { writeln!(out, "{id}") }
            .context(|| CANNOT_WRITE)
    };
    cairn_api::index::dump(context, print).await?;
    if context.json() {
        writeln!(out, "{}", if is_empty { "[]" } else { "]" }).context(|| CANNOT_WRITE)?;
    }
    out.flush().context(|| CANNOT_WRITE).map(|()| Exit::Complete)
}
