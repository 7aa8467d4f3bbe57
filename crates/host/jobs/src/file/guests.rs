//! A job with `guests`.

use std::ops::Range;

use super::{Mistake, Written, refuse, spans, value, whole_path};
use crate::{Files, Guests, Holding, Input};

impl Written {
    /// `None` for any other job. `files` has what the job says about files.
    pub(super) fn guests(&self, files: &Files, header: &Range<usize>) -> Result<Option<Input>, Mistake> {
        let Some(hypervisor) = value(&self.guests, str::parse)? else {
            let of_guests = spans(self.skip.iter().chain(&self.scratch)).chain(spans(&self.freeze));
            return refuse(of_guests, "this needs `guests`").map(|()| None);
        };
        let commands = [&self.dump, &self.for_each_from, &self.before, &self.after].into_iter().flatten();
        refuse(
            spans(self.paths.iter().chain(&self.for_each).chain(&self.save_as))
                .chain(spans(commands))
                .chain((*files != Files::default()).then(|| header.clone())),
            "a job with `guests` reads no files and runs no commands; make another job for those",
        )?;
        let freezes = self.freeze.as_ref().is_none_or(|freeze| *freeze.get_ref());
        let holding =
            Holding { scratch: value(&self.scratch, whole_path)?, skipped_disks: Vec::new(), freezes };
        let skipped = self.skip.iter().map(|name| name.get_ref().clone()).collect();
        Ok(Some(Input::Guests(Guests { hypervisor, skipped, holding, saved: Vec::new() })))
    }
}

#[test]
fn a_job_with_guests_has_nothing_else_to_save() {
    let problem =
        |lines: &str| super::parse(&format!("[[job]]\nname = 'a'\n{lines}"), true).err().map(|it| it.1);
    assert_eq!(problem("guests = 'libvirt'\nskip = ['b']\nscratch = '/s'\nfreeze = false"), None);
    for line in ["paths = ['/']", "dump = 'true'", "before = 'true'", "snapshot = true", "exclude = ['a']"] {
        assert!(problem(&format!("guests = 'libvirt'\n{line}")).unwrap().contains("another job"), "{line}");
    }
    assert!(problem("paths = ['/']\nfreeze = true").unwrap().contains("needs `guests`"));
}
