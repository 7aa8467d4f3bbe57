//! Readers whose target, machine or snapshot gets in their way.

use anyhow::Result;

use super::{script, script_with_fuse};

/// A failed write leaves the same difference between the cache and the disk.
#[test]
fn a_file_that_is_right_only_in_the_page_cache_is_written_anew() -> Result<()> {
    script(
        r#"mkdir site srv; yes good | head -c 40000 >site/page; cairn backup site
        truncate -s 16M disk; mkfs.ext4 -q -b 4096 disk; mount -o loop disk srv; cp -a site srv; sync -f srv
        echo spoilt | dd of=disk seek=$(grep -abo -m 1 good disk | cut -d: -f1) oflag=seek_bytes conv=notrunc
        cairn restore latest srv --strip-prefix $W
        umount srv; mount -o loop disk srv; cmp site/page srv/site/page"#,
    )
}

#[test]
fn a_rollback_needs_no_room_for_all_the_files_that_it_replaces() -> Result<()> {
    script(
        "mkdir site; mount -t tmpfs -o size=38M site site
        head -c 30M /dev/urandom | split -b 100k - site/; sum=$(cat site/* | cksum); cairn backup site
        head -c 30M /dev/zero | split -b 100k - site/; in_place; [ \"$(cat site/* | cksum)\" = \"$sum\" ]",
    )
}

#[test]
fn many_file_systems_do_not_use_up_the_descriptors() -> Result<()> {
    script(
        r#"for home in $(seq 150); do mkdir -p home/$home; mount -t tmpfs home home/$home; echo saved >home/$home/page; done
        cairn backup home/*; rm home/*/page
        (ulimit -n 128; in_place); [ $(cat home/*/page | wc -l) = 150 ]"#,
    )
}

/// A rename costs the kernel a step for each folder above, and so does each name in a path.
#[test]
fn a_deep_chain_with_files_is_restored_in_a_few_steps_for_each_level() -> Result<()> {
    script(
        r#"mkdir srv; mount -t tmpfs -o nr_inodes=0 srv srv; mkdir srv/site
        (cd srv/site; python3 -c "import os; [(open('f', 'w').close(), os.mkdir('a'), os.chdir('a')) for _ in range(8000)]")
        cairn backup srv/site
        strace -f --seccomp-bpf -s 5000 -o ../trace -e trace=openat,openat2,renameat2 "$0" restore latest srv/out
        [ $(find srv/out -name f -printf . | wc -c) = 8000 ]; [ $(grep -c 'renameat2(' ../trace) -lt 300 ]
        [ $(grep -o 'a[/"]\|"[.][.]"' ../trace | wc -l) -lt $((20 * 8000)) ]"#,
    )
}

#[test]
fn a_file_over_the_limit_on_size_fails_alone() -> Result<()> {
    script(
        r#"put site/index; head -c 3M /dev/urandom >site/archive; cairn backup site; rm site/*
        fails prlimit --fsize=2000000 "$0" restore latest $W --strip-prefix $W; [ $(ls -A site) = index ]"#,
    )
}

#[test]
fn a_second_restore_adds_missing_links_and_leaves_no_draft() -> Result<()> {
    script(
        r#"put src/a; mkdir src/far; for name in b far/c far/d; do ln src/a src/$name; done; cairn backup src
        rm src/b; in_place --overwrite never; [ src/a -ef src/b ]
        mount -t tmpfs far src/far; in_place; in_place; [ "$(ls -A src/far | xargs)" = 'c d' ]"#,
    )
}

#[test]
fn a_restore_that_ends_early_leaves_new_folders_with_their_modes() -> Result<()> {
    script(
        "mkdir -p site/locked out; head -c 3M /dev/urandom >site/locked/video; chmod 555 site/locked; cairn backup site
        mount -t tmpfs -o size=1M out out; fails cairn restore latest out --strip-prefix $W/site
        [ $(stat -c %a out/locked) = 555 ]",
    )
}

#[test]
fn a_dry_run_names_a_full_folder_in_the_way_and_marks_all_names_of_a_file_alike() -> Result<()> {
    script(
        r#"put site/config site/lib; ln site/lib site/lib2; cairn backup site
        chmod 600 site/lib; rm site/config; put site/config/main
        fails in_place --dry-run >../said; grep "^U $W/site/lib2" ../said; in_place --dry-run --delete"#,
    )
}

#[test]
fn find_calls_no_file_gone_that_may_be_among_the_unnamed_flaws() -> Result<()> {
    script(
        r#"mkdir books; for number in $(seq 300); do echo text >books/$(printf %0200d $number).pdf; done
        back_up() { setpriv --bounding-set=-dac_override,-dac_read_search "$0" backup books; }
        back_up; chmod 0 books/*; back_up 2>/dev/null || [ $? = 3 ]
        cairn --json find '*.pdf' | holds 'length == 300 and all(.unknown and (.gone | not))'"#,
    )
}

#[test]
fn latest_passes_over_another_jobs_damaged_snapshot() -> Result<()> {
    script(
        r#"put home/notes db/rows; cairn backup home --job home
        find ../cluster -name '*.volume' -printf '%p %s\n' >../sizes; cairn backup db --job db
        while read volume size; do
            head -c $(($(stat -c %s $volume) - size)) /dev/zero | dd of=$volume seek=$size oflag=seek_bytes conv=notrunc,fsync
        done <../sizes
        fails cairn ls latest; cairn dump latest $W/home/notes | cmp - home/notes"#,
    )
}

#[test]
fn root_mounts_on_the_folder_that_it_has_checked_and_not_on_its_name() -> Result<()> {
    script_with_fuse(
        r#"put notes; cairn backup notes; mkdir point
        strace -f -o ../trace -e mount "$0" mount latest $W/point &
        until [ -e point$W/notes ]; do kill -0 $!; sleep 0.1; done
        umount point; wait $!; grep 'mount(.*"/proc/self/fd/' ../trace"#,
    )
}

#[test]
fn nothing_is_deleted_for_a_snapshot_that_cannot_give_a_file_back() -> Result<()> {
    script(
        r#"put site/page; head -c 4M /dev/urandom >site/thesis; ln site/thesis site/twin
        id=$(cairn --json backup site | jq -r .snapshot)
        dd if=/dev/zero of=$(find ../cluster -name '*.volume' -size +3M) bs=1M seek=2 count=1 conv=notrunc,fsync
        roll_back() { cairn restore $id $W --strip-prefix $W --delete "$@"; }
        put site/stranger; roll_back; [ ! -e site/stranger ]
        rm site/thesis; put site/thesis; mv site/twin site/final; fails roll_back --overwrite never; [ -e site/final ]
        rm site/thesis; echo defaced >site/page; fails roll_back 2>../said
        [ -e site/final ]; grep defaced site/page; grep 'nothing is deleted' ../said
        roll_back --exclude thesis --exclude twin; [ "$(ls -A site)" = page ]; grep site/page site/page"#,
    )
}

#[test]
fn the_last_copy_of_a_damaged_file_is_kept_though_it_has_taken_another_name() -> Result<()> {
    script(
        r#"small="site/page site/log.1 site/folder/file"; put $small
        head -c 4M /dev/urandom | tee ../whole >site/log; id=$(cairn --json backup site | jq -r .snapshot)
        dd if=/dev/zero of=$(find ../cluster -name '*.volume' -size +3M) bs=1M seek=2 count=1 conv=notrunc,fsync
        for name in log.1 folder; do
            rm -rf site/log* site/$name site/page; gzip <../whole >site/$name
            for options in '' --delete '--overwrite always'; do
                fails cairn restore $id $W --strip-prefix $W $options 2>../said; grep "$name: .*--despite-damage" ../said
                gunzip <site/$name | cmp - ../whole; grep site/page site/page
            done
            fails cairn restore $id $W --strip-prefix $W --despite-damage
            for path in $small; do grep -x $path $path; done
        done"#,
    )
}
