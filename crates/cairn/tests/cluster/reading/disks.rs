//! Saved disks: `cairn serve-nbd` as QEMU and libnbd see it, and `cairn vm restore`.

use std::{
    fs,
    os::unix::{fs::FileExt, net::UnixStream},
    process::Command,
};

use anyhow::Result;
use cairn_lab::{
    fleet::noise,
    harness::{Process, Signal, scrape, wait_for},
};

use super::{Scene, assert_refused, text};

/// A scene whose snapshot has a guest's folder: a sparse disk with patches, a tiny one and a definition. `None` if the
/// machine lacks the tools.
fn saved_guest() -> Result<Option<(Scene, String)>> {
    if Process::run(Command::new("bash").args(["-c", "hash qemu-img qemu-io nbdinfo nbdcopy jq"]))?.code
        != Some(0)
    {
        eprintln!("skipped: it takes the tools of QEMU and libnbd");
        return Ok(None);
    }
    let scene = Scene::new()?;
    scene.write("definition.xml", b"<domain/>")?;
    scene.write("vdb.raw", &noise(1, 512))?;
    let disk = fs::File::create(scene.source.join("vda.raw"))?;
    disk.set_len((1100 << 20) + 512)?;
    // The second lies in two of qcow2's tables.
    for (offset, len) in [(4096, 3 << 20), ((512 << 20) - 81_920, 1 << 20), (1100 << 20, 512)] {
        disk.write_all_at(&noise(offset, len), offset)?;
    }
    disk.write_all_at(&vec![0; 8 << 20], 8 << 20)?;
    scene.back_up()?;
    (1..10).try_for_each(|number| disk.write_all_at(&noise(number, 4096), number * 300_000))?;
    scene.back_up().map(|snapshot| Some((scene, snapshot)))
}

/// Runs a script in the scene's folder, where `$U` is the URI of the socket `socket`.
fn shell(scene: &Scene, script: &str) -> Result<()> {
    let mut command = Command::new("bash");
    command.args(["-euxo", "pipefail", "-c", script]).env("U", "nbd+unix:///?socket=socket");
    Process::run(command.current_dir(scene.cluster.path("")))?.ok().map(drop)
}

fn export(scene: &Scene, snapshot: &str) -> Result<Process> {
    let (socket, disk) = (scene.cluster.path("socket"), scene.name("vda.raw"));
    let server = Process::start(&mut scene.host.command(&[
        "serve-nbd",
        "--json",
        snapshot,
        &disk,
        "--socket",
        text(&socket),
    ]))?;
    wait_for("the export", || Ok(UnixStream::connect(&socket).ok())).map(|_| server)
}

