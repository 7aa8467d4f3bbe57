//! Customers restore their own databases through `cairn serve`, and reach no other.

use serde_json::json;

use super::{either::for_each_server, mariadb::MARIADB, postgres::POSTGRES, *};

struct Api<'m> {
    machine: &'m Machine,
    engine: &'m Engine,
    _server: Process,
}

impl<'m> Api<'m> {
    /// The accounts `acme` and `bolt` each get a home, a user in the server, and a database of their name with a table `t`.
    fn start(engine: &'m Engine, machine: &'m Machine) -> Result<Self> {
        let _server = machine.spawn("cairn serve --socket /run/api --state-dir /run/serve")?;
        let api = Self { machine, engine, _server };
        wait_for("the API", || Ok(api.ask("", "GET", "/v1/whoami", None).ok()))?;
        for (uid, name) in (60_001..).zip(["acme", "bolt"]) {
            machine.sh(&format!("install -d -o {uid} -g {uid} /var/lib/home/{name}/part; echo 12345 >/var/lib/home/{name}/file"))?;
            let owner = json!({"uid": uid, "gid": uid, "folder": format!("/var/lib/home/{name}"), "since": "2020-01-01T00:00:00Z"});
            assert_eq!(api.ask("", "PUT", &format!("/v1/accounts/{name}"), Some(owner))?.0, 200);
            let making = match engine.kind {
                "mariadb" => "create database #; create user #@localhost; grant all on #.* to #@localhost",
                _ => "create role # login password 'x'; create database # owner #",
            };
            engine.sql(machine, "", &making.replace('#', name))?;
            api.as_customer(name, "create table t (a int primary key); insert into t values (1)")?;
        }
        Ok(api)
    }

    fn as_customer(&self, name: &str, sql: &str) -> Result<String> {
        match self.engine.kind {
            "mariadb" => self.machine.ask(&format!("{} -u {name} {name}", self.engine.client), sql),
            _ => self.engine.sql(self.machine, name, &format!("set role {name}; {sql}")),
        }
    }

    fn curl(&self, words: &str, path: &str) -> Result<(u16, String)> {
        let said = self.machine.sh(&format!(
            "curl -sS --unix-socket /run/api -w '%{{http_code}}' {words} 'http://localhost{path}'"
        ))?;
        let (body, status) = said.split_at(said.len() - 3);
        Ok((status.parse()?, body.into()))
    }

    /// Without a token it asks as root.
    fn ask(&self, token: &str, method: &str, path: &str, body: Option<Value>) -> Result<(u16, Value)> {
        let token = if token.is_empty() { String::new() } else { format!("--oauth2-bearer {token}") };
        let body = body.map(|body| format!("--json '{body}'")).unwrap_or_default();
        let (status, body) = self.curl(&format!("-X {method} {token} {body}"), path)?;
        Ok((status, serde_json::from_str(&body).unwrap_or_default()))
    }

    fn token(&self, mut request: Value) -> Result<String> {
        (request["person"], request["request_id"]) =
            ("someone".into(), request.to_string().replace('"', "").into());
        Ok(self.ask("", "POST", "/v1/tokens", Some(request))?.1["token"].as_str().unwrap().into())
    }

    fn path_of(&self, account: &str, database: &str) -> String {
        format!("/v1/accounts/{account}/databases/{}/{database}", self.engine.kind)
    }

    fn owner(&self, user: &str, since: &str) -> Option<Value> {
        Some(
            json!({"user": if self.engine.kind == "mariadb" { format!("{user}@localhost") } else { user.into() }, "since": since}),
        )
    }

    fn register(&self, account: &str, database: &str, since: &str) -> Result<u16> {
        Ok(self.ask("", "PUT", &self.path_of(account, database), self.owner(account, since))?.0)
    }

    fn request(&self, database: &str, key: &str, value: &str) -> Option<Value> {
        let id = jiff::Timestamp::now().to_string();
        Some(json!({"request_id": id, "kind": self.engine.kind, "database": database, key: value}))
    }

    fn ended(&self, token: &str, (status, task): (u16, Value)) -> Result<Value> {
        ensure!(status == 202, "{status}: {task}");
        let path = format!("/v1/database-restores/{}", task["id"].as_str().unwrap());
        wait_for("the task", || {
            Ok(Some(self.ask(token, "GET", &path, None)?.1).filter(|task| task["state"] != "running"))
        })
    }

    fn restore(&self, token: &str, database: &str, key: &str, value: &str) -> Result<Value> {
        self.ended(
            token,
            self.ask(token, "POST", "/v1/database-restores", self.request(database, key, value))?,
        )
    }
}

const LONG_AGO: &str = "2020-01-01T00:00:00Z";

