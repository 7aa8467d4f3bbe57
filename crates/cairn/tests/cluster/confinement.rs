//! What a host's credential can't do. The requests go straight to a node, past the command line's own checks.

use std::{fs, path::Path};

use anyhow::Result;
use cairn_core::{Code, Epoch, ErrorKind, NodeId, ObjectId, ObjectKind, ObjectRef, Position, SourceId};
use cairn_env::{Endpoint, Env, Network, OsRuntime, Payload};
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, wait_for},
};
use cairn_ledger::{Batch, Command, NodeSpec, PackSet, Policy, Role, messages::Heartbeat, queries::GetMap};
use cairn_ledger_client::{Lease, LedgerClient};
use cairn_net::{Identity, TcpNetwork};
use cairn_store_client::{
    ShardHeader,
    messages::{Piece, Put, Read},
};
use serde::Deserialize;

/// The part of a credential that reaches a node.
#[derive(Deserialize)]
pub struct Caller {
    pub nodes: Vec<String>,
    pub identity: Identity,
}

impl Caller {
    pub fn of(client: &Client) -> Result<Self> {
        Ok(toml::from_str(&fs::read_to_string(&client.config)?)?)
    }

    pub fn node(&self, number: usize) -> Endpoint {
        Endpoint { address: self.nodes[number].as_str().into(), node: None }
    }

    pub fn ledger(&self) -> Result<LedgerClient> {
        let env = Env::new(OsRuntime::current(), TcpNetwork::new(&self.identity)?);
        Ok(LedgerClient::new(env, vec![self.node(0)]))
    }
}

pub fn refusal<T>(result: cairn_core::Result<T>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind)
}

pub const DENIED: Option<ErrorKind> = Some(ErrorKind::Denied);
const FOR_MEMBERS: [&str; 5] =
    ["ledger.submit", "ledger.who_leads", "store.put", "store.read", "index.lookup"];

#[tokio::test(flavor = "multi_thread")]
async fn a_host_can_neither_forget_nor_collect_nor_act_as_the_admin_or_a_node() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, source) = (cluster.host("web")?, cluster.path("source"));
    write(&source.join("file"), b"text")?;
    let snapshot = host.snapshot(&source)?;
    let caller = Caller::of(&host)?;
    let ledger = caller.ledger()?;
    let own =
        ledger.snapshots(None, Default::default()..=cairn_core::SnapshotId(u64::MAX)).await?.remove(0).0;
    let writer = Lease::open(&ledger, Role::Backup { source: SourceId(1) }).await?;
    let (id, node) = (writer.writer(), NodeId(1));
    let spec = NodeSpec {
        name: "rogue".into(),
        address: "127.0.0.1:1".into(),
        domain: "rogue".into(),
        is_witness: false,
    };
    for command in [
        Command::Forget(vec![own.id]),
        Command::SetPolicy(Policy { keep_last: 1, ..Policy::default() }),
        Command::Open { nonce: 1, role: Role::Maintenance },
        Command::Condemn { collector: id, victims: PackSet::new() },
        Command::Retire { collector: id, epoch: Epoch(0), survivors: None },
        Command::Swap { writer: id, inputs: Vec::new(), outputs: Vec::new() },
        Command::Settle { salvager: id, writer: id, batch: Batch::default() },
        Command::MarkLost(vec![own.object.id]),
        Command::AddHosts(vec!["other".into()]),
        Command::RevokeHost("web".into()),
        Command::InviteNode(spec.clone()),
        Command::AddNode(spec),
        Command::Drain(node),
        Command::SetNodeHealth { node, up: false, full: false },
        Command::Filled { node, as_of: Position(1) },
    ] {
        assert_eq!(refusal(ledger.submit(command.clone()).await), DENIED, "{command:?}");
    }
    // A method that the node didn't know would be `Invalid`, and an empty request that it let in `Corrupt`.
    let network = TcpNetwork::new(&caller.identity)?;
    for method in [
        "collect.inspect",
        "collect.run",
        "collection.v4.enlist",
        "index.consolidate",
        "ledger.hosts",
        "ledger.report",
        "node.invite",
        "raft.message",
        "raft.observe",
        "store.seal",
    ] {
        assert_eq!(
            refusal(network.call(&caller.node(0), method, Payload::default()).await),
            DENIED,
            "{method}"
        );
    }
    let stranger = TcpNetwork::stranger(&caller.identity.authority)?;
    for method in FOR_MEMBERS {
        assert_eq!(
            refusal(stranger.call(&caller.node(0), method, Payload::default()).await),
            DENIED,
            "{method}"
        );
    }
    host.expect_restores(&snapshot, &source)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_can_neither_see_anothers_snapshots_nor_act_as_its_writer() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (victim, other, source) = (cluster.host("victim")?, cluster.host("other")?, cluster.path("source"));
    write(&source.join("file"), b"text")?;
    let snapshot = victim.snapshot(&source)?;
    let (theirs, caller) = (Caller::of(&victim)?.ledger()?, Caller::of(&other)?);
    let (ours, node) = (caller.ledger()?, caller.node(0));
    let all = || Default::default()..=cairn_core::SnapshotId(u64::MAX);
    let listed = theirs.snapshots(None, all()).await?.remove(0).0;

    assert!(ours.snapshots(None, all()).await?.is_empty());
    assert_eq!(refusal(ours.snapshots(Some("victim".into()), all()).await), DENIED);
    let pinning = Lease::open(&ours, Role::Reader { snapshot: Some(listed.id) }).await;
    assert_eq!(refusal(pinning), Some(ErrorKind::NotFound));
    assert!(Lease::open(&ours, Role::Reader { snapshot: None }).await?.pin(true).await?.roots.is_empty());
    let record = Read(vec![Piece { object: listed.object, slot: 0, ranges: (0..1).into() }]);
    assert_eq!(refusal(ours.env().call(&node, &record).await?.remove(0)), DENIED);

    let segments = Lease::open(&ours, Role::Reader { snapshot: None }).await?.pin(false).await?.segments;
    let index = Read(vec![Piece { object: segments[0].object, slot: 0, ranges: (0..1).into() }]);
    assert_eq!(refusal(ours.env().call(&node, &index).await?.remove(0)), DENIED);
    let dumped = other.run(&["index", "dump"])?;
    assert!(dumped.code == Some(1) && dumped.stdout.is_empty() && dumped.stderr.contains("admin"));

    let lease = Lease::open(&theirs, Role::Backup { source: SourceId(1) }).await?;
    let writer = lease.writer();
    for command in [
        Command::Checkpoint { writer, batch: Batch::default(), acknowledge: None },
        Command::Grant { writer, avoid: Vec::new() },
        Command::Pin { writer, snapshots: true },
        Command::Close(writer),
    ] {
        assert_eq!(refusal(ours.submit(command.clone()).await), DENIED, "{command:?}");
    }
    assert_eq!(refusal(ours.ask(Heartbeat(writer)).await), DENIED);
    let header = ShardHeader {
        ledger: ours.ask(GetMap).await?.ledger,
        object: ObjectRef {
            id: ObjectId::new(writer, 1),
            group: lease.grant(Vec::new()).await?.wide.id,
            len: 4,
        },
        kind: ObjectKind::Pack,
        code: Code { data: 1, parity: 0 },
        slot: 0,
        is_closed: false,
    };
    assert_eq!(
        refusal(
            ours.env()
                .call(
                    &node,
                    &Put {
                        abandoned_bytes: 0,
                        header,
                        staged: 0,
                        trees_from: None,
                        staged_digest: None,
                        patience: Default::default()
                    }
                )
                .await
        ),
        DENIED
    );
    cluster.admin().expect_restores(&snapshot, &source)
}