#[test]
fn a_thin_disk_that_is_read_extent_by_extent_costs_the_nodes_few_requests() -> Result<()> {
    const EXTENTS: u64 = 600;
    let Some((mut scene, _)) = saved_guest()? else { return Ok(()) };
    let disk = fs::File::create(scene.source.join("vda.raw"))?;
    (1..=EXTENTS).try_for_each(|number| disk.write_all_at(&noise(number, 4096), number * (3 << 20)))?;
    let (snapshot, metrics) = (scene.back_up()?, scene.cluster.serve_metrics(0)?);
    let reads = || {
        let page = scrape(&metrics)?;
        let count = |line: &str| {
            line.strip_prefix(r#"cairn_request_seconds_count{method="store.read"} "#)?.parse().ok()
        };
        anyhow::Ok(page.lines().find_map(count).unwrap_or(0u64))
    };
    let (_server, before) = (export(&scene, &snapshot)?, reads()?);
    shell(&scene, r#"qemu-img compare -f raw -F raw source/vda.raw "$U""#)?;
    let requests = reads()? - before;
    assert!((1..EXTENTS / 4).contains(&requests), "{requests} requests");
    Ok(())
}

#[test]
fn an_export_has_the_disks_bytes_and_holes_also_once_its_snapshot_is_forgotten_and_collected() -> Result<()> {
    let Some((scene, snapshot)) = saved_guest()? else { return Ok(()) };
    let (server, admin) = (export(&scene, &snapshot)?, scene.cluster.admin());
    for listed in admin.json(&["snapshots"])?.as_array().into_iter().flatten() {
        admin.run(&["forget", listed["id"].as_str().unwrap_or_default()])?.ok()?;
    }
    admin.run(&["gc", "--grace", "0s"])?.ok()?;
    assert_refused(scene.host.run(&["ls", &snapshot])?, "no snapshot");
    shell(
        &scene,
        r#"qemu-img compare -f raw -F raw source/vda.raw "$U"
        nbdcopy "$U" copy; qemu-img compare -f raw -F raw source/vda.raw copy
        nbdinfo --list --json "$U" | jq -e '.exports[0] | .is_read_only and .can_multi_conn and .contexts == ["base:allocation"]'
        nbdinfo --map --json "$U" | jq -e 'map(select(.type == 0).length) | add < 14e6'
        if qemu-io -f raw -c 'write 0 512' "$U"; then exit 1; fi
        [ "$(stat -c %a socket)" = 600 ]"#,
    )?;
    server.signal(Signal::TERM);
    assert_eq!(server.wait()?.ok()?.stderr, "");
    assert!(!scene.cluster.path("socket").exists());
    Ok(())
}

#[test]
fn an_export_takes_only_a_dead_servers_socket_and_its_uri_fits_no_other_snapshot() -> Result<()> {
    let Some((scene, snapshot)) = saved_guest()? else { return Ok(()) };
    let server = export(&scene, &snapshot)?;
    let serve = |path: &str, socket: &str| {
        scene.host.run(&[
            "serve-nbd",
            "latest",
            &scene.name(path),
            "--socket",
            text(&scene.cluster.path(socket)),
        ])
    };
    assert_refused(serve("vda.raw", "socket")?, "another server or a file");
    assert_refused(serve("vda.raw", "source/vdb.raw")?, "another server or a file");
    assert_refused(serve("vda.raw", &"long".repeat(30))?, "can't listen");
    assert_refused(serve("", "other")?, "is not a file");
    server.signal(Signal::KILL);
    let open = format!("nbdinfo --size {}", server.wait()?.json()?["uri"]);
    export(&scene, &snapshot).and_then(|_server| shell(&scene, &open))?;
    export(&scene, &scene.back_up()?).and_then(|_server| shell(&scene, &format!("! {open}")))
}

#[test]
fn a_guest_comes_back_sparse_in_either_format_and_replaces_nothing() -> Result<()> {
    let Some((scene, _)) = saved_guest()? else { return Ok(()) };
    let restore = |target, options: &[&str]| {
        scene
            .host
            .run(&[&["vm", "restore", &scene.name(""), text(&scene.cluster.path(target))], options].concat())
    };
    for format in ["raw", "qcow2"] {
        restore(format, &["--format", format])?.ok()?;
        assert_refused(restore(format, &["--format", format, "--disk", "vda"])?, "already");
    }
    assert_refused(restore("one", &["--disk", "vdc"])?, "it has vda, vdb");
    restore("one", &["--disk", "vdb"])?.ok()?;
    shell(
        &scene,
        r#"for format in raw qcow2; do
            for disk in vda vdb; do qemu-img compare -f raw -F $format source/$disk.raw $format/$disk.$format; done
            cmp source/definition.xml $format/definition.xml
            [ "$(du -k $format/vda.$format | cut -f1)" -lt 6000 ]
            qemu-img info --output=json $format/vda.$format | jq -e '."virtual-size" == 1153434112'
        done
        qemu-img check qcow2/vdb.qcow2; qemu-img check qcow2/vda.qcow2
        qemu-io -c 'write 600M 1M' -c 'write 0 8k' qcow2/vda.qcow2; qemu-img check qcow2/vda.qcow2
        [ "$(ls -A one)" = vdb.raw ]"#,
    )
}

#[test]
fn a_guests_restore_that_is_stopped_leaves_no_disk_under_its_name() -> Result<()> {
    let Some((scene, _)) = saved_guest()? else { return Ok(()) };
    let (target, hooks) = (scene.cluster.path("target"), scene.cluster.hooks());
    let start =
        || Process::start(&mut scene.host.command(&["vm", "restore", &scene.name(""), text(&target)]));
    for (signal, check) in
        [(Signal::TERM, r#"[ -z "$(ls -A target)" ]"#), (Signal::KILL, r#"[ -z "$(ls target)" ]"#)]
    {
        hooks.arm("restore.disk_written")?;
        let restore = start()?;
        hooks.reached("restore.disk_written")?;
        restore.signal(signal);
        assert_ne!(restore.wait()?.code, Some(0));
        hooks.release("restore.disk_written")?;
        shell(&scene, check)?;
    }
    start()?.wait()?.ok()?;
    shell(&scene, r#"[ "$(ls -A target | xargs)" = 'definition.xml vda.raw vdb.raw' ]"#)
}

#[test]
fn the_holes_of_a_saved_device_are_told_in_whole_blocks() -> Result<()> {
    super::script(
        r#"hash qemu-img nbdinfo || exit 0
        truncate -s 32M volume
        for at in $(seq 446 1048577 32000000); do
            head -c 100000 /dev/urandom | dd of=volume seek=$at oflag=seek_bytes conv=notrunc status=none
        done
        device=$(losetup --find --show volume); cairn backup $device || code=$?; losetup -d $device; [ -z "$code" ]
        "$0" serve-nbd latest $device --socket socket & trap "kill $!" EXIT; export='nbd+unix:///?socket=socket'
        until nbdinfo --size $export; do kill -0 $!; sleep 0.1; done
        nbdinfo --map --json $export | holds 'length > 20 and all(.offset % 4096 == 0)'
        qemu-img convert -f raw $export copy; cmp copy volume"#,
    )
}
