//! The options of `cairn backup --nbd`.

use std::{ffi::OsString, path::Path};

use cairn_content::image::{Address, Export};
use cairn_core::{Result, error};
use cairn_jobs::Input;

#[derive(clap::Args)]
#[group(skip)]
pub struct NbdOptions {
    /// Save a disk from nbd://HOST/EXPORT or nbd+unix:///EXPORT?socket=FILE. PATH is its name in the snapshot [default: /image/disk.raw]
    #[arg(long, value_name = "URI", conflicts_with_all = super::FILE_OPTIONS, conflicts_with_all = ["stdin_from_command", "time"])]
    pub nbd: Option<Address>,
    /// Read only what this dirty bitmap marks, if it was the last snapshot's --next-bitmap
    #[arg(long, value_name = "NAME", requires_all = ["nbd", "job"])]
    bitmap: Option<String>,
    /// The dirty bitmap that records all changes from this backup's moment on. Never use a name twice
    #[arg(long, value_name = "NAME", requires = "nbd")]
    next_bitmap: Option<String>,
    /// The name under which the export has --bitmap, if it is another
    #[arg(long, value_name = "NAME", requires = "bitmap")]
    exported_bitmap: Option<String>,
    /// The export has only the blocks that its bitmap marks, as under Proxmox. Fail if those don't suffice
    #[arg(long, requires = "bitmap")]
    marked_only: bool,
}

impl NbdOptions {
    /// `None` without `--nbd`.
    pub fn into_input(self, paths: &[OsString]) -> Result<Option<Input>> {
        let Self {
            nbd: Some(address),
            bitmap,
            next_bitmap,
            exported_bitmap: exported_as,
            marked_only: is_marked_only,
        } = self
        else {
            return Ok(None);
        };
        let path = Path::new("/").join(paths.first().map_or(Path::new("image/disk.raw"), Path::new));
        let folder = path.parent().filter(|folder| folder.parent().is_some() && paths.len() <= 1);
        let (folder, name) =
            folder.zip(path.file_name().and_then(|name| name.to_str())).ok_or_else(|| {
                error!(
                    Invalid,
                    "--nbd takes one PATH, with a folder and a file's name, such as vm101/vda.raw"
                )
            })?;
        let export = Export { name: name.into(), address, bitmap, exported_as, next_bitmap, is_marked_only };
        Ok(Some(Input::Nbd { folder: folder.into(), export }))
    }
}
