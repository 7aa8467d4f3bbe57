//! The crate `cairn-api` as a server uses it: many calls at once, over one connection.

use std::{fs, sync::Arc};

use anyhow::Result;
use cairn_api::{
    Call, Connection, Notice, Severity, Topic, code, holds, hosts, ls, policy,
    snapshot_choice::Which,
    snapshots,
    status::{self, Concern},
};
use cairn_core::ErrorCode;
use cairn_lab::harness::{Client, ClusterSpec};
use cairn_snapshot::read::SnapshotPath;
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::text;

fn connect(client: &Client) -> Arc<Connection> {
    Arc::new(Connection::new(Some(client.config.clone()), Some(client.scratch.join("library")), |_| {}))
}

/// With the notices that it has had so far.
fn call_on(connection: &Arc<Connection>) -> (Call, Arc<Mutex<Vec<Notice>>>) {
    let notices = Arc::<Mutex<Vec<_>>>::default();
    let heard = notices.clone();
    (Call::new(connection.clone(), move |notice| heard.lock().push(notice)), notices)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn calls_that_share_a_connection_get_their_own_replies_notices_and_errors() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, site) = (cluster.host("web")?, cluster.path("site"));
    fs::create_dir(&site)?;
    for name in ["old", "new"] {
        fs::write(site.join(name), name)?;
    }
    host.backup(&site)?;
    fs::remove_file(site.join("old"))?;
    host.backup(&site)?;
    let connection = connect(&host);
    let requests = ["old", "new", "absent"].into_iter().cycle().take(30).map(|name| {
        let ((call, notices), path) = (call_on(&connection), site.join(name));
        tokio::spawn(async move {
            let path = SnapshotPath::parse(text(&path).as_bytes())?;
            let which = Which { snapshot: "latest".into(), ..Which::default() };
            let request = ls::Request { which, path: Some(path.clone()), recursive: false };
            match ls::Listing::open(&call, &request).await {
                Err(error) => assert_eq!((name, error.code), ("absent", ErrorCode::NoSuchPath)),
                Ok(mut listing) => {
                    assert_eq!(listing.next().await?.map(|entry| entry.path), Some(path));
                    listing.close().await;
                }
            }
            let topics = Vec::from_iter(notices.lock().iter().map(|notice| notice.topic));
            assert_eq!(topics, Vec::from_iter((name == "old").then_some(Topic::OlderSnapshot)), "{name}");
            anyhow::Ok(())
        })
    });
    try_join_all(requests).await?.into_iter().collect::<Result<()>>()?;
    let listed = snapshots::list(&call_on(&connection).0, &Default::default()).await?;
    assert_eq!(serde_json::to_value(listed)?, host.json(&["snapshots"])?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_plan_says_what_needs_consent_and_changes_nothing() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, host) = (cluster.admin(), cluster.host("web")?);
    host.backup(&host.config)?;
    admin.wait_healthy()?;
    let ((call, notices), before) = (call_on(&connect(admin)), admin.json(&["audit"])?);

    let recoding = code::plan(&call, "1+0".parse()?).await?;
    assert!(recoding.sacrifice().is_some_and(|loss| loss.after.nodes == 0 && !loss.leaves_usual_margin()));
    assert!(!hosts::plan_add(&call, "new".into()).await?.hands_over_backups() && notices.lock().is_empty());
    assert!(hosts::plan_add(&call, "web".into()).await?.hands_over_backups());
    assert!(matches!(
        notices.lock()[..],
        [Notice { severity: Severity::Warning, topic: Topic::Handover, .. }]
    ));
    let removal = hosts::plan_removal(&call, "web".into()).await?;
    assert_eq!((removal.snapshots(), admin.json(&["audit"])?), (1, before));

    assert_eq!(removal.carry_out(&call).await?.forgotten, 1);
    assert!(snapshots::list(&call, &Default::default()).await?.is_empty());
    Ok(())
}

/// The command line's parser refuses these, and a server has no such parser.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_that_the_command_line_could_not_make_is_refused() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (call, _) = call_on(&connect(cluster.admin()));
    cluster.host("web")?;
    let job_of_nobody = policy::Whose { job: Some("site".into()), ..Default::default() };
    let no_room = hosts::Settings { quota: Some(Some(0)), may_import: None };
    let everything = cairn_api::undelete::Request { ids: Vec::new(), host: None };
    let refusals = [
        policy::clear(&call, &job_of_nobody).await.err(),
        hosts::set(&call, "web", no_room).await.err(),
        hosts::import(&call, ["../web".into()].into(), &cluster.path("out"), None).await.err(),
        holds::add(&call, holds::Add { name: "case".into(), ids: Vec::new(), host: None }).await.err(),
        cairn_api::undelete::undelete(&call, everything).await.err(),
    ];
    assert_eq!(refusals.map(|error| error.map(|error| error.code)), [Some(ErrorCode::Invalid); 5]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_call_that_made_a_fragile_change_is_told_of_it() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let connection = connect(cluster.admin());
    cluster.kill(2)?;
    let ((changing, _), (reading, _)) = (call_on(&connection), call_on(&connection));
    let rules = cairn_api::rules::RuleChanges { keep_last: Some(9), ..Default::default() };
    policy::set(&changing, &policy::Settings { rules, ..Default::default() }).await?;
    assert_eq!(policy::show(&reading).await?.rules.keep_last, 9);
    assert_eq!([&changing, &reading].map(Call::has_fragile_change), [true, false]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_status_has_an_alarm_once_half_of_the_nodes_are_down() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(4))?;
    let admin = cluster.admin().clone();
    let (call, nodes) = (call_on(&connect(&admin)).0, admin.wait_healthy()?["nodes"].clone());
    let has_alarm = async || {
        let findings = status::status(&call, Default::default()).await?.findings;
        anyhow::Ok(
            findings.iter().any(|it| it.concern == Concern::TooFewNodes && it.severity == Severity::Warning),
        )
    };
    // The ledger keeps its leader, as two of its three voters stay up.
    for (role, is_half) in [("follower", false), ("voter", true)] {
        let at = (0..4).find(|&at| nodes[at]["role"] == role).expect("four nodes have three voters");
        cluster.kill(at)?;
        admin.wait_for_status("the node is down", |status| status["nodes"][at]["state"] == "down")?;
        assert_eq!(has_alarm().await?, is_half);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_idle_connection_leaves_a_later_list_of_nodes_alone() -> Result<()> {
    let cluster = crate::start(ClusterSpec { code: Some("1+1".into()), ..ClusterSpec::nodes(3) })?;
    let admin = cluster.admin();
    let idle = Arc::new(Connection::new(Some(admin.config.clone()), Some(admin.cache.clone()), |_| {}));
    idle.ledger()?.map().await?;
    admin.run(&["node", "drain", cluster.node_name(2), "--yes"])?.ok()?;
    admin.wait_for_status("the node to leave", |status| status["nodes"][2].is_null())?;
    let list = admin.cache.join(format!("nodes-{}", idle.credential()?.fingerprint()));
    let current = fs::read(&list)?;
    idle.finish();
    assert_eq!(fs::read(&list)?, current);
    Ok(())
}
