//! What a job's dumps are called in its snapshot.

use std::{
    ffi::OsStr,
    io::{self, Read},
    os::unix::ffi::OsStrExt,
};

/// A job's `save_as`.
pub enum Names {
    One(String),
    /// Each file's name has its item between `start` and `end`.
    Many {
        folder: String,
        start: String,
        end: String,
    },
}

impl Names {
    pub fn parse(text: &str, has_list: bool) -> Result<Self, &'static str> {
        let (folder, name) = text.rsplit_once('/').unwrap_or_default();
        if text.split('/').skip(1).any(|name| ["", ".", ".."].contains(&name)) {
            return Err("write a file's path, such as /databases/shop.sql");
        }
        match name.split_once("{}") {
            Some((start, end)) if has_list && !folder.is_empty() && text.matches("{}").count() == 1 => {
                Ok(Self::Many { folder: folder.into(), start: start.into(), end: end.into() })
            }
            _ if has_list => {
                Err("write a folder, and a file's name with {} for the item, such as /databases/{}.sql")
            }
            _ if text.contains("{}") => Err("{} needs a list in `for_each` or `for_each_from`"),
            _ => Ok(Self::One(text.into())),
        }
    }

    /// The path of the snapshot as a whole. It stays the same while items come and go.
    pub fn path(&self) -> &str {
        let (Self::One(path) | Self::Many { folder: path, .. }) = self;
        path
    }
}

/// Customers name their databases, so an item may hold anything. No two items give the same name.
pub fn file_name(start: &str, item: &OsStr, end: &str) -> Vec<u8> {
    let mut name = Vec::from(start);
    for &byte in item.as_bytes() {
        match byte == b'/' || byte == b'%' || (byte == b'.' && name.is_empty()) {
            true => name.extend(format!("%{byte:02X}").bytes()),
            false => name.push(byte),
        }
    }
    name.extend(end.bytes());
    name
}

/// An item whose name no restore could give a file fails, as a dump that broke does.
pub fn unless_unfit(name: &[u8], dump: impl Read + Send + 'static) -> Box<dyn Read + Send> {
    struct Unfit;
    impl Read for Unfit {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(io::Error::other("no file can have this name; change `save_as`, or the item"))
        }
    }
    if matches!(name, b"" | b"." | b"..") || name.len() > 255 || name.contains(&0) {
        Box::new(Unfit)
    } else {
        Box::new(dump)
    }
}
