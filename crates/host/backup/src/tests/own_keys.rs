//! Cairn's own keys stay out of a snapshot.

use std::{fs, os::unix::fs::symlink};

use super::*;
use crate::{OwnKeys, source::KeysBefore};

const KEY: &str = "own = \"0123456789abcdef0123456789abcdef0123456789abcdef\"";

fn keeping_keys_in(host: &Host, names: &[&str]) -> Filter {
    Filter { own_keys: OwnKeys::at(names.iter().map(|name| host.path(name)).collect()), ..Filter::default() }
}

#[test]
fn a_key_is_left_out_under_every_name_even_if_the_parent_has_it() {
    let mut host = Host::new();
    for name in ["all/etc/credential.toml", "all/root/web1.toml"] {
        host.write(name, KEY);
    }
    host.write("all/root/other.toml", KEY.replace('0', "1"));
    fs::hard_link(host.path("all/etc/credential.toml"), host.path("all/root/linked")).unwrap();
    symlink("credential.toml", host.path("all/etc/symlink")).unwrap();
    host.back_up_only(&["all"], Filter::default());
    let filter = keeping_keys_in(&host, &["all/etc/credential.toml"]);
    assert!(host.back_up_only(&["all"], filter).flaws.is_empty());
    assert_eq!(host.saved_names(), ["all", "all/etc", "all/etc/symlink", "all/root", "all/root/other.toml"]);
}

#[test]
fn a_key_that_is_named_is_left_out_with_no_flaw() {
    let mut host = Host::new();
    host.write("credential.toml", KEY);
    host.write("data", "data");
    symlink("credential.toml", host.path("link")).unwrap();
    let filter = keeping_keys_in(&host, &["credential.toml"]);
    assert_eq!(host.back_up_only(&["credential.toml", "data", "link"], filter).flaws, [] as [&str; 0]);
    assert_eq!(host.saved_names(), ["data"]);
}

#[test]
fn a_key_that_comes_or_changes_during_the_backup_is_known_by_its_path() {
    let mut host = Host::new();
    host.write("etc/credential.toml", KEY);
    let filter = keeping_keys_in(&host, &["etc/credential.toml", "etc/mirror.env"]);
    host.write("etc/credential.toml", "rotated");
    host.write("etc/mirror.env", KEY.repeat(2));
    host.back_up_only(&["etc"], filter);
    assert_eq!(host.saved_names(), ["etc"]);
}

#[test]
fn a_file_that_is_too_short_for_a_key_hides_no_other() {
    let mut host = Host::new();
    for name in ["etc/mirror.env", "etc/empty"] {
        host.write(name, "");
    }
    let filter = keeping_keys_in(&host, &["etc/mirror.env"]);
    host.back_up_only(&["etc"], filter);
    assert_eq!(host.saved_names(), ["etc", "etc/empty"]);
}

/// A stand-in, of which the real judge has its own test.
fn credential(padding: usize) -> String {
    format!("# A credential\nversion = 1\nnodes = '{}'\nprivate_key = 'ours'\n", "n".repeat(padding))
}

impl Host {
    fn back_up_without_credentials(&mut self, before: Option<KeysBefore>) -> Outcome {
        let known = cairn_source::credentials::ClusterCredentials::new(|text| text.ends_with("'ours'\n"));
        let filter = Filter { own_keys: OwnKeys::default().and(known), ..Filter::default() };
        let source = Source::files(&[self.path("")], filter).unwrap();
        *source.as_files().unwrap().keys_before.lock() = before;
        self.try_back_up(&source).unwrap()
    }
}

#[test]
fn no_byte_of_a_credential_is_stored_whatever_its_name_and_size() {
    let mut host = Host::new();
    host.write("small", credential(1000));
    host.write("wide", credential(100_000));
    host.write("theirs", credential(1000).replace("ours", "theirs").replace('n', "m"));
    let outcome = host.back_up_without_credentials(None);
    assert_eq!(
        (host.saved_names(), outcome.left_out),
        (vec!["theirs".into()], vec!["small".into(), "wide".into()])
    );
    assert_eq!((outcome.flaws.len(), outcome.totals.0), (0, 1));
    assert!(
        !host.store.chunks.lock().values().any(|chunk| chunk.content.windows(16).any(|it| it == [b'n'; 16]))
    );
}

#[test]
fn a_credential_that_the_parent_has_is_left_out_and_named_once() {
    let mut host = Host::new();
    host.write("copy", credential(1000));
    host.write("notes", format!("{}and more", credential(1000)));
    next_tick();
    host.back_up();
    let outcome = host.back_up_without_credentials(Some(KeysBefore::default()));
    assert_eq!((host.saved_names(), outcome.left_out), (vec!["notes".into()], vec!["copy".into()]));
    assert_eq!(outcome.read, ["copy"]);
    let gaps = Some([host.path("copy").as_os_str().as_bytes().to_vec()].into());
    let outcome = host.back_up_without_credentials(Some(KeysBefore { has_no_credentials: true, gaps }));
    assert_eq!((host.saved_names(), outcome.left_out), (vec!["notes".into()], vec![]));
}
