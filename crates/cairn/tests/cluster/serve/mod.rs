//! `cairn serve` on a host with two customers, Ann and Bob. Most of these tests need root, to be those users.

mod access;
mod browser;
mod console;
mod damaged;
mod databases_undone;
mod erased;
mod guide;
mod pages;
mod protocol;
mod restoring;
mod sparing;
mod truth;
mod undoing;
mod withdrawn;

use std::{
    fs::{self, Permissions},
    io::{BufRead, BufReader},
    os::unix::{fs::PermissionsExt, process::CommandExt},
    path::PathBuf,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use cairn_lab::harness::{Client, ClusterSpec, LocalCluster, Process, wait_for};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::text;

const ANN: u32 = 61_001;
const BOB: u32 = 61_002;
/// A restore has changed the files, and has yet to say so.
const MIDWAY: &str = "serve.restored";
/// The undo point is synced, and nothing has been changed.
const SAVED: &str = "serve.saved";
const LONG_AGO: &str = "2020-01-01T00:00:00Z";

/// Ends with the test.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

struct Server {
    process: Running,
    url: String,
    folder: PathBuf,
    client: Client,
}

#[derive(Clone, Copy)]
enum As<'a> {
    /// On the local socket.
    User(u32),
    Token(&'a str),
    Stranger,
}

const ROOT: As = As::User(0);

struct Answer {
    status: u16,
    /// In lower case.
    head: String,
    body: Vec<u8>,
}

impl Answer {
    fn of(curl: &mut Command, method: &str, body: &Value) -> Result<Self> {
        curl.args([
            "--silent",
            "--show-error",
            "--include",
            "--globoff",
            "--noproxy",
            "*",
            "-H",
            "Expect:",
            "-X",
            method,
        ]);
        if !body.is_null() {
            curl.args(["-H", "Content-Type: application/json", "--data-binary", &body.to_string()]);
        }
        let output = curl.current_dir("/").output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let end = output.stdout.windows(4).position(|four| four == b"\r\n\r\n").context("no head")?;
        let head = String::from_utf8_lossy(&output.stdout[..end]).to_lowercase();
        Ok(Self { status: head[9..12].parse()?, head, body: output.stdout[end + 4..].into() })
    }

    fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into()
    }

    fn json(&self) -> Result<Value> {
        ensure!(self.status < 300, "{}: {}", self.status, self.text());
        Ok(serde_json::from_slice(&self.body)?)
    }

    /// The status and the error's code, such as `403 denied`.
    fn refusal(&self) -> String {
        let body: Value = serde_json::from_slice(&self.body).unwrap_or_default();
        format!("{} {}", self.status, word(&body["error"]["code"]))
    }
}

fn word(value: &Value) -> String {
    value.as_str().unwrap_or_default().into()
}

fn each(list: &Value, field: &str) -> Vec<String> {
    list.as_array().expect("a list").iter().map(|item| word(&item[field])).collect()
}

impl Server {
    fn start(client: &Client, folder: PathBuf, options: &[&str]) -> Result<Self> {
        let mut command =
            client.command(&["serve", "--json", "--listen", "127.0.0.1:0", "--log-level", "warn"]);
        command
            .arg("--state-dir")
            .arg(folder.join("state"))
            .arg("--socket")
            .arg(folder.join("socket"))
            .args(options);
        let mut process = Running(command.stdout(Stdio::piped()).stderr(Stdio::inherit()).spawn()?);
        let mut line = Vec::new();
        BufReader::new(process.0.stdout.take().context("no pipe")?).read_until(b'}', &mut line)?;
        let url = word(&serde_json::from_slice::<Value>(&line).context("the server didn't start")?["url"]);
        Ok(Self { process, url, folder, client: client.clone() })
    }

    fn send(&self, who: As, method: &str, route: &str, body: Value) -> Result<Answer> {
        let mut curl = Command::new("curl");
        match who {
            As::User(id) => curl.uid(id).gid(id).arg("--unix-socket").arg(self.folder.join("socket")),
            As::Token(token) => curl.args(["--oauth2-bearer", token]),
            As::Stranger => &mut curl,
        };
        Answer::of(curl.arg(format!("{}{route}", self.url)), method, &body)
    }

    fn get(&self, who: As, route: &str) -> Result<Answer> {
        self.send(who, "GET", route, Value::Null)
    }

    /// As a customer's browser gets it.
    fn page(&self, account: &str, route: &str) -> Result<String> {
        self.page_for(&self.token(json!({ "person": account, "account": account }))?, route)
    }

    fn page_for(&self, token: &str, route: &str) -> Result<String> {
        let cookie = format!("cairn_token={token}");
        let mut curl = Command::new("curl");
        curl.args(["--cookie", &cookie, &format!("{}{route}", self.url)]);
        Ok(Answer::of(&mut curl, "GET", &Value::Null)?.text())
    }

    fn staff_token(&self, options: &[&str]) -> Result<String> {
        let state = self.folder.join("state");
        Ok(word(
            &self.client.json(&[&["serve", "token", "--state-dir", text(&state)], options].concat())?["token"],
        ))
    }

    fn token(&self, mut request: Value) -> Result<String> {
        if request["request_id"].is_null() {
            request["request_id"] = jiff::Timestamp::now().to_string().into();
        }
        Ok(word(&self.send(ROOT, "POST", "/v1/tokens", request)?.json()?["token"]))
    }

