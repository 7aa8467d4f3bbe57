//! Two customers of one host restore through `cairn serve`, as `docs/panels.md` says, and each tries the other's files.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use rustix::process::{getegid, geteuid};
use serde_json::{Value, json};

use super::Team;
use crate::{
    check::Claim,
    command::{self, POLL, Running},
    load::{Actor, files, wait_until},
};

/// As root, the customers get ids from this one on.
const FIRST_USER: u32 = 61_001;

struct Customer {
    www: PathBuf,
    /// As `chown` takes it.
    owner: String,
    client: Client,
}

#[derive(Clone)]
struct Client {
    socket: PathBuf,
    /// Without one, the caller is the panel.
    token: Option<String>,
}

pub fn run(team: &Team) -> Result<()> {
    let (actor, folder) = (team.enrol("solo-customers")?, tempfile::tempdir()?);
    fs::set_permissions(&folder, Permissions::from_mode(0o755))?;
    let (homes, socket) = (folder.path().join("home"), folder.path().join("socket"));
    let mut command = team.places.command(&actor.credential, &actor.work.join("server-cache"));
    command.args(["serve", "--socket"]).arg(&socket).arg("--state-dir").arg(folder.path().join("state"));
    let mut server = Running::start(&mut command)?;
    while !socket.exists() {
        ensure!(!server.process.wait_for(POLL)?, "serve: {}", server.log()?);
    }
    let panel = Client { socket, token: None };
    let mut customers = [Customer::register(&panel, &homes, 0)?, Customer::register(&panel, &homes, 1)?];
    for _ in team.rounds() {
        customers.reverse();
        customers.iter().try_for_each(Customer::work)?;
        let snapshot = actor.save_and_restore(&homes, &["--job=homes"])?;
        let saved = actor.keys.manifest(&customers[0].www)?.digest;
        customers.iter().try_for_each(Customer::work)?;
        restore_and_undo(&actor, &snapshot.id, saved, &customers)?;
        team.forget(&actor, &snapshot)?;
    }
    Ok(())
}

/// `saved` is the digest of what the first customer had in `snapshot`.
fn restore_and_undo(
    actor: &Actor,
    snapshot: &str,
    saved: String,
    [customer, neighbour]: &[Customer; 2],
) -> Result<()> {
    let digest = |customer: &Customer| actor.keys.manifest(&customer.www).map(|manifest| manifest.digest);
    let (edited, neighbours) = (files::contents(&customer.www)?, digest(neighbour)?);
    let request = || Some(with_id(json!({"snapshot": snapshot, "paths": [customer.www], "mode": "replace"})));
    let (task, end) = customer.client.run_task("restores", request())?;
    let (expected, got) = ((Ok(()), saved, neighbours), (end, digest(customer)?, digest(neighbour)?));
    actor.probe(Claim::CustomerRestores, "how a restore ended, and both customers' files", expected, got)?;

    let (path, undo) = (customer.www.display(), format!("tasks/{task}/undo"));
    for (target, body) in [
        (format!("snapshots/{snapshot}/files?path={path}"), None),
        (format!("snapshots/{snapshot}/download?path={path}"), None),
        ("restores".into(), request()),
        (format!("tasks/{task}"), None),
        (undo.clone(), Some(with_id(json!({})))),
    ] {
        let (status, _) = neighbour.client.call(&target, body)?;
        actor.probe(
            Claim::CustomersAreConfined,
            &format!("{target} gave {status}"),
            true,
            matches!(status, 403 | 404),
        )?;
    }
    let (_, end) = customer.client.run_task(&undo, Some(with_id(json!({}))))?;
    let got = (end, files::contents(&customer.www)? == edited);
    actor.probe(
        Claim::CustomerRestores,
        "how an undo ended, and whether the files are back",
        (Ok(()), true),
        got,
    )
}

fn with_id(mut request: Value) -> Value {
    request["request_id"] = fastrand::u64(..).to_string().into();
    request
}

impl Customer {
    fn register(panel: &Client, homes: &Path, number: u32) -> Result<Self> {
        let (uid, gid) = match geteuid().is_root() {
            true => (FIRST_USER + number, FIRST_USER + number),
            false => (geteuid().as_raw(), getegid().as_raw()),
        };
        let name = format!("customer{number}");
        let home = homes.join(&name);
        let mut customer =
            Self { www: home.join("www"), owner: format!("{uid}:{gid}"), client: panel.clone() };
        customer.work()?;
        let account = json!({"uid": uid, "gid": gid, "folder": home, "since": "2020-01-01T00:00:00Z"});
        panel.succeed(&format!("accounts/{name}"), Some(account))?;
        let request = with_id(json!({"person": name, "account": name, "valid_for": "12h"}));
        let reply = panel.succeed("tokens", Some(request))?;
        customer.client.token = Some(reply["token"].as_str().context("the reply has no token")?.into());
        Ok(customer)
    }

    fn work(&self) -> Result<()> {
        files::change(&self.www, 30, 15)?;
        command::run(Command::new("chown").args(["-R", &self.owner]).args(self.www.parent()))
    }
}

impl Client {
    /// Returns the status and the body.
    fn call(&self, target: &str, body: Option<Value>) -> Result<(u16, String)> {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--noproxy", "*", "--max-time", "400", "--write-out", "\n%{http_code}"]);
        curl.arg("--unix-socket").arg(&self.socket).arg(format!("http://localhost/v1/{target}"));
        curl.args(self.token.iter().flat_map(|token| ["--oauth2-bearer", token]));
        curl.args(body.into_iter().flat_map(|body| ["--json".into(), body.to_string()]));
        let output = curl
            .args(target.starts_with("accounts/").then_some("-XPUT"))
            .output()
            .context("can't run curl")?;
        let output = String::from_utf8_lossy(&output.stdout);
        let (body, status) = output.rsplit_once('\n').context("curl gave no status")?;
        Ok((status.parse()?, body.into()))
    }

    fn succeed(&self, target: &str, body: Option<Value>) -> Result<Value> {
        let (status, reply) = self.call(target, body)?;
        ensure!((200..300).contains(&status), "{target} gave {status}: {reply}");
        Ok(serde_json::from_str(&reply)?)
    }

    /// Returns the task's id, and the task itself if it didn't end as `done`.
    fn run_task(&self, target: &str, body: Option<Value>) -> Result<(String, Result<(), Value>)> {
        let mut task = self.succeed(target, body)?;
        let id = task["id"].as_str().context("the task has no id")?.to_owned();
        wait_until(|| {
            task = self.succeed(&format!("tasks/{id}"), None)?;
            Ok(!matches!(task["state"].as_str(), Some("queued" | "preparing" | "restoring")))
        })?;
        Ok((id, if task["state"] == "done" { Ok(()) } else { Err(task) }))
    }
}
