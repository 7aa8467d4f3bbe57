//! `restore --delete` removes only what the snapshot shows that it covered.

use anyhow::Result;

use super::script;

/// Each backup is followed by restores of every folder, with `--path` and with `--strip-prefix`.
#[test]
fn deleting_in_an_unchanged_source_removes_nothing_however_it_was_saved() -> Result<()> {
    script(
        r#"mkdir -p root/data; mount -t tmpfs data root/data
        put root/etc/passwd root/data/mysql/rows root/data/home/ann/mail/inbox root/data/home/ann/www/index
        put root/var/docker/image root/var/docker/volumes/db root/var/spool/.skip root/var/spool/job
        ln -s data/home root/home
        all=$(find root | sort)
        while read -r how; do
            id=$(cairn --json backup $how | jq -r .snapshot)
            for folder in root root/data root/data/home/ann root/var/docker root/var/spool; do
                cairn ls $id $W/$folder >/dev/null || continue
                cairn restore $id $W --strip-prefix $W --path $W/$folder --delete
                cairn restore $id $W/$folder --strip-prefix $W/$folder --delete
                [ "$(find root | sort)" = "$all" ]
            done
        done <<-END
		-x root root/home
		-x root root/data/home/ann/www
		root root/var/docker/volumes --exclude docker
		END"#,
    )
}

#[test]
fn a_named_path_inside_what_was_left_out_is_still_rolled_back() -> Result<()> {
    script(
        "put var/docker/image var/docker/volumes/db; cairn backup var var/docker/volumes --exclude docker
        put var/new var/docker/volumes/new; in_place --delete
        [ ! -e var/new ]; [ ! -e var/docker/volumes/new ]; [ -e var/docker/image ]",
    )
}

#[test]
fn what_was_left_out_is_spared_after_the_reason_has_gone() -> Result<()> {
    script(
        "put home/notes home/spool/.skip home/spool/job; head -c 2000 /dev/urandom >home/mbox
        cairn backup home --exclude-larger-than 1kB --exclude-if-present .skip --exclude .skip
        truncate -s 10 home/mbox; rm home/spool/.skip; put home/new; in_place --delete
        [ -e home/mbox ]; [ -e home/spool/job ]; [ ! -e home/new ]",
    )
}

#[test]
fn only_a_mount_that_the_backup_entered_is_rolled_back() -> Result<()> {
    script(
        "put srv/archive/NOT_MOUNTED; mkdir srv/www; mount -t tmpfs www srv/www; put srv/www/index; cairn backup srv
        mount -t tmpfs archive srv/archive; put srv/archive/2019/ledger srv/www/new
        fails in_place --delete 2>../said; grep \"archive: .*didn't see the file system\" ../said
        [ -e srv/archive/2019/ledger ]; [ ! -e srv/www/new ]",
    )
}

#[test]
fn an_import_and_a_dump_cover_nothing() -> Result<()> {
    script(
        r#"put home/notes home/videos/wedding old$W/home/notes backups/shadow; chmod 700 backups
        admin host set web --imports allow
        cairn backup home --job home --time 2025-03-01T02:00:00Z --read-from /=$W/old
        fails in_place --delete; [ -e home/videos/wedding ]
        printf '[[job]]\nname = "db"\nfor_each = ["shop"]\ndump = "echo rows"\nsave_as = "%s"\n' "$W/backups/{}.sql" >../jobs.toml
        cairn run --jobs ../jobs.toml --state-dir ../state
        fails in_place --delete; in_place
        [ -e backups/shadow ]; [ -e backups/shop.sql ]; [ $(stat -c %a backups) = 700 ]"#,
    )
}

#[test]
fn a_mirror_and_a_nodes_folder_are_spared_whole() -> Result<()> {
    script(
        r#"put srv/www/index; cairn backup srv; admin mirror push file://$W/srv/mirror
        node=$(dirname $(find ../cluster -name node.toml)); cp -r $node srv/node || [ -e srv/node/node.toml ]
        all=$(find srv | sort); put srv/www/new
        in_place --delete; in_place --delete --mirror file://$W/srv/mirror
        [ "$(find srv | sort)" = "$all" ]"#,
    )
}

