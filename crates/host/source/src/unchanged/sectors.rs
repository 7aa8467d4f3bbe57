//! Lists where a file of ext4 or XFS lies on its device, and finds those places that nothing has been written to.

use std::{
    fs::{self, File},
    ops::Range,
    os::fd::AsFd,
    path::Path,
};

use cairn_sys::file_map::{self, LAST, MERGED, SHARED};
use rustix::fs::{AtFlags, IFlags, StatxAttributes, StatxFlags, ioctl_getflags, statx};

use super::list::{self, List, Place};
use crate::{
    device,
    watch::{self, Mark},
};

/// Whether each write to the file goes to its places on this device, as a request, by the time that it is synced.
pub fn is_written_in_place(file: &File, kind: &str, device: u64) -> Option<bool> {
    let found = statx(file, c"", AtFlags::EMPTY_PATH, StatxFlags::empty()).ok()?;
    let is_elsewhere = if kind == "xfs" {
        file_map::is_realtime(file.as_fd()).ok()?
    } else {
        let options = fs::read_to_string(format!("/proc/fs/ext4/{}/options", device::name(device)?)).ok()?;
        options.lines().any(|option| option == "data=journal")
            || ioctl_getflags(file).ok()?.contains(IFlags::JOURNALING)
    };
    Some(!is_elsewhere && !found.stx_attributes.contains(StatxAttributes::DAX))
}

/// The file must have been synced. Extents that are unwritten, delayed or encoded are left out. So are those
/// that another file shares, unless `with_shared`.
pub fn list(file: &File, with_shared: bool) -> Option<List> {
    let (mut list, plain) = (List::default(), LAST | MERGED | if with_shared { SHARED } else { 0 });
    let add = |found: file_map::Mapping| {
        let place = Place { start: found.offset, len: found.len, extent: (0, 0), within: found.address };
        found.flags & !plain != 0 || list.push(place)
    };
    file_map::each(file.as_fd(), add).ok()?;
    Some(list)
}

/// Those ranges of the file, among `places`, whose sectors the service has seen no write to since `mark`.
pub fn unwritten(
    socket: &Path,
    device: u64,
    mark: Mark,
    mut places: impl Iterator<Item = Place>,
) -> Option<Vec<Range<u64>>> {
    let mut unwritten = Vec::new();
    loop {
        let batch = Vec::from_iter(places.by_ref().take(watch::MOST_RANGES));
        let ranges = batch.iter().map(|place| place.within..place.within + place.len).collect();
        let answers = watch::unwritten(socket, device, mark, ranges)?;
        for (place, ranges) in batch.iter().zip(answers) {
            for range in ranges {
                let [start, end] = [range.start, range.end].map(|offset| place.start + offset.min(place.len));
                list::append(&mut unwritten, start..end);
            }
        }
        if batch.len() < watch::MOST_RANGES {
            return Some(unwritten);
        }
    }
}
