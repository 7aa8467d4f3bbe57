//! Starts a task's worker, and follows it to its end.

use std::{process::Stdio, sync::Arc, time::Duration};

use cairn_core::{Context, Result, error};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::Command,
    sync::oneshot,
    time::timeout,
};

use super::Progress;
use crate::{Shared, worker::Order};

/// A worker reports several times a second. Its customer can stop it with a signal, and mustn't keep its turn that way.
const SILENCE_LIMIT: Duration = Duration::from_secs(120);

pub async fn run(server: Arc<Shared>, mut order: Order, mut cancelled: oneshot::Receiver<()>) {
    let (id, mut progress) = (&order.task.id.clone(), order.task.progress.clone());
    let turn = tokio::select! {
        biased;
        _ = &mut cancelled => None,
        turn = server.tasks.turns.acquire() => turn.ok(),
    };
    if turn.is_some() && order.save_to.is_some() {
        order.max_undo_bytes = server.tasks.reserve(id, &order.account.tenure);
    }
    let followed = match turn {
        Some(_) => follow(&server, &order, cancelled, &mut progress).await,
        None => Err(error!(Interrupted, "cancelled")),
    };
    if followed.is_err() {
        progress.end(followed);
    }
    let error = progress.error.as_ref().map(|reason| reason.message.as_str());
    tracing::info!(
        task = id,
        account = order.account.name,
        problems = progress.problem_count,
        error,
        "a task has ended"
    );
    server.tasks.note(id, progress);
    if let Err(error) = server.tasks.sweep(&server.accounts) {
        tracing::warn!(%error, "can't remove old tasks");
    }
}

/// Returns once the worker has gone, so that no two ever write for one account.
async fn follow(
    server: &Shared,
    order: &Order,
    mut cancelled: oneshot::Receiver<()>,
    progress: &mut Progress,
) -> Result<()> {
    // This names the running build, also after an upgrade has replaced the file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("cairn").args(&server.settings.worker_arguments).process_group(0).kill_on_drop(true);
    let mut worker =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context(|| "can't start the restore")?;
    let (mut input, output) = worker.stdin.take().zip(worker.stdout.take()).expect("both are pipes");
    input
        .write_all((serde_json::to_string(order).expect("our types always serialise") + "\n").as_bytes())
        .await?;
    let (mut input, mut lines) = (Some(input), BufReader::new(output).lines());
    while !progress.has_ended() {
        server.tasks.note(&order.task.id, progress.clone());
        let line = tokio::select! {
            _ = &mut cancelled, if input.is_some() => {
                input = None;
                continue;
            }
            line = timeout(SILENCE_LIMIT, lines.next_line()) => line,
        };
        let Ok(Ok(Some(line))) = line else { break };
        let Ok(reported) = serde_json::from_str(&line) else { break };
        *progress = reported;
    }
    let _ = worker.start_kill();
    let status = worker.wait().await?;
    if progress.has_ended() {
        return Ok(());
    }
    progress.has_written = true;
    Err(error!(Io, "the restore's process ended early ({status}); run it again"))
}
