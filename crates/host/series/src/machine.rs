//! Tells apart the machines that share a credential, as clones do.

use std::fs;

use cairn_core::escape;
use cairn_format::keys::HostKeys;

/// Cloning may leave any one of the name and these unchanged, but hardly all. Only root can read the second.
const ID_FILES: [&str; 2] = ["/etc/machine-id", "/sys/class/dmi/id/product_uuid"];

/// Such as `web1.3fa2b1c0`. The ids are hashed with a key, as machine-id(5) asks.
pub fn this_machine(keys: &HostKeys) -> String {
    let name = fs::read("/proc/sys/kernel/hostname").unwrap_or_default();
    let ids = ID_FILES.map(|file| fs::read(file).unwrap_or_default().trim_ascii().to_vec());
    format!("{}.{:08x}", escape(name.trim_ascii()), super::hash(keys, "machine", &ids) as u32)
}
