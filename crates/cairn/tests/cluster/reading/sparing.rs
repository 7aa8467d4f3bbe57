//! What a restore or a dump leaves unless it is told otherwise, and what it says of that.

use anyhow::Result;

use cairn_lab::fleet::noise;

use super::{Scene, checking::rot_chunk, script, script_with_fuse, targets::shell_as_root};

#[test]
fn behind_a_parent_that_has_become_a_symlink_files_are_only_added() -> Result<()> {
    script(
        r#"put current/public/page current/public/lost; cairn backup current/public
        mv current one; put two/public/page two/public/upload; ln -s two current
        fails in_place --delete 2>../said; grep -- --strip-prefix ../said
        grep two/public/page two/public/page; [ -e two/public/upload -a -e two/public/lost ]
        cairn restore latest two --strip-prefix $W/current --delete; diff -r one two"#,
    )
}

#[test]
fn a_file_that_was_saved_torn_replaces_nothing_unasked() -> Result<()> {
    script(
        r#"put site/page; head -c 1M /dev/urandom >site/table; code=0
        # The file changes after each read of it, so no try finds it still.
        strace -f -o ../trace -P $W/site/table -e trace=read,pread64,preadv2 -e inject=read,pread64,preadv2:signal=STOP "$0" backup site & tracer=$!
        while kill -0 $tracer; do
            head -c 99 /dev/urandom | dd of=site/table conv=notrunc status=none; kill -CONT $(cat /proc/$tracer/task/$tracer/children) || :
        done 2>/dev/null
        wait $tracer || code=$?; [ $code = 3 ]; echo sound >site/table; rm site/page
        for options in --dry-run '' --delete '--overwrite always'; do
            fails in_place $options 2>../said; grep 'table: not replaced.*--despite-damage' ../said; grep -x sound site/table
        done
        [ -e site/page ]; in_place --despite-damage; [ $(stat -c %s site/table) = 1048576 ]
        rm site/table; in_place; [ -s site/table ]; in_place"#,
    )
}

#[test]
fn a_bad_copy_that_the_snapshot_has_no_room_to_name_replaces_nothing_unasked() -> Result<()> {
    // The placeholder of a killed restore is a bad copy too, and needs no race.
    script(
        r#"put site/page site/lost; long=$(printf %0200d 0)
        for number in $(seq 100 299); do ln -s /dev/null/cairn-has-not-finished-restoring-this site/$long$number; done
        code=0; cairn backup site 2>/dev/null || code=$?; [ $code = 3 ]
        last=site/${long}299; rm $last site/lost; echo sound >$last
        fails in_place --exclude '0*[0-8]' 2>../said; grep '299: not replaced.*too many.*--despite-damage' ../said
        grep -x sound $last; [ -e site/lost ]
        echo hacked >site/page; in_place --path $W/site/page --despite-damage 2>/dev/null; grep -x site/page site/page"#,
    )
}

#[test]
fn any_number_of_unreadable_files_holds_no_other_back() -> Result<()> {
    script(
        r#"put site/page; long=$(printf %0200d 0); (cd site; seq -f $long%g 100 299 | xargs touch; chmod 0 0*)
        code=0; setpriv --bounding-set -dac_override,-dac_read_search "$0" backup site 2>/dev/null || code=$?; [ $code = 3 ]
        echo hacked >site/page; in_place 2>../said; grep "doesn't name" ../said; grep -x site/page site/page"#,
    )
}

#[test]
fn a_folders_operator_is_held_back_only_by_unnamed_bad_copies() -> Result<()> {
    script(
        r#"put site/ann/page; mkdir site/bob; long=$(printf %0200d 0); (cd site/bob; seq -f $long%g 100 299 | xargs touch; chmod 0 0*)
        as_new_operator() {
            admin operator add $1 --role restore --host web --path $W/site/ann --out ../$1.toml
            cairn --config ../$1.toml restore latest $W --strip-prefix $W --path $W/site/ann
        }
        code=0; setpriv --bounding-set -dac_override,-dac_read_search "$0" backup site 2>/dev/null || code=$?; [ $code = 3 ]
        echo hacked >site/ann/page; as_new_operator one; grep -x site/ann/page site/ann/page
        for file in site/bob/*; do ln -sf /dev/null/cairn-has-not-finished-restoring-this $file; done
        code=0; cairn backup site 2>/dev/null || code=$?; [ $code = 3 ]
        echo sound >site/ann/page; fails as_new_operator two 2>../said; grep 'not replaced.*too many' ../said; grep -x sound site/ann/page"#,
    )
}

#[test]
fn a_dry_run_names_the_paths_of_the_target() -> Result<()> {
    script(
        r#"put home/acme/page home/zenith/page; cairn backup home
        for target in home $W/home home/acme/..; do
            cairn restore latest $target --strip-prefix $W/home/acme --delete --dry-run >../said
            grep -x -- "- $W/home/zenith/page" ../said; grep -x "+ $W/home/page" ../said
        done
        cairn --json restore latest new --dry-run | holds "any(.changes[]; .path == \"$W/new$W/home/acme/page\")""#,
    )
}

#[test]
fn a_letter_in_a_pattern_matches_no_letter_with_an_accent() -> Result<()> {
    script(
        r#"composed=$(printf '\303\251') decomposed=$(printf 'e\314\201')
        put www/rene/page www/ren$composed/page www/ren${decomposed}2/page www/cach$composed www/$composed$composed; cairn backup www
        for page in www/ren*/page; do echo today >$page; done
        in_place --delete --exclude "$W/www/*" --exclude "!$W/www/rene*"; [ "$(grep -L today www/ren*/page)" = www/rene/page ]
        rm -r www; in_place --exclude '*cache*' --exclude "$composed$decomposed"; [ -e www/cach$composed -a ! -e www/$composed$composed ]"#,
    )
}

