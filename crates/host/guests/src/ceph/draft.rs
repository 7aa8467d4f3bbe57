//! A new image that a restore writes. It has another name until it is whole.

use std::{
    io::{self, PipeWriter, Write},
    os::fd::AsFd,
};

use cairn_core::{Context, Result, ensure};

use super::{
    RbdImage,
    tool::{Rbd, Running},
};
use crate::tools::random;

/// A draft's name is the image's, this, and a random number.
pub(super) const DRAFT: &str = ".cairn-draft-";
/// It is the usual size of an object, and no write crosses a multiple of it.
const STRETCH_BYTES: u64 = 4 << 20;

/// Dropping it removes the draft, unless that has got its name.
pub struct Draft {
    rbd: Rbd,
    wanted: RbdImage,
    /// `rbd import-diff` writes only the ranges that it is given, and many at once.
    import: Option<(PipeWriter, Running)>,
    stretch: Vec<u8>,
    start: u64,
    is_named: bool,
}

impl Draft {
    /// Fails if the name is taken. It also removes the drafts that killed restores have left for it.
    pub fn make_way(wanted: &RbdImage) -> Result<()> {
        let names = Rbd::new(wanted.clone()).siblings()?;
        ensure!(
            !names.contains(&wanted.name),
            Invalid,
            "{wanted} exists, and a guest may be running from it; restore to another name, or rename that image first"
        );
        for name in names {
            let number = name.strip_prefix(&wanted.name).and_then(|rest| rest.strip_prefix(DRAFT));
            if number.is_some_and(|number| number.len() == 16 && u64::from_str_radix(number, 16).is_ok()) {
                // Ceph refuses this for as long as another restore has the draft open.
                let _ = remove(&Rbd::new(wanted.sibling(name)));
            }
        }
        Ok(())
    }

    pub fn begin(wanted: &RbdImage, bytes: u64) -> Result<Self> {
        let rbd = Rbd::new(wanted.sibling(format!("{}{DRAFT}{}", wanted.name, random())));
        let mut draft = Self {
            rbd,
            wanted: wanted.clone(),
            import: None,
            stretch: Vec::new(),
            start: 0,
            is_named: false,
        };
        draft.rbd.run(&["create", &format!("--size={bytes}B")])?;
        let (reader, mut writer) = io::pipe()?;
        let _ = rustix::pipe::fcntl_setpipe_size(&writer, 1 << 20);
        writer.write_all(b"rbd diff v1\n")?;
        draft.import = Some((
            writer,
            draft.rbd.start(&["import-diff", "--no-progress", "--path=-"], Some(reader.as_fd()))?,
        ));
        Ok(draft)
    }

    /// The bytes arrive in order. What lies between them reads as zeros.
    pub fn write(&mut self, mut offset: u64, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            if offset != self.start + self.stretch.len() as u64 || offset.is_multiple_of(STRETCH_BYTES) {
                self.send()?;
                self.start = offset;
            }
            let (now, later) =
                bytes.split_at(bytes.len().min((STRETCH_BYTES - offset % STRETCH_BYTES) as usize));
            self.stretch.extend_from_slice(now);
            (offset, bytes) = (offset + now.len() as u64, later);
        }
        Ok(())
    }

    fn send(&mut self) -> io::Result<()> {
        if self.stretch.is_empty() {
            return Ok(());
        }
        let head =
            [&b"w"[..], &self.start.to_le_bytes(), &(self.stretch.len() as u64).to_le_bytes()].concat();
        let (pipe, _) = self.import.as_mut().ok_or(io::ErrorKind::BrokenPipe)?;
        let sent = pipe.write_all(&head).and_then(|()| pipe.write_all(&self.stretch));
        self.stretch.clear();
        // `rbd` knows better why it has stopped reading.
        sent.map_err(|cause| {
            self.end_import().map_or_else(|cause| io::Error::other(cause.message), |()| cause)
        })
    }

    fn end_import(&mut self) -> Result<()> {
        self.import.take().map_or(Ok(()), |(pipe, running)| {
            drop(pipe);
            running.wait().map(drop)
        })
    }

    /// Waits until Ceph has all of it.
    pub fn finish(&mut self) -> Result<()> {
        self.send()?;
        let ended = self.import.as_mut().map_or(Ok(()), |(pipe, _)| pipe.write_all(b"e"));
        self.end_import().and(ended.map_err(Into::into))
    }

    /// Ceph refuses a name that exists by now.
    pub fn name(mut self) -> Result<()> {
        let RbdImage { pool, namespace, name, .. } = &self.wanted;
        let mut words = vec!["rename".into(), format!("--dest-pool={pool}"), format!("--dest={name}")];
        words.extend((!namespace.is_empty()).then(|| format!("--dest-namespace={namespace}")));
        let renamed = self.rbd.run(&Vec::from_iter(words.iter().map(String::as_str)));
        renamed.context(|| format!("can't make {}", self.wanted))?;
        self.is_named = true;
        Ok(())
    }
}

fn remove(rbd: &Rbd) -> Result<()> {
    rbd.start(&["remove", "--no-progress"], None)?.wait().map(drop)
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.is_named {
            // If the import were killed, Ceph would count the draft as open for half a minute more.
            let _ = self.end_import();
            let _ = remove(&self.rbd);
        }
    }
}
