//! The packaged unit of `cairn serve`.

use anyhow::Result;
use cairn_guest::Host;
use cairn_lab::harness::wait_for;
use serde_json::{Value, json};

/// The guest has no curl.
const CLIENT: &str = r#"use IO::Socket::UNIX;
my ($socket, $request, $body) = (IO::Socket::UNIX->new("/run/cairn-serve/socket") // die($!), @ARGV);
print $socket "$request HTTP/1.0\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: ", length($body), "\r\n\r\n$body";
local $/;
print((split /\r\n\r\n/, <$socket>, 2)[1]);
"#;

fn ask(host: &Host, user: &str, request: &str, body: Value) -> Result<Value> {
    let body = if body.is_null() { String::new() } else { body.to_string() };
    Ok(serde_json::from_str(
        &host.sh(&format!("runuser -u {user} -- perl /etc/client '{request}' '{body}'"))?,
    )?)
}

fn ended(host: &Host, task: &Value) -> Result<Value> {
    let request = format!("GET /v1/tasks/{}", task["id"].as_str().unwrap_or_else(|| panic!("{task}")));
    let is_over =
        |task: &Value| !matches!(task["state"].as_str(), Some("queued" | "preparing" | "restoring"));
    wait_for("the task", || Ok(Some(ask(host, "ann", &request, Value::Null)?).filter(is_over)))
}

fn await_done(host: &Host, task: &Value) -> Result<()> {
    let task = ended(host, task)?;
    assert_eq!(task["state"], "done", "{task}");
    Ok(())
}

#[test]
fn under_systemd_a_customer_restores_and_undoes_that_after_a_crash_of_the_server() -> Result<()> {
    let Some(host) = Host::boot(env!("CARGO_BIN_EXE_cairn"), 1)? else { return Ok(()) };
    let unit = include_str!("../../../../packaging/systemd/cairn-serve.service");
    host.write("/etc/systemd/system/cairn-serve.service", unit)?;
    host.write("/etc/cairn/serve.conf", "CAIRN_SERVE_LISTEN=127.0.0.1:7480\n")?;
    host.write("/etc/client", CLIENT)?;
    host.sh("mkfs.xfs -q /dev/vdb; mount -o uquota /dev/vdb /home
        chmod 644 /etc/client; useradd --create-home ann
        install -o ann -g www-data -m 640 /etc/passwd /home/ann/page
        cairn backup /home; rm /home/ann/page; systemctl enable --now cairn-serve")?;
    let is_up = "perl /etc/client 'GET /v1/accounts' '' && : </dev/tcp/127.0.0.1/7480";
    host.wait_until(is_up)?;
    let id: u32 = host.sh("id -u ann")?.parse()?;
    let owner = json!({ "uid": id, "gid": id, "folder": "/home/ann", "since": "2020-01-01T00:00:00Z" });
    ask(&host, "root", "PUT /v1/accounts/ann", owner)?;
    let order = json!({ "request_id": "1", "snapshot": "latest", "mode": "merge", "paths": ["/home/ann"] });
    let task = ask(&host, "ann", "POST /v1/restores", order)?;
    await_done(&host, &task)?;
    assert_eq!(
        host.sh("cmp /etc/passwd /home/ann/page; stat -c '%U:%G %a' /home/ann/page")?,
        "ann:www-data 640"
    );

    host.sh("systemctl kill --signal KILL cairn-serve")?;
    host.wait_until(&format!("[ $(systemctl show --value -p NRestarts cairn-serve) = 1 ] && {is_up}"))?;
    let undo = format!("POST /v1/tasks/{}/undo", task["id"].as_str().unwrap());
    await_done(&host, &ask(&host, "ann", &undo, json!({ "request_id": "2" }))?)?;
    host.sh("[ ! -e /home/ann/page ]")?;
    a_restore_stops_at_the_customers_quota(&host)?;
    let stop = "systemctl stop cairn-serve; systemctl show --value -p Result cairn-serve";
    assert_eq!(host.sh(stop)?, "success");
    Ok(())
}

fn a_restore_stops_at_the_customers_quota(host: &Host) -> Result<()> {
    host.sh(
        "cd /home/ann; head -c 2M /dev/urandom >video; chown ann: video; cairn backup /home; echo cut >video
        xfs_quota -x -c 'limit bhard=1m ann' /home",
    )?;
    let order = json!({ "request_id": "3", "snapshot": "latest", "mode": "merge", "paths": ["/home/ann"] });
    let task = ended(host, &ask(host, "ann", "POST /v1/restores", order)?)?;
    assert!(task["state"] != "done" && task.to_string().contains("quota"), "{task}");
    assert_eq!(host.sh("find /home -name '.cairn-draft-*'; cat /home/ann/video")?, "cut");
    Ok(())
}
