//! Starts a task's worker, and follows it to its end.

use std::{process::Stdio, sync::Arc, time::Duration};

use cairn_core::{Context, Result, ensure, error};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::Command,
    sync::{SemaphorePermit, oneshot},
    time::{Instant, timeout, timeout_at},
};

use super::Progress;
use crate::{Shared, worker::Order};

/// A worker reports several times a second. Its customer can stop it with a signal, and mustn't keep its turn that way.
/// One that reports no progress for as long, as on a share that hangs, goes on without a turn.
const SILENCE_LIMIT: Duration = Duration::from_secs(120);
/// How long a worker may take to tidy up after a cancel, and then to die.
const LAST_WAIT: Duration = Duration::from_secs(30);

pub async fn run(
    server: Arc<Shared>,
    mut order: Order,
    token_id: Option<String>,
    mut cancelled: oneshot::Receiver<()>,
) {
    let (id, mut progress) = (&order.task.id.clone(), order.task.progress.clone());
    let mut turn = tokio::select! {
        biased;
        _ = &mut cancelled => None,
        turn = server.tasks.turns.acquire() => turn.ok(),
    };
    if turn.is_some() && order.save_to.is_some() {
        order.max_undo_bytes = server.tasks.reserve(id, &order.account.tenure);
    }
    let followed = match turn {
        Some(_) => match check_token(&server, token_id).await {
            Ok(()) => follow(&server, &order, cancelled, &mut progress, &mut turn).await,
            refused => refused,
        },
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

/// A task may have queued for hours, so its token may well have expired. One whose account has changed hands meanwhile was
/// cancelled by the sweep.
async fn check_token(server: &Shared, id: Option<String>) -> Result<()> {
    let Some(id) = id else { return Ok(()) };
    server.call.ledger()?.env().step("serve.turn").await;
    server.tokens.check_not_revoked(&id).context(|| "this task did not begin, and nothing was changed")
}

async fn follow(
    server: &Shared,
    order: &Order,
    mut cancelled: oneshot::Receiver<()>,
    progress: &mut Progress,
    turn: &mut Option<SemaphorePermit<'_>>,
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
    let (mut last_line, mut advanced, mut end) = (String::new(), Instant::now(), None);
    while !progress.has_ended() {
        server.tasks.note(&order.task.id, progress.clone());
        let line = tokio::select! {
            _ = &mut cancelled, if input.is_some() => {
                (input, end) = (None, Some(Instant::now() + LAST_WAIT));
                continue;
            }
            line = timeout_at(end.unwrap_or(Instant::now() + SILENCE_LIMIT), lines.next_line()) => line,
        };
        let Ok(Ok(Some(line))) = line else { break };
        let Ok(reported) = serde_json::from_str(&line) else { break };
        *progress = reported;
        if line != last_line {
            (last_line, advanced) = (line, Instant::now());
        }
        turn.take_if(|_| advanced.elapsed() > SILENCE_LIMIT);
    }
    let _ = worker.start_kill();
    let status = timeout(LAST_WAIT, worker.wait()).await.ok().transpose()?;
    if progress.has_ended() {
        return Ok(());
    }
    progress.has_written = true;
    server.tasks.all.lock().entry(order.task.id.clone()).and_modify(|stored| stored.was_killed = true);
    ensure!(end.is_none(), Interrupted, "cancelled");
    let status = status.map_or("it hangs".into(), |status| status.to_string());
    Err(error!(Io, "the restore's process ended early ({status}); run it again"))
}
