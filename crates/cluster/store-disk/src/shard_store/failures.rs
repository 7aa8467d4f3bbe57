//! What a failure to read or remove a file says of the disk.

use std::io;

use cairn_core::{Error, ErrorKind, Result, error};
use cairn_env::Disk;

/// Whether the medium has lost the bytes. Running out of descriptors, say, mustn't pass for a loss.
pub fn is_damage(error: &io::Error) -> bool {
    // EIO, the block layer's ENODATA and EILSEQ, and what ext4 and XFS give for bad metadata: EBADMSG and EUCLEAN.
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
        || matches!(error.raw_os_error(), Some(5 | 61 | 84 | 74 | 117))
}

/// Whether a shard whose read has failed so mustn't be counted on. The block layer has many more codes than [`is_damage`]
/// knows, such as those of a timeout and of a broken link, so only a shortage is excused.
pub fn is_failed_read(error: &io::Error) -> bool {
    is_damage(error) || (error.raw_os_error().is_some() && !cairn_env::is_shortage(error))
}

/// Whether a folder isn't there and can't be made, because its disk is too full or may not be written to.
pub fn is_refused_folder(error: &io::Error) -> bool {
    use io::ErrorKind::{PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    matches!(error.kind(), PermissionDenied | QuotaExceeded | ReadOnlyFilesystem | StorageFull)
}

/// A shortage of descriptors or memory is `Unavailable`, so that it isn't held against the disk.
pub fn from_io(error: io::Error) -> Error {
    if cairn_env::is_shortage(&error) { error!(Unavailable, "{error}") } else { error.into() }
}

/// `None` for bytes that don't decode. What a later build wrote is not damage, and stays an error.
pub fn unless_damaged<T>(decoded: Result<T>) -> Result<Option<T>> {
    match decoded {
        Err(error) if error.is(ErrorKind::Newer) => Err(error),
        decoded => Ok(decoded.ok()),
    }
}

pub fn remove_if_there(folder: &dyn Disk, name: &str) -> io::Result<()> {
    folder
        .remove(name)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
