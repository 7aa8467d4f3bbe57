//! The names that known bytes get. Other names would share nothing with what is already stored.

use std::os::unix::fs::FileExt;

use cairn_format::tree::{DirectoryBuilder, Time};

use super::*;

impl Host {
    /// The id of the source's listing, without what differs from one machine to the next.
    fn root_id(&self) -> String {
        let (mut builder, mut nodes) = (DirectoryBuilder::default(), Vec::new());
        for entry in self.saved().into_values() {
            let entry =
                Entry { uid: 0, gid: 0, mtime: Time::default(), xattrs: Vec::new(), stamp: None, ..entry };
            builder.push(&KEYS, entry, &mut nodes);
        }
        format!("{:016x}", builder.finish(&KEYS, &mut nodes).id.prefix())
    }
}

#[test]
fn four_nights_of_known_files_give_known_roots() {
    let mut host = Host::open_to_all();
    let sizes = [("empty", 0), ("tiny", 200), ("small", 700), ("secret", 9000), ("log", 50_000)];
    sizes.iter().for_each(|(name, len)| host.write_public(name, *len));
    host.set_mode("secret", 0o600);
    host.write_public("sections", 1300 << 10);
    host.write_public("table", 400 << 10);
    let open = |host: &Host, name| fs::File::options().write(true).open(host.path(name)).unwrap();
    let mut night = |night: u64| {
        open(&host, "log").write_all_at(&noise(night, 300), 50_000 + night * 300).unwrap();
        let table = open(&host, "table");
        (night..400 << 10).step_by(701).for_each(|offset| table.write_all_at(b"x", offset).unwrap());
        host.back_up();
        host.assert_saved();
        host.root_id()
    };
    assert_eq!(
        [0, 1, 2, 3].map(&mut night),
        ["d01e12f4d1253063", "147baa555b49e926", "8edf05617e997aac", "6a83447244ab3078"]
    );
    let table = host.extents(host.entry(&host.path("table")).kind.extent().unwrap());
    assert!(table.iter().any(|region| region.patch.is_some()));
}