#[test]
fn a_path_inside_an_excluded_folder_lifts_the_exclude_only_for_itself() -> Result<()> {
    script(
        "put www/index www/uploads/logo www/uploads/list; cairn backup www
        for name in logo list new; do echo today >www/uploads/$name; done
        in_place --path $W/www --exclude $W/www/uploads --path $W/www/uploads/logo --delete
        grep today www/uploads/list; grep today www/uploads/new; fails grep today www/uploads/logo",
    )
}

#[test]
fn the_real_path_of_a_named_link_counts_as_named() -> Result<()> {
    script(
        "put old/mnt/data/mysql/table old/var/lib/other; ln -s ../../mnt/data/mysql old/var/lib/mysql
        cairn backup old/var old/var/lib/mysql
        rm old/mnt/data/mysql/table; in_place --path $W/old/var/lib/mysql; [ -e old/mnt/data/mysql/table ]
        mkdir -p new/mnt/disk; ln -s disk new/mnt/data; chmod 700 new/mnt
        cairn restore latest new --strip-prefix $W/old
        [ -L new/mnt/data ]; [ -e new/mnt/disk/mysql/table ]; [ $(stat -c %a new/mnt) = 700 ]",
    )
}

#[test]
fn a_pipe_or_device_behind_a_named_link_is_not_replaced() -> Result<()> {
    script(
        "mkdir -p dev/vg; mkfifo dev/dm-3; ln -s ../dm-3 dev/vg/snap; echo volume >dev/dm-3 &
        cairn backup dev dev/vg/snap; fails in_place; [ -p dev/dm-3 ]",
    )
}

#[test]
fn a_view_comes_back_if_its_origin_is_excluded() -> Result<()> {
    script(
        "put root/mnt/www/page; mkdir -p root/var/www; mount --bind root/mnt/www root/var/www; cairn backup root
        cairn restore latest out --strip-prefix $W/root --exclude $W/root/mnt; [ -e out/var/www/page ]
        cairn restore latest once --strip-prefix $W/root --exclude '*.log'; [ ! -e once/var/www/page ]",
    )
}

#[test]
fn all_below_a_new_marker_is_spared_from_wherever_the_restore_begins() -> Result<()> {
    script(
        "put home/video/2026/old home/video/cut/old; cairn backup home home/video/cut --exclude-if-present .skip
        put home/video/.skip home/video/2026/wedding home/video/cut/new home/new
        in_place --delete; in_place --delete --path $W/home/video/2026
        cairn restore latest home/video/2026 --strip-prefix $W/home/video/2026 --delete
        [ -e home/video/2026/wedding ]; [ ! -e home/new ]; [ ! -e home/video/cut/new ]",
    )
}

#[test]
fn a_saved_marker_counts_though_the_restore_excludes_it() -> Result<()> {
    script(
        "put home/.config/old home/video/.skip home/video/wedding; cairn backup home --exclude-if-present .skip
        rm home/video/.skip; put home/new home/.config/new; in_place --delete --exclude $W/home/.config --exclude .skip
        [ -e home/video/wedding ]; [ -e home/.config/new ]; [ ! -e home/new ]",
    )
}

#[test]
fn a_mount_above_the_path_must_be_one_that_the_backup_entered() -> Result<()> {
    script(
        "put srv/data/mail/lock; mkdir srv/www; mount -t tmpfs www srv/www; put srv/www/site/index
        whole=$(cairn --json backup srv | jq -r .snapshot); cairn backup srv/data/mail srv/www/site
        mount -t tmpfs data srv/data; put srv/data/mail/inbox srv/www/site/new
        fails cairn restore $whole $W --strip-prefix $W --delete --path $W/srv/data/mail
        fails in_place --delete 2>../said; grep \"mail: .*didn't see the file system\" ../said
        [ -e srv/data/mail/inbox ]; [ ! -e srv/www/site/new ]",
    )
}

#[test]
fn a_folder_that_was_read_from_elsewhere_is_no_known_mount() -> Result<()> {
    script(
        "mkdir frozen archive; mount -t tmpfs frozen frozen; put frozen/old; cairn backup archive --read-from $W/archive=$W/frozen
        put archive/new; in_place --delete; [ ! -e archive/new ]
        mount -t tmpfs archive archive; put archive/ledger; fails in_place --delete; [ -e archive/ledger ]",
    )
}

