//! Fitting libvirt's definition of a guest to its restored files.

use std::ops::Range;

use roxmltree::{Document, Node};

pub const NAME: &[u8] = b"definition.xml";
/// libvirt passes no longer text.
pub const MOST_BYTES: u64 = 4 << 20;

/// A restored disk has all that the guest saw. Beneath its holes, an old backing file would show through.
const OUTDATED: [&str; 5] = ["source", "backingStore", "mirror", "auth", "encryption"];

/// The path and the format of the new file for a saved one, such as `vda.raw` or `nvram`.
pub type FileFor<'a> = &'a dyn Fn(&str) -> Option<(String, &'static str)>;

/// Has each restored disk, and the firmware's variables, come from its new file. All else stays as it was written. `None` if
/// it isn't XML.
pub fn fit(saved: &str, file_for: FileFor) -> Option<String> {
    let document = Document::parse(saved).ok()?;
    let within =
        |part, name| children(document.root_element(), part).flat_map(move |part| children(part, name));
    let mut edits: Vec<(Range<usize>, String)> = Vec::new();
    for nvram in within("os", "nvram") {
        let Some((path, _)) = file_for("nvram") else { continue };
        edits.push((
            nvram.range(),
            format!("<nvram{}>{}</nvram>", attributes_but(nvram, &["type"]), escaped(&path)),
        ));
    }
    for disk in within("devices", "disk") {
        let target = children(disk, "target").find_map(|target| target.attribute("dev"));
        let Some((path, format)) = target.and_then(|target| file_for(&format!("{target}.raw"))) else {
            continue;
        };
        edits.push((disk.range(), fit_disk(disk, &path, format)));
    }
    edits.sort_by_key(|(range, _)| range.start);
    let mut fitted = saved.to_owned();
    edits.into_iter().rev().for_each(|(range, text)| fitted.replace_range(range, &text));
    Some(fitted)
}

fn fit_disk(disk: Node, path: &str, format: &str) -> String {
    let text_of = |node: Node| node.document().input_text()[node.range()].to_owned();
    let driver = children(disk, "driver").next();
    let tuning = driver.map(|driver| attributes_but(driver, &["name", "type"])).unwrap_or_default();
    // Only qcow2 has such a cache.
    let suits = |part: &Node| format == "qcow2" || !part.has_tag_name("metadata_cache");
    let parts = String::from_iter(driver.iter().flat_map(Node::children).filter(suits).map(text_of));
    let mut lines = vec![
        // A file can't be passed through as a SCSI device.
        format!(
            "<disk type='file' device='disk'{}>",
            attributes_but(disk, &["type", "device", "rawio", "sgio"])
        ),
        format!("<driver name='qemu' type='{format}'{tuning}>{parts}</driver>"),
        format!("<source file='{}'/>", escaped(path)),
    ];
    let stays = |part: &Node| {
        part.is_element() && Some(*part) != driver && !OUTDATED.contains(&part.tag_name().name())
    };
    lines.extend(disk.children().filter(stays).map(text_of));
    lines.join("\n      ") + "\n    </disk>"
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
    assert_eq!(String::from_iter(fitted.lines().map(str::trim)), expected);
}
