//! Cairn's own keys stay out of a snapshot.

use std::{fs, os::unix::fs::symlink};

use super::*;
use crate::OwnKeys;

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