#[test]
fn a_path_or_target_inside_a_mirror_is_spared() -> Result<()> {
    script(
        "put srv/index; cairn backup srv/index; admin mirror push file://$W/srv/mirror; cairn backup srv
        put srv/mirror/packs/later; fails in_place --delete --path $W/srv/mirror/packs
        fails cairn restore latest srv/mirror/packs --strip-prefix $W/srv/mirror/packs --delete
        [ -e srv/mirror/packs/later ]",
    )
}

#[test]
fn a_named_link_in_an_excluded_folder_is_saved_as_a_link() -> Result<()> {
    script(
        "put srv/apps/v1/app releases/v2/bin/app; ln -s ../../releases/v2 srv/apps/current
        for named in current current/bin; do
            cairn backup srv srv/apps/$named --exclude $W/srv/apps; in_place --delete; [ -L srv/apps/current ]
            rm -rf out; cairn restore latest out --strip-prefix $W
            [ -L out/srv/apps/current ]; [ -e out/srv/apps/current/bin/app ]; [ ! -e out/srv/apps/v1 ]
        done",
    )
}

#[test]
fn a_mount_that_was_left_out_keeps_its_attributes() -> Result<()> {
    script(
        "put srv/index; mkdir srv/share; mount -t tmpfs share srv/share; cairn backup -x srv
        chmod 2570 srv/share; in_place; [ $(stat -c %a srv/share) = 2570 ]",
    )
}

