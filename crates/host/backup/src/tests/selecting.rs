//! Which files a backup takes.

use std::os::unix::fs::symlink;

use super::*;

fn host_with(names: &[&str]) -> Host {
    let host = Host::new();
    names.iter().for_each(|name| host.write(name, name));
    host
}

fn excluding(patterns: &[&str], files: &[PathBuf]) -> Result<Filter> {
    let patterns: Vec<String> = patterns.iter().map(|&pattern| pattern.into()).collect();
    Ok(Filter { patterns: Patterns::new(&patterns, files)?, ..Filter::default() })
}

#[test]
fn only_the_named_paths_and_the_way_to_them_are_saved() {
    let mut host = host_with(&["a/b/one", "a/b/two", "a/other", "c/three", "other"]);
    host.back_up_only(&["a/b/one", "a/b/../../c/", "c/three"], Filter::default());
    assert_eq!(host.saved_names(), ["a", "a/b", "a/b/one", "c", "c/three"]);
}

#[test]
fn a_missing_path_is_a_flaw_and_an_error_if_it_is_the_only_one() {
    let mut host = host_with(&["there"]);
    let flaws = host.back_up_only(&["there", "missing"], Filter::default()).flaws;
    assert!(flaws.len() == 1 && flaws[0].starts_with("missing: can't be read"));
    assert!(Source::files(&[host.path("missing")], Filter::default()).is_err());
}

#[test]
fn a_named_symlink_is_followed_and_one_inside_a_named_folder_is_not() {
    let mut host = host_with(&["real/inner/file", "outer/own"]);
    symlink("real", host.path("link")).unwrap();
    symlink("../real", host.path("outer/link")).unwrap();
    symlink("nowhere", host.path("dangling")).unwrap();
    assert!(host.back_up_only(&["link"], Filter::default()).flaws.is_empty());
    host.back_up_only(&["link", "dangling"], Filter::default());
    assert_eq!(host.saved_names(), ["dangling", "link", "link/inner", "link/inner/file"]);
    host.back_up_only(&["outer", "outer/link/inner"], Filter::default());
    assert_eq!(
        host.saved_names(),
        ["outer", "outer/link", "outer/own", "real", "real/inner", "real/inner/file"]
    );
}

#[test]
fn patterns_exclude_at_any_depth_but_never_a_named_path() {
    let mut host = host_with(&[
        "a.tmp",
        "d/b.tmp",
        "d/keep.tmp",
        "d/x/y/z",
        "skip/named/in",
        "skip/other",
        "top",
        "d/top",
    ]);
    let anchored = host.path("top");
    let filter = excluding(&["*.tmp", "!keep.tmp", "x/y", "skip/", anchored.to_str().unwrap()], &[]).unwrap();
    host.back_up_only(&["", "skip/named"], filter);
    assert_eq!(
        host.saved_names(),
        ["d", "d/keep.tmp", "d/top", "d/x", "skip", "skip/named", "skip/named/in"]
    );
    host.back_up();
    host.assert_saved();
}

#[test]
fn exclude_files_may_have_a_bom_crlf_comments_and_blank_lines() {
    let mut host = host_with(&["one", "two", "three"]);
    host.write("list", "\u{feff}one\r\n\r\n# three\r  two \r\nlist");
    host.back_up_only(&[""], excluding(&[], &[host.path("list")]).unwrap());
    assert_eq!(host.saved_names(), ["three"]);
}

#[test]
fn a_tagged_cache_keeps_only_its_tag() {
    let mut host = host_with(&["cache/data", "unsigned/data", "unsigned/CACHEDIR.TAG"]);
    host.write("cache/CACHEDIR.TAG", "Signature: 8a477f597d28d172789f06886806bc55\n");
    host.back_up_only(&[""], Filter { skip_caches: true, ..Filter::default() });
    assert_eq!(
        host.saved_names(),
        ["cache", "cache/CACHEDIR.TAG", "unsigned", "unsigned/CACHEDIR.TAG", "unsigned/data"]
    );
}

#[test]
fn a_path_that_is_named_below_a_marked_folder_brings_no_neighbour() {
    let mut host = host_with(&["ann/.skip", "ann/docs/other", "ann/docs/wanted/file"]);
    host.back_up_only(
        &["", "ann/docs/wanted"],
        Filter { markers: [b".skip"[..].into()].into(), ..Filter::default() },
    );
    assert_eq!(
        host.saved_names(),
        ["ann", "ann/.skip", "ann/docs", "ann/docs/wanted", "ann/docs/wanted/file"]
    );
}