for_each_server!(a_customer_restores_and_undoes_only_their_own_database);
fn a_customer_restores_and_undoes_only_their_own_database(
    engine: &Engine,
    machine: &Machine,
    _: Process,
) -> Result<()> {
    let api = Api::start(engine, machine)?;
    let [acme, bolt] = [api.token(json!({"account": "acme"}))?, api.token(json!({"account": "bolt"}))?];
    assert_eq!([api.register("acme", "acme", LONG_AGO)?, api.register("bolt", "bolt", LONG_AGO)?], [204; 2]);
    let (system, root) = if engine.kind == "mariadb" { ("mysql", "root") } else { ("postgres", "postgres") };
    assert_eq!([api.register("bolt", "acme", LONG_AGO)?, api.register("bolt", system, LONG_AGO)?], [400; 2]);
    assert_eq!(api.ask("", "PUT", &api.path_of("bolt", "more"), api.owner(root, LONG_AGO))?.0, 400);
    // The check shows whose rights the rows are loaded with.
    let objects = match engine.kind {
        "mariadb" => {
            engine.sql(machine, "", "set global log_bin_trust_function_creators = 1")?;
            "create trigger same before insert on t for each row set new.a = new.a; create view v as select a from t"
        }
        _ => {
            engine.sql(machine, "acme", "create extension pg_buffercache")?;
            "create function is_plain() returns bool language sql as 'select not rolsuper or current_setting(''application_name'') = ''psql''
                from pg_catalog.pg_roles where rolname = session_user';
             alter table t add check (public.is_plain()); create view v as select a from t"
        }
    };
    api.as_customer("acme", objects)?;
    machine.save_log()?;
    api.as_customer("acme", "insert into t values (2)")?;
    let time = between_seconds()?;
    api.as_customer("acme", "insert into t values (3)")?;
    machine.save_log()?;
    machine.sh("cairn backup /var/lib/home")?;

    let listed = api.ask(&acme, "GET", "/v1/databases", None)?.1;
    assert!(listed.as_array().unwrap().len() == 1 && listed[0]["windows"][0][1].is_string(), "{listed}");
    let task = api.restore(&acme, "acme", "to", &time)?;
    assert_eq!((&task["state"], &task["can_undo"]), (&"done".into(), &true.into()), "{task}");
    assert_eq!(api.as_customer("acme", "select sum(a) from v")?, "3");
    let usage = api.ask(&acme, "GET", "/v1/accounts/acme/usage", None)?.1;
    assert_eq!([&usage["files"], &usage["bytes"], &usage["databases"]], [1, 6, 1], "{usage}");

    let (id, point) = (task["id"].as_str().unwrap(), listed[0]["points"][0]["id"].as_str().unwrap());
    let (shown, undo, again) = (
        format!("/v1/database-restores/{id}"),
        format!("/v1/database-restores/{id}/undo"),
        Some(json!({"request_id": "u"})),
    );
    let part = api.token(json!({"account": "acme", "folder": "/var/lib/home/acme/part"}))?;
    let reader = api.token(json!({"account": "acme", "read_only": true}))?;
    for (token, method, path, body, status) in [
        (&bolt, "GET", "/v1/databases?account=acme", None, 403),
        (&bolt, "GET", "/v1/database-restores?account=acme", None, 403),
        (&bolt, "GET", "/v1/accounts/acme/usage", None, 403),
        (&bolt, "GET", &shown, None, 404),
        (&bolt, "POST", &undo, again.clone(), 404),
        (&bolt, "POST", "/v1/database-restores", api.request("acme", "snapshot", point), 403),
        (&bolt, "PUT", &api.path_of("bolt", "more"), api.owner("bolt", LONG_AGO), 403),
        (&bolt, "DELETE", &api.path_of("acme", "acme"), None, 403),
        (&part, "POST", "/v1/database-restores", api.request("acme", "snapshot", point), 403),
        (&part, "GET", &shown, None, 404),
        (&reader, "POST", "/v1/database-restores", api.request("acme", "snapshot", point), 403),
        (&reader, "POST", &undo, again.clone(), 403),
    ] {
        assert_eq!(api.ask(token, method, path, body)?.0, status, "{method} {path}");
    }
    assert_eq!(api.ask(&bolt, "GET", "/v1/database-restores", None)?.1, json!([]));
    let undone = api.ended(&acme, api.ask(&acme, "POST", &undo, again.clone())?)?;
    assert_eq!(
        (&undone["state"], &api.ask(&acme, "POST", &undo, again)?.1["id"]),
        (&"done".into(), &undone["id"]),
        "{undone}"
    );
    assert_eq!(api.as_customer("acme", "select sum(a) from v")?, "6");

    // The pages do the same.
    let cookie = format!("--cookie cairn_token={acme}");
    assert!(api.curl(&cookie, "/points")?.1.contains("Restore a database"));
    let page = api.curl(&cookie, "/databases")?.1;
    let proof = page.split("name=\"proof\" value=\"").nth(1).unwrap().split('"').next().unwrap();
    let form = |database| {
        format!(
            "{cookie} -L -d 'proof={proof}&request_id=p&kind={}&database={database}&snapshot={point}'",
            engine.kind
        )
    };
    assert!(
        page.contains(point)
            && !page.contains("bolt")
            && api.curl(&form("bolt"), "/databases/restore")?.0 == 403
    );
    wait_for("the page's task", || {
        Ok(api.curl(&form("acme"), "/databases/restore")?.1.contains(">Undo<").then_some(()))
    })?;
    assert_eq!(api.as_customer("acme", "select sum(a) from v")?, "1");

    // What belongs to the server's root isn't made for a customer.
    engine.sql(machine, "acme", "create view roots as select 1 a")?;
    machine.back_up()?;
    api.as_customer("acme", "insert into t values (9)")?;
    let newest = api.ask(&acme, "GET", "/v1/databases", None)?.1;
    assert_eq!(
        api.restore(&acme, "acme", "snapshot", newest[0]["points"][0]["id"].as_str().unwrap())?["state"],
        "failed"
    );
    assert_eq!(api.as_customer("acme", "select sum(a) from v")?, "10");
    let users =
        if engine.kind == "mariadb" { "select user from mysql.user" } else { "select rolname from pg_roles" };
    assert!(!engine.sql(machine, "", users)?.contains("cairn"));
    Ok(())
}