#[test]
fn a_revoked_host_is_refused_by_every_node_also_on_open_connections_and_after_it_is_enrolled_again()
-> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (host, source) = (cluster.host("web")?, cluster.path("source"));
    write(&source.join("file"), b"text")?;
    let snapshot = host.snapshot(&source)?;
    let (caller, runtime) = (Caller::of(&host)?, tokio::runtime::Runtime::new()?);
    let network = runtime.block_on(async { TcpNetwork::new(&caller.identity) })?;
    let refusals = || {
        let calls = (0..3).flat_map(|node| {
            FOR_MEMBERS.map(|method| network.call(&caller.node(node), method, Payload::default()))
        });
        calls.map(|call| refusal(runtime.block_on(call))).filter(|&kind| kind == DENIED).count()
    };
    assert_eq!(refusals(), 0);

    cluster.admin().json(&["host", "revoke", "web"])?;
    wait_for("every node to refuse", || Ok((refusals() == 3 * FOR_MEMBERS.len()).then_some(())))?;
    let refused = host.start_backup(&source, &[])?.wait()?;
    assert!(refused.code == Some(1) && refused.stderr.contains("was revoked"), "{refused:?}");

    fs::remove_file(&host.config)?;
    cluster.host("web")?.expect_restores(&snapshot, &source)?;
    assert_eq!(refusals(), 3 * FOR_MEMBERS.len());
    Ok(())
}

#[test]
fn a_nodes_disk_holds_no_name_content_or_key() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (host, source) = (cluster.host("web")?, cluster.path("telltale-source"));
    // Noise doesn't compress, so only encryption can hide it.
    let (large, tiny) = (noise(1, 1 << 20), noise(2, 40));
    write(&source.join("telltale-folder/telltale-large"), &large)?;
    write(&source.join("telltale-tiny"), &tiny)?;
    std::os::unix::fs::symlink("telltale-target", source.join("link"))?;
    host.start_backup(&source, &["--tag", "telltale-tag"])?.wait()?.snapshot()?;

    let mut secrets = vec![b"telltale".to_vec(), tiny[..16].to_vec()];
    secrets.extend(large.chunks(100_000).map(|part| part[..16].to_vec()));
    let keys = |client: &Client| {
        anyhow::Ok(fs::read_to_string(&client.config)?.parse::<toml::Table>()?["keys"].clone())
    };
    let (admin, own) = (keys(cluster.admin())?, keys(&host)?);
    for key in [&admin["admin"], &own["host"]["fleet"], &own["host"]["own"]] {
        let text = key.as_str().expect("keys are in hex");
        secrets.extend([text.into(), hex::decode(text)?]);
    }
    for node in 0..3 {
        let stored = contents(cluster.node_dir(node))?;
        assert!(stored.len() > large.len());
        for secret in &secrets {
            assert!(
                !stored.windows(secret.len()).any(|window| window == secret),
                "{}",
                secret.escape_ascii()
            );
        }
    }
    Ok(())
}

/// The names and bytes of all files below `path`. One that a node removes meanwhile is passed over.
fn contents(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        bytes.extend(entry.file_name().as_encoded_bytes());
        bytes.extend(if entry.file_type()?.is_dir() {
            contents(&entry.path())?
        } else {
            fs::read(entry.path()).unwrap_or_default()
        });
    }
    Ok(bytes)
}
