//! Puts each read and each refusal in the log, and in the cluster's audit record under the host that it concerns.

use cairn_api::snapshot_choice::Which;
use cairn_core::{ErrorCode, Result};
use cairn_format::snapshot::seal_note;
use cairn_ledger::{Command, Snapshot};
use cairn_snapshot::read::Choice;

use super::Scope;

pub fn is_refusal<T>(outcome: &Result<T>) -> bool {
    outcome.as_ref().is_err_and(|error| error.code == ErrorCode::Denied)
}

impl Scope {
    /// Names the person and the path. What can't be recorded isn't done, and nor is what the caller may no longer do.
    pub async fn record(&self, action: &str, snapshot: Option<&Snapshot>, path: &str) -> Result<()> {
        self.check_still_holds()?;
        self.note(action, snapshot, path).await
    }

    async fn note(&self, action: &str, snapshot: Option<&Snapshot>, path: &str) -> Result<()> {
        let (credential, ledger, person) =
            (self.call.credential()?, self.call.ledger()?, &self.caller.grant.person);
        let id = snapshot.map(|snapshot| snapshot.id);
        tracing::info!(person, path, snapshot = id.map(tracing::field::display), "{action}");
        let keys = (snapshot.and_then(|snapshot| credential.keys_for(&snapshot.record).ok()))
            .or_else(|| credential.keys_for_refusals(credential.group()?))
            .unwrap_or_else(|| *credential.keyring_if_any(None));
        // Without a key to seal it with, the path stays out, as the nodes mustn't learn it.
        let path = if keys.is_for_excerpts() {
            Default::default()
        } else {
            seal_note(&keys.for_paths(), ledger.env().random(), &shortened(path))
        };
        ledger
            .submit(Command::NoteAccess { person: person.clone(), action: action.into(), snapshot: id, path })
            .await?;
        Ok(())
    }

    pub(super) async fn record_refusal(&self, action: &str, snapshot: Option<&Snapshot>, what: &str) {
        // The log has it even if the cluster refuses this too.
        let _ = self.note(&format!("refused {action}"), snapshot, what).await;
    }

    /// The snapshot that a refused request named, or for `latest` any of its host's.
    pub(super) async fn snapshot_meant(&self, which: &Which) -> Option<Snapshot> {
        let choice =
            which.choice().ok().filter(|choice| *choice != Choice::Latest || which.host.is_some())?;
        let host = which.host.clone().filter(|_| choice == Choice::Latest);
        self.any_snapshot(host, choice).await.ok()?
    }

    /// It gives the audit record its host. One that the credential opens comes first, as it gives the key for the words too.
    /// A server that has one host's credential needs none.
    pub(super) async fn any_snapshot(
        &self,
        host: Option<String>,
        choice: Choice,
    ) -> Result<Option<Snapshot>> {
        let credential = self.call.credential()?;
        if !credential.may(cairn_env::Access::Monitors) {
            return Ok(None);
        }
        let listed = self.call.ledger()?.snapshots(host, choice.ids()).await?;
        Ok(listed.into_iter().map(|(it, _)| it).max_by_key(|it| credential.keys_for(&it.record).is_ok()))
    }
}

/// A note has room for 484 bytes, and a file's name comes last.
fn shortened(path: &str) -> String {
    if path.len() <= 484 {
        return path.into();
    }
    format!(
        "{}…{}",
        &path[..path.floor_char_boundary(240)],
        &path[path.ceil_char_boundary(path.len() - 240)..]
    )
}