    fn ended(&self, task: &Value) -> Result<Value> {
        wait_for("the task's end", || {
            let task = self
                .get(ROOT, &format!("/v1/tasks/{}?account={}", word(&task["id"]), word(&task["account"])))?
                .json()?;
            Ok(Some(task)
                .filter(|task| !["queued", "preparing", "restoring"].contains(&&*word(&task["state"]))))
        })
    }
}

struct Site {
    server: Server,
    cluster: LocalCluster,
    web: Client,
    folder: TempDir,
}

impl Site {
    fn start(options: &[&str]) -> Result<Option<Self>> {
        Self::start_on(ClusterSpec::nodes(1), options)
    }

    fn start_on(spec: ClusterSpec, options: &[&str]) -> Result<Option<Self>> {
        if !rustix::process::geteuid().is_root() {
            eprintln!("skipped: only root can act as other users");
            return Ok(None);
        }
        let (cluster, folder) = (crate::start(spec)?, tempfile::tempdir_in("/var/tmp")?);
        fs::set_permissions(&folder, Permissions::from_mode(0o755))?;
        // A restore reaches its step as the customer.
        fs::set_permissions(cluster.path(""), Permissions::from_mode(0o711))?;
        fs::set_permissions(cluster.path("hooks"), Permissions::from_mode(0o777))?;
        let web = cluster.host("web1")?;
        let site = Self { server: Server::start(&web, folder.path().into(), options)?, cluster, web, folder };
        site.shell(0, &format!("mkdir -p home/ann home/bob; chmod 750 home/*; chown {ANN}:{ANN} home/ann; chown {BOB}:{BOB} home/bob"))?;
        site.shell(ANN, "cd home/ann; mkdir -p www/photos mail; echo welcome >www/index.html; echo cat >www/photos/cat.jpg; echo hi >mail/1")?;
        site.shell(BOB, "cd home/bob; echo secret >orders.csv; chmod 600 orders.csv")?;
        site.register("ann", ANN, LONG_AGO)?.json()?;
        site.register("bob", BOB, LONG_AGO)?.json()?;
        Ok(Some(site))
    }

    fn shell(&self, user: u32, script: &str) -> Result<String> {
        let mut bash = Command::new("bash");
        bash.args(["-ec", &format!("umask 022; {script}")]).current_dir(&self.folder).uid(user).gid(user);
        Ok(Process::run(&mut bash)?.ok()?.stdout)
    }

    /// `path` begins with a customer's name.
    fn home(&self, path: &str) -> String {
        format!("{}/home/{path}", text(self.folder.path()))
    }

    fn register(&self, name: &str, id: u32, since: &str) -> Result<Answer> {
        let owner = json!({ "uid": id, "gid": id, "folder": self.home(name), "since": since });
        self.server.send(ROOT, "PUT", &format!("/v1/accounts/{name}"), owner)
    }

    fn hold_next_restore(&self) -> Result<()> {
        self.hold_at(MIDWAY)
    }

    fn hold_at(&self, step: &str) -> Result<()> {
        self.cluster.hooks().arm(step)?;
        Ok(std::os::unix::fs::chown(self.cluster.path("hooks").join(step), Some(ANN), None)?)
    }

    fn back_up(&self) -> Result<String> {
        self.web.start_backup(&self.folder.path().join("home"), &["--job", "homes"])?.wait()?.snapshot()
    }

    /// `what` is `files` or `download`.
    fn read(&self, who: As, snapshot: &str, what: &str, path: &str) -> Result<Answer> {
        self.server.get(who, &format!("/v1/snapshots/{snapshot}/{what}?path={}", self.home(path)))
    }

    /// Ann's, from her newest snapshot.
    fn ask_restore(&self, request_id: &str, mode: &str, path: &str) -> Result<Answer> {
        let request = json!({ "request_id": request_id, "snapshot": "latest", "paths": [self.home(path)], "mode": mode });
        self.server.send(As::User(ANN), "POST", "/v1/restores", request)
    }

    fn restore(&self, request_id: &str, mode: &str, path: &str) -> Result<Value> {
        self.server.ended(&self.ask_restore(request_id, mode, path)?.json()?)
    }

    /// `request` needs only a mode.
    fn run(&self, who: As, path: &str, mut request: Value) -> Result<Value> {
        request["request_id"] = jiff::Timestamp::now().to_string().into();
        request["paths"] = json!([self.home(path)]);
        request["snapshot"] = request["snapshot"].as_str().unwrap_or("latest").into();
        self.server.ended(&self.server.send(who, "POST", "/v1/restores", request)?.json()?)
    }

    fn undo(&self, task: &Value) -> Result<Value> {
        let route = format!("/v1/tasks/{}/undo", word(&task["id"]));
        self.server.ended(
            &self
                .server
                .send(
                    As::User(ANN),
                    "POST",
                    &route,
                    json!({ "request_id": jiff::Timestamp::now().to_string() }),
                )?
                .json()?,
        )
    }

    /// All that a customer can tell of the files in a folder.
    fn state_of(&self, path: &str) -> Result<String> {
        let list = r"find . -mindepth 1 -printf '%p %y %m %U:%G %T@ %l\n' | sort; find . -type f -exec md5sum {} + | sort; getfattr -RPhd .";
        self.shell(0, &format!("cd home/{path}; ({list}) | cat -v"))
    }
}
