//! Fitting libvirt's definition of a guest to its restored files.

use std::ops::Range;

use cairn_core::escape;
use roxmltree::{Document, Node};

/// libvirt passes no longer text.
pub const MOST_BYTES: u64 = 4 << 20;

/// A restored disk has all that the guest saw. Beneath its holes, an old backing file would show through.
const OUTDATED: [&str; 5] = ["source", "backingStore", "mirror", "auth", "encryption"];

/// The path and the format of the new file for a saved one, such as `vda.raw` or `nvram`.
pub type FileFor<'a> = &'a dyn Fn(&str) -> Option<(String, &'static str)>;

/// What a restore must know of a guest before it writes.
#[derive(Default)]
pub struct Definition {
    pub uuid: Option<String>,
    /// The targets of the disks that other guests may write to. libvirt allows that only for a raw image.
    pub shared: Vec<String>,
    /// The targets of those that libvirt has decrypted for the guest.
    pub encrypted: Vec<String>,
    /// An emulated TPM whose state libvirt will look for in its own folder.
    pub tpm: Option<Tpm>,
}

pub struct Tpm {
    pub is_version_1: bool,
}

impl Definition {
    pub const FILE_NAME: &[u8] = b"definition.xml";

    /// What isn't XML says nothing.
    pub fn parse(saved: &[u8]) -> Self {
        let Some(document) = str::from_utf8(saved).ok().and_then(|saved| Document::parse(saved).ok()) else {
            return Self::default();
        };
        let with = |part: &str| {
            let has_it = |disk: &Node| disk.descendants().any(|it| it.has_tag_name(part));
            within(&document, "devices", "disk")
                .filter(has_it)
                .filter_map(target_of)
                .map(Into::into)
                .collect()
        };
        let in_folder = emulators(&document).find(|backend| file_of_state(*backend).is_none());
        Self {
            uuid: children(document.root_element(), "uuid").find_map(|it| Some(it.text()?.trim().into())),
            shared: with("shareable"),
            encrypted: with("encryption"),
            tpm: in_folder.map(|backend| Tpm { is_version_1: backend.attribute("version") == Some("1.2") }),
        }
    }
}

pub struct Fitted {
    pub text: String,
    /// A sentence for each part that is dropped or changed beyond its path, or that wasn't saved.
    pub changes: Vec<String>,
}

/// Has each restored disk, and each other part that was saved, come from their new files. All else stays as it was written.
/// `None` if it isn't XML.
pub fn fit(saved: &str, file_for: FileFor) -> Option<Fitted> {
    let document = Document::parse(saved).ok()?;
    let (mut edits, mut changes) = (Vec::<(Range<usize>, String)>::new(), Vec::new());
    let unsaved = |name: &str| format!("this snapshot lacks {name}, so the definition keeps its old source");
    for os in children(document.root_element(), "os") {
        edits.extend(fit_os(os, file_for, &mut |lacked| changes.push(unsaved(lacked))));
    }
    for backend in emulators(&document) {
        let Some((path, _)) = file_for("tpm") else {
            changes.push("this snapshot lacks the TPM's state, so the guest gets a new TPM unless libvirt still has the old one".into());
            continue;
        };
        if let Some(source) = file_of_state(backend) {
            edits.push((source.range(), format!("<source type='file' path='{}'/>", escaped(&path))));
        } else if let Some(source) = children(backend, "source").next() {
            edits.push((source.range(), String::new()));
            changes.push(
                "the TPM's state now lies in libvirt's own folder, and the definition has lost its <source>"
                    .into(),
            );
        }
        let secrets = children(backend, "encryption").filter_map(|it| it.attribute("secret"));
        changes.extend(secrets.map(|it| {
            format!(
                "the TPM's state is encrypted with libvirt's secret {}, which no snapshot has",
                escape(it)
            )
        }));
    }
    for disk in within(&document, "devices", "disk") {
        let Some(target) = target_of(disk) else { continue };
        let name = format!("the disk {}", escape(target));
        match file_for(&format!("{target}.raw")) {
            Some((path, format)) => {
                let (text, dropped) = fit_disk(disk, &path, format);
                edits.push((disk.range(), text));
                if !dropped.is_empty() {
                    changes.push(format!(
                        "{name} is now one plain file, and its definition has lost {}",
                        dropped.join(", ")
                    ));
                }
                if children(disk, "shareable").next().is_some() {
                    changes.push(format!(
                        "{name} stays raw, as it is shareable; the other guests still have the old one"
                    ));
                }
            }
            None if matches!(disk.attribute("device"), Some("cdrom" | "floppy")) => {}
            None => changes.push(unsaved(&name)),
        }
    }
    edits.sort_by_key(|(range, _)| range.start);
    let mut text = saved.to_owned();
    edits.into_iter().rev().for_each(|(range, new)| text.replace_range(range, &new));
    Some(Fitted { text, changes })
}

/// The edits for the firmware, its variables, and the hypervisor's files that the guest boots.
fn fit_os(os: Node, file_for: FileFor, lacks: &mut dyn FnMut(&str)) -> Vec<(Range<usize>, String)> {
    let mut edits = Vec::new();
    for part in os.children() {
        let tag = part.tag_name().name();
        let is_writable =
            part.attribute("type") == Some("pflash") && part.attribute("readonly") != Some("yes");
        let (file, what, dropped) = match tag {
            "nvram" => (tag, "the UEFI variables".into(), &["type"][..]),
            "loader" if is_writable && part.text().is_some() => ("firmware", "the firmware".into(), &[][..]),
            "dtb" | "initrd" | "kernel" | "shim" => (tag, format!("the {tag}"), &[][..]),
            _ => continue,
        };
        match file_for(file) {
            Some((path, _)) => edits.push((
                part.range(),
                format!("<{tag}{}>{}</{tag}>", attributes_but(part, dropped), escaped(&path)),
            )),
            None => lacks(&what),
        }
    }
    // libvirt 9.0 names the variables of such a firmware only while the guest runs.
    let is_stateless = children(os, "loader").any(|it| it.attribute("stateless") == Some("yes"));
    if os.attribute("firmware") == Some("efi") && !is_stateless && children(os, "nvram").next().is_none() {
        match file_for("nvram").zip(os.last_element_child()) {
            Some(((path, _), last)) => {
                edits.push((last.range().end..last.range().end, format!("<nvram>{}</nvram>", escaped(&path))))
            }
            None => lacks("the UEFI variables"),
        }
    }
    edits
}

/// Also returns what it has dropped, besides the old path.
fn fit_disk(disk: Node, path: &str, format: &str) -> (String, Vec<String>) {
    let text_of = |node: Node| node.document().input_text()[node.range()].to_owned();
    let driver = children(disk, "driver").next();
    let tuning = driver.map(|driver| attributes_but(driver, &["name", "type"])).unwrap_or_default();
    // Only qcow2 has such a cache.
    let suits = |part: &Node| format == "qcow2" || !part.has_tag_name("metadata_cache");
    let (parts, unsuited): (Vec<_>, Vec<_>) = driver.iter().flat_map(Node::children).partition(suits);
    let mut lines = vec![
        // A file can't be passed through as a SCSI device.
        format!(
            "<disk type='file' device='disk'{}>",
            attributes_but(disk, &["type", "device", "rawio", "sgio"])
        ),
        format!(
            "<driver name='qemu' type='{format}'{tuning}>{}</driver>",
            String::from_iter(parts.into_iter().map(text_of))
        ),
        format!("<source file='{}'/>", escaped(path)),
    ];
    let others = disk.children().filter(|part| part.is_element() && Some(*part) != driver);
    let (outdated, kept): (Vec<_>, Vec<_>) =
        others.partition(|part| OUTDATED.contains(&part.tag_name().name()));
    lines.extend(kept.into_iter().map(text_of));
    // An empty `<backingStore/>` only says that there is none.
    let telling = outdated
        .into_iter()
        .filter(|part| !part.has_tag_name("source") && (part.has_children() || part.attributes().len() > 0));
    let of_source = children(disk, "source").flat_map(|source| source.children()).filter(Node::is_element);
    let mut dropped = Vec::from_iter(
        of_source.chain(telling).chain(unsuited).map(|part| format!("<{}>", part.tag_name().name())),
    );
    dropped.dedup();
    dropped.extend((disk.attribute("device") == Some("lun")).then(|| "device='lun'".into()));
    (lines.join("\n      ") + "\n    </disk>", dropped)
}

fn within<'a, 'x>(
    document: &'a Document<'x>,
    part: &'static str,
    name: &'static str,
) -> impl Iterator<Item = Node<'a, 'x>> {
    children(document.root_element(), part).flat_map(move |part| children(part, name))
}

fn target_of<'a>(disk: Node<'a, '_>) -> Option<&'a str> {
    children(disk, "target").find_map(|target| target.attribute("dev"))
}

/// The `<backend>` of each emulated TPM.
fn emulators<'a, 'x>(document: &'a Document<'x>) -> impl Iterator<Item = Node<'a, 'x>> {
    let backends = within(document, "devices", "tpm").flat_map(|tpm| children(tpm, "backend"));
    backends.filter(|backend| backend.attribute("type") == Some("emulator"))
}

/// Its `<source>`, if that is one file. Such a file has another format than those in libvirt's folder.
fn file_of_state<'a, 'x>(backend: Node<'a, 'x>) -> Option<Node<'a, 'x>> {
    children(backend, "source").find(|source| source.attribute("type") == Some("file"))
}

fn children<'a, 'x>(node: Node<'a, 'x>, name: &'static str) -> impl Iterator<Item = Node<'a, 'x>> {
    node.children().filter(move |child| child.has_tag_name(name))
}

fn attributes_but(node: Node, dropped: &[&str]) -> String {
    let kept = node.attributes().filter(|attribute| !dropped.contains(&attribute.name()));
    kept.flat_map(|attribute| [" ", &node.document().input_text()[attribute.range()]]).collect()
}

fn escaped(text: &str) -> String {
    let escape = |it: char| if "&<>'\t\n\r".contains(it) { format!("&#{};", it as u32) } else { it.into() };
    text.chars().map(escape).collect()
}

#[test]
fn a_definition_names_the_restored_files_and_no_old_backing_file() {
    let skipped = "<disk type='file'><source file='/old/b'/><target dev='vdb'/></disk>";
    let saved = format!(
        "<domain><os><nvram template='/blank' type='file'><source file='/old/vars'/></nvram></os><devices>\
         <disk type='block' device='lun'><driver name='qemu' type='raw' cache='none'/><source dev='/old/a'/>\
         <backingStore type='file'><source file='/old/base'/></backingStore><target dev='vda'/></disk>\
         {skipped}</devices></domain>"
    );
    let fitted =
        fit(&saved, &|name| (name != "vdb.raw").then(|| (format!("/ann's/{name}"), "qcow2"))).unwrap();
    let expected = format!(
        "<domain><os><nvram template='/blank'>/ann&#39;s/nvram</nvram></os><devices>\
         <disk type='file' device='disk'><driver name='qemu' type='qcow2' cache='none'></driver>\
         <source file='/ann&#39;s/vda.raw'/><target dev='vda'/></disk>{skipped}</devices></domain>"
    );
    assert_eq!(String::from_iter(fitted.text.lines().map(str::trim)), expected);
    let changes = [
        "the disk vda is now one plain file, and its definition has lost <backingStore>, device='lun'",
        "this snapshot lacks the disk vdb, so the definition keeps its old source",
    ];
    assert_eq!(fitted.changes, changes);
}

#[test]
fn a_tpms_state_never_goes_back_to_a_path_that_the_snapshot_names() {
    let with = |source: &str| {
        format!("<domain><devices><tpm><backend type='emulator'>{source}</backend></tpm></devices></domain>")
    };
    let fitted = |saved: &str| {
        let Fitted { text, changes } = fit(saved, &|name| Some((format!("/new/{name}"), "raw"))).unwrap();
        (text, changes.len(), Definition::parse(saved.as_bytes()).tpm.is_some())
    };
    assert_eq!(fitted(&with("<source type='dir' path='/old'/>")), (with(""), 1, true));
    let own_file = with("<source type='file' path='/new/tpm'/>");
    assert_eq!(fitted(&with("<source type='file' path='/old'/>")), (own_file, 0, false));
}