#[test]
fn a_mirror_is_spared_behind_a_link_and_at_either_end_of_a_mount() -> Result<()> {
    script(
        "put export/file big/file; cairn backup export big; admin mirror push file://$W/mirror
        all=$(find mirror | sort); rm -r export
        ln -s mirror/packs export; fails in_place --delete --exclude file; [ \"$(find mirror | sort)\" = \"$all\" ]
        rm export; mkdir export; mount --bind mirror/packs export
        fails cairn restore latest export --strip-prefix $W/export --delete --exclude file
        [ \"$(find mirror | sort)\" = \"$all\" ]
        umount export; cp -a mirror/packs big/packs; mount --bind big/packs mirror/packs
        fails in_place --delete; [ \"$(find mirror | sort)\" = \"$all\" ]",
    )
}

#[test]
fn what_lies_above_the_views_of_a_folder_is_judged_once_and_spares_them_all() -> Result<()> {
    script(
        r#"put home/usr/saved home/other/saved
        for n in $(seq 20); do mkdir -p home/jail$n/usr; mount --bind home/usr home/jail$n/usr; done
        cairn backup home home/jail*/usr; put home/usr/new
        strace -f -o ../trace -e trace=/^open "$0" restore latest $W --strip-prefix $W --delete
        [ ! -e home/usr/new ]; looks=$(grep -c "\"$W/home/jail7\"" ../trace); [ $looks -le 3 ]
        admin mirror push file://$W/mirror; mkdir mirror/view; mount --bind home/usr mirror/view
        put home/usr/new home/other/new; fails in_place --delete; [ -e home/usr/new ]; [ ! -e home/other/new ]"#,
    )
}

#[test]
fn another_disk_where_the_backup_saw_one_is_spared() -> Result<()> {
    script(
        r#"for kind in ext4 xfs btrfs; do
            command -v mkfs.$kind && grep -qw $kind /proc/filesystems && [ -e /dev/loop-control ] || continue
            for disk in one two; do rm -f $disk; truncate -s 300M $disk; mkfs.$kind -q $disk; done
            mkdir -p $kind/disk aside; mount -o loop one $kind/disk; put $kind/disk/sub/saved; cairn backup $kind
            umount $kind/disk; mount -o loop two $kind/disk; in_place --delete; put $kind/disk/sub/only-copy
            fails in_place --delete 2>../said; grep "sub: .*didn't see the file system" ../said
            [ -e $kind/disk/sub/only-copy ]
            # The first disk comes back as another device.
            mount --move $kind/disk aside; mount -o loop one $kind/disk; put $kind/disk/sub/new
            in_place --delete; [ ! -e $kind/disk/sub/new ]
            umount $kind/disk aside; rm one two
        done"#,
    )
}

#[test]
fn another_folder_of_the_same_disk_and_a_bare_mount_point_are_spared() -> Result<()> {
    script(
        "put ann/saved bob/only-copy srv/home/beneath; mount --bind ann srv/home; cairn backup srv
        umount srv/home; fails in_place --delete; [ -e srv/home/beneath ]
        mount --bind bob srv/home; fails in_place --delete; [ -e bob/only-copy ]
        umount srv/home; mount --bind ann srv/home; put ann/new copy/home/new; in_place --delete; [ ! -e ann/new ]
        cairn restore latest copy --strip-prefix $W/srv --delete; [ ! -e copy/home/new ]",
    )
}

#[test]
fn what_is_excluded_by_the_path_of_a_named_link_is_spared() -> Result<()> {
    script(
        "put srv/conf data/site/www/page data/site/www/uploads/index; ln -s ../data/site srv/site; cairn backup srv srv/site
        for path in srv/site/www srv/site; do
            put data/site/www/uploads/only-copy data/site/www/new
            in_place --path $W/$path --exclude $W/srv/site/www/uploads --delete
            [ -e data/site/www/uploads/only-copy ]; [ ! -e data/site/www/new ]
        done
        put data/site/new; in_place --exclude $W/srv/site --delete; [ -e data/site/new ]",
    )
}

#[test]
fn a_changed_mount_behind_a_named_link_is_spared() -> Result<()> {
    script(
        "put blue/site/saved green/site/only-copy; mkdir live; mount --bind blue live; ln -s live/site site; cairn backup site
        put blue/site/new; in_place --delete; [ ! -e blue/site/new ]
        umount live; mount --bind green live; fails in_place --delete; [ -e green/site/only-copy ]
        mkdir -p big/home/ann; ln -s big/home home; mount -t tmpfs ann big/home/ann; put home/ann/saved
        id=$(cairn --json backup home | jq -r .snapshot); umount big/home/ann; put home/ann/only-copy
        fails cairn restore $id $W/home --strip-prefix $W/home --delete; [ -e home/ann/only-copy ]",
    )
}

#[test]
fn a_backup_excludes_by_the_path_of_a_named_link_too_and_deleting_spares_that() -> Result<()> {
    script(
        "put srv/conf data/site/page data/site/uploads/only-copy; ln -s ../data/site srv/site
        cairn backup srv srv/site --exclude $W/srv/site/uploads
        cairn ls latest $W/data/site/page; fails cairn ls latest $W/data/site/uploads
        put data/site/new; in_place --delete; [ -e data/site/uploads/only-copy ]; [ ! -e data/site/new ]",
    )
}

#[test]
fn a_path_below_a_named_link_that_now_leads_elsewhere_is_refused() -> Result<()> {
    script(
        "put srv/conf v1/www/page v2/www/page; ln -s ../v1 srv/site; cairn backup srv srv/site
        in_copy() { cairn restore latest copy --strip-prefix $W \"$@\"; }
        in_copy; in_copy --path $W/srv/site/www --delete
        ln -sfn ../v2 srv/site; cp -a v2 copy; ln -sfn ../v2 copy/srv/site; put v1/www/only-copy copy/v1/www/only-copy
        fails in_place --path $W/srv/site/www --delete 2>../said; grep -- \"--strip-prefix $W/v1/www\" ../said
        fails in_copy --path $W/srv/site/www --delete
        [ -e v1/www/only-copy ]; [ -e copy/v1/www/only-copy ]
        ln -sfn ../v1 srv/site; rm -r v1; in_place --path $W/srv/site/www --delete; [ -e srv/site/www/page ]",
    )
}

#[test]
fn what_is_excluded_is_safe_under_every_path_that_the_target_has_for_it() -> Result<()> {
    script(
        "put srv/www/index srv/www/uploads/edited; mkdir -p srv/jail/www srv/other; ln -s srv/www site
        mount --bind srv/www srv/jail/www; mount --bind srv/www/uploads srv/other; cairn backup srv site
        for path in srv/www/uploads srv/jail/www/uploads site/uploads; do
            put srv/www/new srv/www/uploads/only-copy; echo today >srv/www/uploads/edited
            in_place --delete --exclude $W/$path 2>../said; grep 'other is left as it is' ../said
            [ -e srv/www/uploads/only-copy ]; grep today srv/www/uploads/edited; [ ! -e srv/www/new ]
        done
        put srv/www/new; in_place --delete --exclude $W/srv/www; [ -e srv/www/new ]; grep today srv/www/uploads/edited
        in_place --delete --exclude $W/srv/jail --exclude $W/site; [ ! -e srv/www/new ]",
    )
}

#[test]
fn what_is_excluded_is_safe_however_the_backup_came_by_its_second_path() -> Result<()> {
    script(
        r#"put srv/www/index srv/www/uploads/edited; mkdir -p srv/jail/www; mount --bind srv/www srv/jail/www
        ln -s srv/jail/www to-view; ln -s srv/www to-www; ln -s srv/www/uploads to-uploads
        while IFS=: read -r how prefix excluded; do
            echo old >srv/www/uploads/edited; rm -f srv/www/uploads/only-copy
            id=$(cairn --json backup $how | jq -r .snapshot)
            put srv/www/new srv/www/uploads/only-copy; echo today >srv/www/uploads/edited
            cairn restore $id $W/$prefix --strip-prefix $W/$prefix --delete --exclude $W/$excluded
            [ -e srv/www/uploads/only-copy ]; grep today srv/www/uploads/edited; [ ! -e srv/www/new ]
        done <<-END
		srv/www srv/jail/www::srv/www/uploads
		-x srv srv/jail/www::srv/www/uploads
		srv:srv/jail:srv/www/uploads
		srv to-view::to-view/uploads
		to-www to-uploads::to-www/uploads
		to-www srv/jail::to-www/uploads
		END"#,
    )
}

#[test]
fn excluding_all_that_is_in_a_view_leaves_its_origin_to_be_restored() -> Result<()> {
    script(
        r#"put top/usr/bin/tool; mkdir -p top/jail/usr; mount --bind top/usr top/jail/usr; cairn backup top
        for all in '' '/*' '/**'; do
            rm top/usr/bin/tool; in_place --exclude "$W/top/jail/usr$all"; [ -e top/usr/bin/tool ]
        done"#,
    )
}

#[test]
fn what_was_left_out_of_a_folder_is_spared_after_the_folder_has_moved() -> Result<()> {
    script(
        r#"put host/home/notes host/var/www/index host/var/www/uploads/video; cp -a host ../before
        for named in 'host/home host/var/www' host; do
            cairn backup $named --exclude $W/host/var/www/uploads
            for moved in var var/www var/www/uploads; do
                mv host/$moved host/home/moved; ln -sr host/home/moved host/$moved; put host/home/new host/var/www/new
                if [ "$named" != host -a $moved != var/www/uploads ]; then
                    fails in_place --delete; [ -e host/var/www/new ]
                    cairn restore latest host/home/moved --strip-prefix $W/host/$moved --delete
                else
                    in_place --delete
                fi
                find host -name video | grep .; [ -e host/var/www/index ]; [ -z "$(find host -name new)" ]
                rm -r host; cp -a ../before host
            done
        done"#,
    )
}

#[test]
fn a_look_that_fails_deletes_nothing() -> Result<()> {
    script(
        r#"put site/videos/index site/private/index
        cairn backup site --exclude-larger-than 1kB --exclude-if-present .skip
        put site/private/.skip site/private/keys site/new; truncate -s 2000 site/videos/wedding
        fails strace -f -o /dev/null -P .skip -P wedding -e inject=%%stat:error=EIO \
            "$0" restore latest $W --strip-prefix $W --delete
        [ -e site/private/keys ]; [ -e site/videos/wedding ]; [ ! -e site/new ]"#,
    )
}

#[test]
fn a_folder_inside_a_mirror_is_spared_where_the_mirrors_top_is_out_of_sight() -> Result<()> {
    script(
        r#"put srv/index; cairn backup srv; admin mirror push file://$W/mirror
        for part in packs index catalogue manifests; do
            mv mirror/$part volume; objects=$(find volume -type f); [ -n "$objects" ]
            cairn restore latest volume --strip-prefix $W/srv --delete; ls $objects; rm -r volume
        done"#,
    )
}

#[test]
fn a_folder_is_synced_after_a_deletion_and_a_dead_draft_keeps_none() -> Result<()> {
    script(
        r#"put site/uploads/photo; cairn backup site; put site/uploads/planted site/old/.cairn-draft-4194305-0000000000000007
        strace -fy -o ../trace -e fsync "$0" restore latest $W --strip-prefix $W --delete --overwrite if-newer
        grep 'site/uploads>' ../trace; [ ! -e site/old ]"#,
    )
}