#[test]
fn files_that_are_deleted_on_a_share_are_named() -> Result<()> {
    script_with_fuse(
        r#"put server/page; mkdir site; bindfs server site; trap 'umount -l site' EXIT; cairn backup site; put site/log
        in_place --delete 2>../said; grep 'site/log is deleted or replaced on a share' ../said"#,
    )
}

#[test]
fn a_dump_that_would_stop_halfway_leaves_a_disk_as_it_is() -> Result<()> {
    let (scene, rotten) = (Scene::new()?, noise(1, 9000));
    scene.write("folder/a", &noise(0, 1 << 20))?;
    scene.write("folder/b", &rotten)?;
    scene.write("large", &noise(2, 5 << 20))?;
    scene.back_up()?;
    rot_chunk(&scene, &rotten)?;
    let script = r#"head -c 4M /dev/urandom >volume; cp volume before; device=$(losetup --find --show volume); trap 'losetup -d $device' EXIT
        refused() { if "$0" dump latest "$@" >$device 2>said; then false; fi; }
        refused "$1/folder"; grep -- --despite-damage said; cmp $device before
        refused "$1/large" --despite-damage; grep 'use a larger one' said; cmp $device before
        refused "$1/folder" --despite-damage; if cmp $device before; then false; fi"#;
    shell_as_root(&scene, script)?.map_or(Ok(()), |finished| finished.ok().map(drop))
}

#[test]
fn a_folder_that_is_spared_for_a_new_marker_is_named() -> Result<()> {
    script(
        r#"tag() { mkdir -p $1; echo 'Signature: 8a477f597d28d172789f06886806bc55' >$1/CACHEDIR.TAG; put $1/shell; }
        put site/www/page; tag site/cache; cairn backup site --exclude-caches; tag site/www; tag site/new
        for options in --dry-run ''; do
            in_place --delete $options 2>../said; [ $(grep -c marker ../said) = 2 ]; grep site/www: ../said; grep site/new: ../said
        done"#,
    )
}

#[test]
fn a_store_above_the_target_is_found_without_proc() -> Result<()> {
    script(
        r#"put site/page; cairn backup site; admin mirror push file://$W/mirror; put mirror/notes/own
        mount -t tmpfs none /proc; fails cairn restore latest mirror/notes --strip-prefix $W/site --delete; [ -e mirror/notes/own ]
        put plain/own; cairn restore latest plain --strip-prefix $W/site --delete; [ ! -e plain/own ]"#,
    )
}

#[test]
fn a_kernel_that_gives_no_leases_is_named() -> Result<()> {
    script(
        r#"put site/page; cairn backup site; echo defaced >site/page
        fails strace -f -o /dev/null -P $W/site/page -e trace=fcntl -e inject=fcntl:error=EINVAL "$0" restore latest $W --strip-prefix $W 2>../said
        grep 'leases-enable.*--overwrite always' ../said"#,
    )
}

#[test]
fn the_latest_of_a_job_is_no_empty_snapshot_of_a_rebuilt_host() -> Result<()> {
    script(
        r#"put home/ann/page; cairn backup --job homes --machine before home; rm -r home/ann
        cairn backup --job homes --machine after home; cairn restore latest ../out --job homes; [ -e ../out$W/home/ann/page ]"#,
    )
}

#[test]
fn the_guides_block_rolls_back_a_database_whose_folder_is_a_symlink() -> Result<()> {
    let guide = include_str!("../../../../../docs/volumes.md");
    let block = guide.split("## Restore a database").nth(1).and_then(|rest| rest.split("```").nth(1));
    let block = block
        .unwrap_or_default()
        .replacen("sh", "", 1)
        .replace("/var/lib", "$W/host")
        .replace("SNAPSHOT", "latest");
    script(&format!(
        r#"cat >../block <<'END'
{block}
END
        put host/disk/table; ln -s disk host/mysql
        for named in host host/mysql; do
            cairn backup $named; echo broken >host/disk/table
            W=$W PATH=$(dirname "$0"):$PATH bash ../block; grep host/disk/table host/mysql/table; [ -L host/mysql ]; rm -r host/disk-old
        done"#
    ))
}