#[test]
fn the_backups_own_cache_is_left_out() {
    let mut host = host_with(&["file"]);
    host.cache = tempfile::tempdir_in(host.source.path()).unwrap();
    host.back_up();
    assert_eq!(host.saved_names(), ["file"]);
}

#[test]
fn a_folder_of_the_users_is_never_taken_for_the_cache_and_a_former_cache_is_taken_over() {
    let mut host = host_with(&["users/backup/index", "users/backup/trees-of-ours.txt"]);
    host.back_up();
    // Version 0.1 kept none.
    signatures::erase(host.cache.path()).unwrap();
    fs::create_dir(host.path("former")).unwrap();
    fs::rename(host.cache.path(), host.path("former/backup")).unwrap();
    let [users, former] = ["users", "former"].map(|name| cache::folder_in(&host.path(name)));
    assert!(!users.exists() && host.path("users/backup/index").exists());
    assert!(former.exists() && !host.path("former/backup").exists());
}

#[test]
fn a_hundred_thousand_paths_are_taken() {
    let host = host_with(&["there"]);
    let mut paths: Vec<_> = (0..100_000).map(|number| host.path(&number.to_string())).collect();
    paths.push(host.path("there"));
    assert_eq!(Source::files(&paths, Filter::default()).unwrap().paths.len(), paths.len());
}

#[test]
fn a_tagged_folder_is_named_on_the_night_that_it_drops_out() {
    let mut host = host_with(&["site/page"]);
    let skipping = || Filter { skip_caches: true, ..Filter::default() };
    assert!(host.back_up_only(&[""], skipping()).left_out.is_empty());
    for folder in ["site", "new"] {
        host.write(&format!("{folder}/CACHEDIR.TAG"), "Signature: 8a477f597d28d172789f06886806bc55\n");
        assert_eq!(host.back_up_only(&[""], skipping()).left_out, [folder]);
    }
    assert!(host.back_up_only(&[""], skipping()).left_out.is_empty());
}

#[test]
fn a_mirror_is_left_out_and_named_each_night_unless_it_is_asked_for() {
    let mut host = Host::new();
    host.write("mirror/manifests/0000001", "CRMM and more");
    ["mirror/packs/00/1", "mirror/notes", "game/manifests/0000001", "game/packs/1"]
        .iter()
        .for_each(|name| host.write(name, "other"));
    for _ in 0..2 {
        assert_eq!(host.back_up().left_out, ["mirror"]);
        let names = host.saved_names();
        assert_eq!(Vec::from_iter(names.iter().filter(|name| name.starts_with("mirror/"))), ["mirror/notes"]);
        assert!(names.contains(&"game/packs/1".into()));
    }
    assert_eq!(host.back_up_only(&["", "mirror"], Filter::default()).left_out, [""; 0]);
    host.assert_saved();
}

#[test]
fn a_folder_that_was_once_only_on_the_way_is_saved_with_its_flags() {
    let mut host = Host::new();
    host.write("db/main", "rows");
    if rig::shell(host.source.path(), "chattr +d db").is_none() {
        return eprintln!("skipped: it takes chattr, and a file system with flags");
    }
    next_tick();
    host.back_up_only(&["db/main"], Filter::default());
    host.back_up();
    assert_eq!(host.entry(&host.path("db")).flags() & 0x40, 0x40);
}

#[test]
fn a_link_that_a_user_plants_behind_roots_after_its_check_is_not_followed() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can make other users' files");
    }
    for (own, foreign) in [("site", "../bob"), ("site/dump", "../../bob/dump")] {
        let mut host = Host::new();
        ["ann/site/dump", "bob/dump"].iter().for_each(|name| host.write(name, noise(1, 2 << 20)));
        let top = host.path("");
        change_by(&top, &format!("chown -R 2001 ann; ln -s ann/{own} link; touch trigger"));
        // A small file is read after its neighbours were seen, and before folders and large files are opened.
        let mut swap =
            Some(format!("mv ann/{own} ann/away; ln -s {foreign} ann/{own}; chown -h 2001 ann/{own}"));
        host.on_open = Some(Box::new(move || swap.take().into_iter().for_each(|it| change_by(&top, &it))));
        let flaws = host.back_up_only(&["link", "trigger"], Filter::default()).flaws;
        assert_eq!(host.saved_names(), ["trigger"]);
        assert!(flaws.len() == 1 && flaws[0].contains("another user"), "{flaws:?}");
    }
}
