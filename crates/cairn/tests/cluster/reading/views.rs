//! Restores into a target that shows one folder in two places.

use anyhow::Result;

use super::script;

#[test]
fn a_view_that_is_mounted_read_only_is_restored_through_its_origin() -> Result<()> {
    script(
        r#"put srv/www/a srv/www/uploads/old; ln srv/www/a srv/www/b; mkdir -p srv/jail/www
        mount --bind -o ro srv/www srv/jail/www
        for named in '' srv/jail/www; do
            cairn backup srv $named
            for options in '' "--exclude $W/srv/www/uploads"; do
                rm srv/www/b; put srv/www/new; in_place --delete $options
                [ srv/www/a -ef srv/www/b ]; [ ! -e srv/www/new ]
            done
        done
        rm srv/www/b; fails in_place --path $W/srv/jail; [ ! -e srv/www/b ]"#,
    )
}

#[test]
fn two_views_of_an_unsaved_folder_are_restored_through_the_writable_one() -> Result<()> {
    script(
        r#"put data/page; mkdir -p srv/rw srv/ro
        for order in 'rw ro' 'ro rw'; do
            for mode in $order; do mount --bind -o $mode data srv/$mode; done
            cairn backup srv
            rm data/page; put data/new; in_place --delete; [ -e data/page ]; [ ! -e data/new ]
            rm data/page; cairn restore latest srv --strip-prefix $W/srv; [ -e data/page ]
            umount srv/rw srv/ro
        done"#,
    )
}

/// As on Btrfs, where `/` is the subvolume `@`.
#[test]
fn what_is_excluded_is_safe_where_the_root_shows_inside_a_mount_of_its_pool() -> Result<()> {
    script(
        r#"mkdir top root; mount -t tmpfs pool top; put top/@/srv/uploads/edited top/@/cairn; mount --bind top/@ root
        for folder in /usr /proc /lib*; do mkdir root$folder; mount --rbind $folder root$folder; done
        mkdir root/pool; mount --bind top root/pool; mount --bind "$0" root/cairn; cp "$CAIRN_CONFIG" root/host.toml
        inside() { chroot root /cairn --config /host.toml --cache-dir /cache "$@"; }
        inside backup /srv /pool/@/srv
        echo new >root/srv/uploads/edited; put root/srv/uploads/added root/srv/new
        inside restore latest / --delete --exclude /srv/uploads
        [ $(cat root/srv/uploads/edited) = new ]; [ -e root/srv/uploads/added ]; [ ! -e root/srv/new ]"#,
    )
}

#[test]
fn a_switched_symlink_or_a_new_bind_mount_lets_no_folder_overwrite_another() -> Result<()> {
    script(
        r#"put data/blue/config data/green/config data/green/more; ln -s data/blue www
        cairn backup data www; in_place --delete
        is_green() { [ $(cat data/green/config) = data/green/config ] && [ -e data/green/more ]; }
        ln -sfn data/green www
        for options in '' --delete "--path $W/data --path $W/www"; do
            fails in_place $options 2>../said; grep 'www: not restored' ../said; is_green
        done
        rm www; mkdir www; mount --bind data/green www; fails in_place --delete; is_green
        in_place --path $W/www; [ $(cat www/config) = data/blue/config ]"#,
    )
}

#[test]
fn what_only_a_read_only_view_has_is_restored_through_the_writable_one() -> Result<()> {
    script(
        r#"put srv/www/page srv/www/uploads/photo; mkdir srv/jail; mount --bind -o ro srv/www srv/jail
        cairn backup srv --exclude $W/srv/www/uploads
        for options in '' --delete; do
            rm srv/www/page srv/www/uploads/photo; put srv/www/new; in_place $options
            [ -e srv/www/page ]; [ -e srv/www/uploads/photo ]
        done
        [ "$(ls -A srv/www | xargs)" = 'page uploads' ]"#,
    )
}
