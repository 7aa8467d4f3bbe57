//! A guest that is reached through `virsh`.
//!
//! libvirt holds the disks, so it labels the scratch images and knows that the guest is busy. Its checkpoints aren't used: they mark
//! 64 KiB, and need qcow2. The bitmaps and the exports go through its passage to QEMU's monitor. See `journal/guests.md`.

use std::{
    collections::BTreeMap,
    fs::{self, File, Permissions},
    io,
    os::{
        fd::BorrowedFd,
        unix::fs::{MetadataExt, PermissionsExt, fchown},
    },
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::{Context, Result, ensure, error};
use serde_json::{Value, json};

use crate::{
    Order,
    beside::Beside,
    bitmaps::{Disk, Node},
    definition::{DefinedDisk, Definition, attribute, parse_xml},
    drives::{Drive, drives, stores_without_drive},
    hold, migration,
    monitor::{Monitor, nodes, outcome, parse_deep, query, wait_until},
    resting::Resting,
    running::{Held, Hold, Listed, Machine, View},
    scratch::Scratch,
    staging,
    stores::{FLOPPY, Unreadable},
    tools::random,
    tpm,
    virsh::Virsh,
};

/// A backup of libvirt's that listens at this name is Cairn's.
const SOCKET: &str = "cairn.sock";

/// Whether the next start of the guest with this UUID would wake the memory that `virsh managedsave` has kept.
pub fn has_saved_memory(uri: &Option<String>, uuid: &str) -> Result<bool> {
    Virsh::new(uri).has_saved_memory(uuid)
}

pub struct Domain {
    pub virsh: Virsh,
    pub uuid: String,
    pub definition: Definition,
}

impl Domain {
    pub fn open(virsh: Virsh, uuid: &str) -> Result<Self> {
        let definition = Definition::parse(&virsh.run(&["dumpxml", uuid])?)?;
        Ok(Self { virsh, uuid: uuid.into(), definition })
    }

    pub fn run(&self, command: &str, words: &[&str]) -> Result<String> {
        self.virsh.run(&[&[command, &self.uuid], words].concat())
    }

    pub fn definition_now(&self) -> Result<Definition> {
        Definition::parse(&self.run("dumpxml", &[])?)
    }

    pub fn has_saved_memory(&self) -> Result<bool> {
        self.virsh.has_saved_memory(&self.uuid)
    }

    /// Whether QEMU may have closed the images of a paused guest that is still this machine's. It does so once it has written the
    /// memory to a file, just as after a migration, and opens them again only when the guest resumes.
    pub fn has_let_go(&self) -> Result<bool> {
        if !migration::may_have_closed_images(self)? {
            return Ok(false);
        }
        // libvirt ends the QEMU of a guest that it has moved. Until then it has a job, or gives one of these reasons.
        let is_idle = self.job()?.is_some_and(|job| job.contains("None"));
        let state = self.run("domstate", &["--reason"])?;
        Ok(is_idle && !["migrating", "post-copy", "unknown"].iter().any(|reason| state.contains(reason)))
    }

    /// The guest's private folder, which is the one place where AppArmor and SELinux let QEMU make a socket.
    fn private_folder(&self) -> Result<PathBuf> {
        let key = self.call("qom-get", json!({"path": "/objects/masterKey0", "property": "file"}))?;
        let folder = key.as_str().and_then(|key| Path::new(key).parent());
        folder.map(Into::into).ok_or_else(|| error!(Io, "can't find libvirt's folder for the guest"))
    }

    /// What libvirt is doing with the guest. `None` if it was killed as it began a backup. It then can neither end that nor
    /// begin another for as long as the guest runs, so Cairn holds the disks by itself.
    fn job(&self) -> Result<Option<String>> {
        let ask = || self.run("domjobinfo", &[]);
        // `virsh` gives no code for an error. In that state libvirt passes commands on to QEMU, but can describe neither its job
        // nor its backup. It is asked before and after such a command, so that its restart doesn't pass for this.
        let is_blank = || ask().is_err() && self.run("backup-dumpxml", &[]).is_err();
        match ask() {
            Ok(job) => Ok(Some(job)),
            Err(_) if is_blank() && query::<Value>(self, "query-status").is_ok() && is_blank() => Ok(None),
            Err(_) => ask().map(Some),
        }
    }

    fn runs_backup(&self) -> Result<bool> {
        Ok(self.job()?.is_some_and(|job| job.contains("Backup")))
    }

    /// The scratch folder of Cairn's backup, if libvirt is running one.
    fn held_in(&self) -> Result<Option<PathBuf>> {
        if !self.runs_backup()? {
            return Ok(None);
        }
        let xml = match self.run("backup-dumpxml", &[]) {
            // It has ended since the first question.
            Err(_) if !self.runs_backup()? => return Ok(None),
            described => described?,
        };
        let document = parse_xml(&xml)?;
        let socket = attribute(document.root_element(), "server", "socket");
        let image = document.descendants().find_map(|disk| attribute(disk, "scratch", "file"));
        let image = image.filter(|_| socket.is_some_and(|socket| Path::new(socket).ends_with(SOCKET)));
        Ok(image.and_then(|image| Path::new(image).parent()).map(Into::into))
    }

    /// Removes from QEMU what is left of a hold that libvirt has lost track of, as when it was restarted at either end of it.
    fn remove_forgotten(&self, scratch: &Scratch) -> Result<()> {
        let is_ours = |node: &Node| node.image.path().starts_with(scratch.path());
        wait_until("QEMU to let go of the scratch images", || {
            let ours = Vec::from_iter(nodes(self)?.into_iter().filter(is_ours));
            // A backup that libvirt can describe is another program's by now, and so are the jobs.
            if ours.is_empty() || self.runs_backup()? {
                return Ok(true);
            }
            // QEMU refuses each step until those before it have taken effect.
            let _ = self.call("nbd-server-stop", json!({}));
            for job in
                query::<Vec<Listed>>(self, "query-jobs")?.iter().filter(|it| it.id.starts_with("backup-"))
            {
                ["job-cancel", "job-dismiss"]
                    .iter()
                    .for_each(|step| _ = self.call(step, json!({"id": job.id})));
            }
            ours.iter().for_each(|node| _ = self.call("blockdev-del", json!({"node-name": node.node_name})));
            Ok(false)
        })
    }

    /// `images` has each disk's target, and its scratch image with the path.
    fn views(&self, images: Vec<(&str, File, PathBuf)>) -> Result<Vec<View>> {
        let nodes = nodes(self)?;
        let jobs: Vec<Listed> = query(self, "query-jobs")?;
        let view = |(target, scratch_image, path)| {
            let node = nodes.iter().find(|node| node.image.format == "qcow2" && node.image.path() == path);
            let job = jobs.iter().find(|job| job.id.starts_with(&format!("backup-{target}-")));
            let (node, job) =
                node.zip(job).ok_or_else(|| error!(Io, "libvirt doesn't hold the disk {target}"))?;
            Ok(View { node: node.node_name.clone(), job: job.id.clone(), scratch_image })
        };
        images.into_iter().map(view).collect()
    }
}

impl Monitor for Domain {
    fn call_with(&self, command: &str, arguments: Value, file: Option<BorrowedFd>) -> Result<Value> {
        let request = json!({"execute": command, "arguments": arguments}).to_string();
        let answer = if file.is_some() {
            self.virsh.run_alone(&["qemu-monitor-command", "--pass-fds=0", &self.uuid, &request], file)
        } else {
            self.run("qemu-monitor-command", &[&request])
        };
        outcome(command, parse_deep(answer?.as_bytes()))
    }
}

impl Machine for Domain {
    fn disks(&self, skipped: &[String]) -> Result<BTreeMap<String, Drive>> {
        let mut all = BTreeMap::from_iter(drives(self)?.into_iter().map(|drive| (drive.id.clone(), drive)));
        let with_drive = |DefinedDisk { target, alias, .. }: &DefinedDisk| {
            let unreadable =
                || error!(Invalid, "QEMU can't read the disk {target}; leave it out with --skip-disk");
            Ok((target.clone(), all.remove(alias).ok_or_else(unreadable)?))
        };
        self.definition.disks.iter().filter(|disk| !skipped.contains(&disk.target)).map(with_drive).collect()
    }

    fn unreadable(&self) -> Result<Vec<Unreadable>> {
        let mut all = stores_without_drive(self)?;
        let drives = drives(self)?
            .into_iter()
            .filter(|it| !it.is_like_cd_rom() && !it.node.node_name.starts_with("libvirt-pflash"));
        all.extend(drives.map(|drive| Unreadable::beside_libvirts_disks(&drive.id)));
        all.retain(|store| !self.definition.disk_aliases.contains(&store.name));
        all.retain(|store| store.name != tpm::NAME || self.definition.tpm.is_none());
        let defined = self.definition.other_stores.iter().filter(|it| it.kind == FLOPPY);
        all.extend(defined.cloned());
        Ok(all)
    }

    /// AppArmor and SELinux would keep a descriptor from QEMU, so it gets a copy in its own folder.
    fn add_small_node(&self, mut file: File, mut node: Value) -> Result<()> {
        let path = self.private_folder()?.join(format!("cairn-{}", random()));
        let mut copy = File::create_new(&path).context(|| format!("can't write {path:?}"))?;
        node["file"] = json!({"driver": "file", "filename": path, "locking": "off"});
        let copied = io::copy(&mut file, &mut copy).and(copy.set_permissions(Permissions::from_mode(0o444)));
        let added = copied.map_err(Into::into).and_then(|()| self.call("blockdev-add", node));
        let _ = fs::remove_file(path);
        added.map(drop)
    }

    fn process(&self) -> Result<u64> {
        Ok(query::<Value>(self, "query-cpus-fast")?[0]["thread-id"].as_u64().unwrap_or_default())
    }

    fn beside(&self, order: &Order, resting: &mut Resting) -> Result<Beside> {
        Beside::of(self, order, resting)
    }

    fn has_agent(&self) -> Result<bool> {
        Ok(self.definition_now()?.has_agent)
    }

    fn ask_agent(&self, command: &str, patience: Duration) -> Result<Value> {
        let (request, seconds) = (json!({"execute": command}).to_string(), patience.as_secs().to_string());
        let answer = self.run("qemu-agent-command", &["--timeout", &seconds, &request])?;
        outcome(command, serde_json::from_str(&answer).unwrap_or_default())
    }

    fn prepare<'a>(&'a self, disks: &'a [Disk], scratch: &'a Scratch) -> Result<Hold<'a>> {
        let Some(job) = self.job()? else { return hold::prepare(self, disks, scratch) };
        // libvirt would wait half a minute for its other job, with the guest frozen.
        let is_idle = job.contains("None");
        ensure!(
            is_idle,
            Io,
            "libvirt is busy with the guest, as during a migration or another program's backup"
        );
        let folder = self.private_folder()?;
        let (socket, request) = (folder.join(SOCKET), scratch.path().join("backup.xml"));
        let (qemu, mut images, mut listed) = (folder.metadata()?, Vec::new(), String::new());
        for Disk { file_name, node, .. } in disks {
            let target = file_name.trim_end_matches(".raw");
            let name = format!("{target}.qcow2");
            let (image, path) =
                (scratch.create_image(&name, node.image.virtual_size)?, scratch.path().join(name));
            // Not every libvirt changes owners itself, and not every user may. If neither does, libvirt says so.
            let _ = fchown(&image, Some(qemu.uid()), None);
            let (name, file) = (quoted(target.as_ref()), quoted(&path));
            listed += &format!("<disk name={name} backup='yes' type='file'><scratch file={file}/></disk>");
            images.push((target, image, path));
        }
        let server = format!("<server transport='unix' socket={}/>", quoted(&socket));
        fs::write(
            &request,
            format!("<domainbackup mode='pull'>{server}<disks>{listed}</disks></domainbackup>"),
        )?;
        Ok(Box::new(move || {
            self.run("backup-begin", &[&request.to_string_lossy(), "--reuse-external"])?;
            Ok(Held { socket, views: self.views(images)? })
        }))
    }

    fn release(&self, scratch: &Scratch) -> Result<()> {
        if self.job()?.is_none() {
            return hold::release(self, scratch).and(self.remove_forgotten(scratch));
        }
        let folder = self.held_in()?;
        folder.iter().try_for_each(|folder| scratch.check_abandoned(folder))?;
        let abort = || {
            if folder.is_some() {
                // It may be ending by itself, so only the wait can fail.
                let _ = self.run("domjobabort", &[]);
                wait_until("libvirt to end its backup", || Ok(self.held_in()?.is_none()))?;
            }
            self.remove_forgotten(scratch)
        };
        if self.definition.has_io_threads { staging::remove_around(self, abort) } else { abort() }
    }
}

/// As the value of an attribute in XML.
fn quoted(path: &Path) -> String {
    format!("'{}'", path.to_string_lossy().replace('&', "&amp;").replace('<', "&lt;").replace('\'', "&apos;"))
}