for_each_server!(an_unregistered_database_may_go_and_its_names_next_owner_opens_nothing_earlier);
fn an_unregistered_database_may_go_and_its_names_next_owner_opens_nothing_earlier(
    engine: &Engine,
    machine: &Machine,
    _: Process,
) -> Result<()> {
    let api = Api::start(engine, machine)?;
    assert_eq!(api.register("acme", "acme", LONG_AGO)?, 204);
    machine.save_log()?;
    let (earlier, listed) = (between_seconds()?, api.ask("", "GET", "/v1/databases?account=acme", None)?.1);
    assert_eq!(api.ask("", "DELETE", &api.path_of("acme", "acme"), None)?.0, 204);
    engine.sql(machine, "", "drop database acme")?;
    machine.0.sh("sed -i 1,3d jobs.toml; cp jobs.toml without-log")?;
    machine.write_jobs(engine, "")?;
    machine.save_log()?;
    for _ in 0..2 {
        assert_eq!(String::from_utf8(machine.job("bases").output()?.stderr)?, "");
    }

    let bolt = api.token(json!({"account": "bolt"}))?;
    assert_eq!(api.register("bolt", "acme", &between_seconds()?)?, 204);
    engine.sql(machine, "", "create database acme")?;
    machine.back_up().and_then(|()| machine.save_log())?;
    assert_eq!(api.ask(&bolt, "GET", "/v1/databases", None)?.1[0]["points"].as_array().unwrap().len(), 1);
    for (key, value) in [("to", &*earlier), ("snapshot", listed[0]["points"][0]["id"].as_str().unwrap())] {
        let task = api.restore(&bolt, "acme", key, value)?;
        assert_eq!(
            (&task["state"], &task["error"]["code"]),
            (&"failed".into(), &"no_such_snapshot".into()),
            "{task}"
        );
    }

    // No window keeps the last copy now.
    machine.0.sh("cp without-log jobs.toml")?;
    machine.back_up()?;
    machine.0._cluster.admin().json(&["forget", "--keep-last=1"])?;
    machine.restore(&format!("acme --as last --snapshot {}", listed[0]["points"][0]["id"]))?;
    assert_eq!(engine.rows(machine, "last")?, "1");
    Ok(())
}

#[test]
fn a_customer_restores_a_database_with_a_limit_on_sessions_and_forced_policies() -> Result<()> {
    let Some((machine, _server)) = POSTGRES.machine(false)? else { return Ok(()) };
    let api = Api::start(&POSTGRES, &machine)?;
    assert_eq!(api.register("acme", "acme", LONG_AGO)?, 204);
    api.as_customer(
        "acme",
        "insert into t values (2); alter table t enable row level security, force row level security;
        create policy odd on t using (a = 1); create materialized view m as table t; alter database acme connection limit 1",
    )?;
    machine.back_up()?;
    let state =
        "select (select sum(a) from t), (table m), datconnlimit from pg_database where datname = 'acme'";
    let token = api.token(json!({"account": "acme"}))?;
    let listed = api.ask(&token, "GET", "/v1/databases", None)?.1;
    let task = api.restore(&token, "acme", "snapshot", listed[0]["points"][0]["id"].as_str().unwrap())?;
    assert_eq!(task["state"], "done", "{task}");
    assert_eq!(POSTGRES.sql(&machine, "acme", state)?, "3 1 1");
    machine.restore("acme")?;
    assert_eq!(POSTGRES.sql(&machine, "acme", state)?, "3 1 1");
    Ok(())
}
