//! Where libvirt keeps its own files. No command names its folders, and they depend on how it was built and started. But the
//! command line that it would give a guest shows them.

use std::{
    io::{Seek, Write},
    os::fd::AsFd,
    path::{Path, PathBuf},
};

use cairn_core::{Result, error};

use crate::{tools, virsh::Virsh};

/// The folder with the guests' private folders.
pub fn of_guests(virsh: &Virsh) -> Result<PathBuf> {
    let private = folder_with(virsh, "", "/master-key.aes")?;
    Ok(private.parent().unwrap_or(&private).into())
}

/// The folder with the UEFI variables of the guests whose definitions name no file for them.
pub fn of_variables(virsh: &Virsh) -> Result<PathBuf> {
    let loader = "<loader readonly='yes' type='pflash'>/dev/null</loader>";
    folder_with(virsh, loader, "/cairn_VARS.")
}

/// `in_os` goes into the `<os>` of a guest that is never defined.
fn folder_with(virsh: &Virsh, in_os: &str, file: &str) -> Result<PathBuf> {
    let command_line = |kind: &str| {
        let mut xml = tools::capture()?;
        // libvirt refuses UEFI without ACPI.
        let features = if in_os.is_empty() { "" } else { "<features><acpi/></features>" };
        write!(
            xml,
            "<domain type='{kind}'><name>cairn</name><memory>65536</memory><os><type>hvm</type>{in_os}</os>{features}</domain>"
        )?;
        xml.rewind()?;
        virsh.run_alone(&["domxml-to-native", "qemu-argv", "/dev/stdin"], Some(xml.as_fd()))
    };
    let line = command_line("qemu").or_else(|_| command_line("kvm"))?;
    let folder = line.split_once(file).and_then(|(before, _)| {
        let starts = [r#"":""#, "file="].map(|mark| before.rfind(mark).map(|at| at + mark.len()));
        Some(Path::new(&before[starts.into_iter().max()??..]))
    });
    let folder = folder.filter(|it| it.is_absolute()).map(Into::into);
    folder.ok_or_else(|| error!(Io, "libvirt doesn't say where it keeps its files"))
}
