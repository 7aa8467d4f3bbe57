//! What a restore finds in the target, and must judge as it is at that moment.

use anyhow::Result;

use super::script;

/// Each look at the file fails until the draft is there, so the restore plans to write it.
#[test]
fn a_file_that_was_missed_at_first_is_still_not_overwritten() -> Result<()> {
    script(
        r#"put home/thesis; touch -d 2020-01-01 home/thesis; cairn backup home; echo today >home/thesis
        for which in never if-newer; do
            strace -f -o ../trace -P thesis -e trace=%stat,%fstat -e inject=%stat,%fstat:error=ESTALE:when=1 \
                "$0" restore latest home --strip-prefix $W/home --overwrite $which || true
            grep INJECTED ../trace; grep today home/thesis; [ "$(ls -A home)" = thesis ]
        done"#,
    )
}

#[test]
fn one_folder_under_two_named_paths_is_restored_once() -> Result<()> {
    script(
        "for n in $(seq 20); do put usr/bin/p$n; done; ln -s p1 usr/bin/link; ln -s usr/bin bin; cairn backup bin usr
        rm usr/bin/*; in_place; [ $(ls -A usr/bin | wc -l) = 21 ]",
    )
}

#[test]
fn a_draft_goes_though_its_folder_has_been_made_read_only() -> Result<()> {
    script(
        r#"put site/docs/page; chown -R 33:33 site; chmod 555 site/docs; cairn backup site
        put site/docs/.cairn-draft-4194305-0000000000000007; install -o 33 -m 600 $CAIRN_CONFIG key; cp "$0" cairn
        setpriv --reuid 33 --regid 33 --clear-groups ./cairn --config key restore latest site --strip-prefix $W/site
        [ "$(ls -A site/docs) $(stat -c %a site/docs)" = 'page 555' ]"#,
    )
}

#[test]
fn a_draft_goes_though_its_process_id_is_in_use_again() -> Result<()> {
    script(
        r#"put home/notes; cairn backup home; draft=home/.cairn-draft-1-0000000000000007; put $draft; sleep 0.3
        unshare --pid --fork --mount-proc "$0" restore latest home --strip-prefix $W/home; [ ! -e $draft ]"#,
    )
}

#[test]
fn a_link_that_is_refused_in_any_way_becomes_a_copy() -> Result<()> {
    script(
        r#"put home/a; ln home/a home/b; cairn backup home
        strace -f -o ../trace -e trace=linkat -e inject=linkat:error=EIO "$0" restore latest out --strip-prefix $W/home
        cmp out/a out/b; [ ! out/a -ef out/b ]"#,
    )
}

#[test]
fn a_target_with_coarse_times_is_not_written_again() -> Result<()> {
    script(
        "mkfs.ext4 -q -I 128 ../image 16M; mkdir disk; mount -o loop ../image disk
        put home/notes; touch -d @1700000000.123456789 home/notes; cairn backup home
        for target in disk/out out; do cairn restore latest $target --strip-prefix $W/home; done
        touch -d @1700000000 out/notes
        cairn --json restore latest disk/out --strip-prefix $W/home | holds '.unchanged == 1'
        cairn --json restore latest out --strip-prefix $W/home | holds '.unchanged == 0'",
    )
}

#[test]
fn a_folder_loses_the_trusted_xattrs_that_it_has_gained() -> Result<()> {
    script(
        r#"put upper/etc/hosts; cairn backup upper; setfattr -n trusted.overlay.opaque -v y upper/etc
        in_place; [ -z "$(getfattr -d -m trusted upper/etc)" ]"#,
    )
}

#[test]
fn an_inherited_flag_makes_way_for_the_files_own() -> Result<()> {
    script(
        "truncate -s 256M ../image; mkfs.btrfs -q ../image; mkdir disk; mount -o loop ../image disk
        mkdir disk/vm; touch disk/vm/image; chattr +C disk/vm/image; echo data >>disk/vm/image; chattr +c disk/vm
        cairn backup disk/vm; rm disk/vm/image; in_place; lsattr disk/vm/image | grep '^-*C'",
    )
}

/// Mounts a file system that ignores case on `usb`.
const USB: &str = r#"truncate -s 32M ../image; mkntfs -FQq ../image; mkdir usb
    lowntfs-3g -o ignore_case ../image usb; trap "umount $W/usb" EXIT
"#;

#[test]
fn deleting_knows_a_name_in_another_spelling() -> Result<()> {
    let body = "put data/Photos/small data/Photos/raw/only data/Report; cairn backup data --exclude raw
        cp -r data usb; echo today >usb/data/report; put usb/data/stray
        cairn restore latest usb/data --strip-prefix $W/data --delete --overwrite never
        [ -e usb/data/photos/raw/only ]; grep today usb/data/report; [ ! -e usb/data/stray ]";
    script(&[USB, body].concat())
}

#[test]
fn what_was_left_out_or_is_excluded_is_spared_in_any_spelling_only_where_case_is_ignored() -> Result<()> {
    let body = r#"put srv/page srv/Cache/x srv/media/old; head -c 2000 /dev/urandom >srv/Big; chmod -R 777 srv
        cairn backup srv --exclude Cache --exclude '*.[A-C]AK' --exclude-larger-than 1kB
        spelt="cache/x big a.bak uploads/only new/1/2 media/new"
        for target in usb/srv plain; do
            for path in $spelt page stray new/3; do put $target/$path; done
            cairn restore latest $target --strip-prefix $W/srv --delete --overwrite never \
                --exclude Uploads --exclude $W/srv/New/1/2 --exclude Media
            [ ! -e $target/stray ]; [ ! -e $target/new/3 ]
        done
        for path in $spelt; do [ -e usb/srv/$path ]; [ ! -e plain/$path ]; done"#;
    script(&[USB, body].concat())
}

#[test]
fn an_exception_that_may_have_missed_a_names_true_spelling_does_not_have_it_deleted() -> Result<()> {
    let body = r#"put site/logs/A.TXT site/logs/b.txt site/www/page; chmod -R 777 site; cp -r site usb; put usb/site/www/new
        cairn backup site --exclude "$W/site/*" --exclude "!$W/site/{logs,www}" --exclude 'logs/*' --exclude '!*.txt'
        cairn restore latest usb/site --strip-prefix $W/site --delete --overwrite never
        [ -e usb/site/logs/A.TXT ]; [ ! -e usb/site/www/new ]"#;
    script(&[USB, body].concat())
}

#[test]
fn a_file_that_is_spared_is_not_replaced_under_another_spelling() -> Result<()> {
    let body =
        "put src/Makefile src/makefile; touch -d 2020-01-01 src/Makefile; chmod 777 src/*; cairn backup src
        cp -p src/Makefile usb; fails cairn restore latest usb --strip-prefix $W/src --overwrite if-newer
        grep src/Makefile usb/*; grep src/makefile usb/*";
    script(&[USB, body].concat())
}

#[test]
fn xattrs_that_outgrow_their_block_do_not_stop_the_restore() -> Result<()> {
    script(
        r#"mkdir home disk; mount -t tmpfs home home; mkfs.ext4 -q -b 4096 ../image 32M; mount -o loop ../image disk
        put home/a home/b; setfattr -n user.stream -v $(printf %05000d 7) home/a; cairn backup home
        fails cairn --json restore latest disk/home --strip-prefix $W/home >../said
        holds '.failed == 1 and .files == 2' <../said"#,
    )
}

/// Makes `homes/ann`, which the kernel encrypts, with the functions `lock` and `unlock`. `$version` is its policy's.
const ENCRYPTED_HOME: &str = r#"mkfs.ext4 -q -O encrypt ../image 32M; mkdir homes; mount -o loop ../image homes; mkdir homes/ann
    fscrypt() { python3 - "$@" <<'END'
import fcntl, os, struct, sys
def ask(path, request, argument):
    return fcntl.ioctl(os.open(path, os.O_RDONLY), request, argument)
step, version = sys.argv[1], int(sys.argv[2])
key = ask("homes", 0xC0506617, struct.pack("II32sII32x", version, 0, b"anything" * (2 - version), 64, 0) + b"k" * 64)[:40]
if step == "encrypt":
    ask("homes/ann", 0x800C6613, bytes([0, 1, 4, 3]) + key[8:16] if version == 1 else bytes([2, 1, 4, 3, 0, 0, 0, 0]) + key[8:24])
if step == "lock":
    assert not ask("homes", 0xC0406618, key + bytes(24))[40]
END
    }
    lock() { fscrypt lock $version; }; unlock() { fscrypt unlock $version; }; fscrypt encrypt $version
"#;

#[test]
fn nothing_is_deleted_for_the_scrambled_names_of_a_locked_folder() -> Result<()> {
    let body = r#"put homes/ann/notes homes/ann/docs/thesis homes/ann/film homes/bob/site
        day=$(cairn --json backup homes --exclude film | jq -r .snapshot); lock
        fails cairn restore $day $W --strip-prefix $W --delete
        cairn --json backup homes >../night || [ $? = 3 ]; holds '.flawed_files == 1' <../night
        unlock; put homes/bob/stranger
        cairn restore $(jq -r .snapshot ../night) $W --strip-prefix $W --delete
        [ "$(echo $(ls -A homes/ann homes/bob))" = "homes/ann: docs film notes homes/bob: site" ]"#;
    if !std::path::Path::new("/sys/fs/ext4/features/encryption").exists() {
        eprintln!("skipped: it takes a kernel with fscrypt");
        return Ok(());
    }
    ["version=1\n", "version=2\n"]
        .iter()
        .try_for_each(|version| script(&[version, ENCRYPTED_HOME, body].concat()))
}

#[test]
fn a_locked_folder_is_named_even_if_it_has_no_files_and_may_not_be_written_to() -> Result<()> {
    let body = r#"mkdir homes/ann/docs; ln -s docs homes/ann/link; lock; mount -o remount,ro homes
        cairn --json backup homes >../night || [ $? = 3 ]; holds '.flawed_files == 1' <../night
        unlock; cairn backup homes"#;
    if !std::path::Path::new("/sys/fs/ext4/features/encryption").exists() {
        eprintln!("skipped: it takes a kernel with fscrypt");
        return Ok(());
    }
    script(&["version=1\n", ENCRYPTED_HOME, body].concat())
}

#[test]
fn a_pipe_or_a_device_that_find_has_listed_is_saved_as_a_node() -> Result<()> {
    script(
        r#"put srv/status; mkfifo srv/orders; mknod srv/disk b 0 0; exec 7<>srv/orders; echo restart >&7
        find srv -print0 >../all; find srv/ -print0 >../slashed; find srv -type p -print0 >../pipes
        for list in all slashed pipes; do
            "$0" backup --job $list --files-from ../$list 7>&- 2>../said; fails grep -i 'a pipe' ../said
            cairn restore latest $list --job $list --strip-prefix $W/srv; [ -p $list/orders ]
        done
        [ -b all/disk ]; [ -b slashed/disk ]; read -r order <&7; [ $order = restart ]; exec 7>&-
        # What was asked for by itself is read.
        head -c 1M /dev/urandom >../image; disk=$(losetup --find --show ../image); trap "losetup -d $disk" EXIT
        rm srv/disk; cp -a $disk srv/disk; printf '%s\0' srv/disk srv/../srv/orders >../both; echo rows >srv/orders &
        cairn backup srv/orders --job both --trust-pipe --files-from ../both
        cairn dump latest $W/srv/disk --job both | cmp - ../image; cairn dump latest $W/srv/orders --job both | grep rows"#,
    )
}

#[test]
fn a_symlink_in_place_of_a_folder_that_find_has_listed_is_neither_followed_nor_replaced() -> Result<()> {
    script(
        r#"put site/app/media/logo shared/photo shared/logo; find site -print0 | cairn backup --job site --files-from -
        rm -r site/app/media; ln -s ../../shared site/app/media; fails in_place --delete
        [ -L site/app/media ]; rm site/app/media; in_place --delete
        for path in site/app/media/logo shared/photo shared/logo; do grep -x $path $path; done"#,
    )
}

#[test]
fn a_socket_or_a_pipe_that_differs_only_in_its_time_stays_the_one_that_programs_use() -> Result<()> {
    script(
        r#"mkdir app; mkfifo app/pipe app/opened; python3 -c 'import socket; socket.socket(socket.AF_UNIX).bind("app/socket")'
        chmod 600 app/*; cairn backup app; touch -d @1000 app/*; chmod 666 app/opened
        before=$(stat -c %i app/pipe app/socket); in_place
        [ "$(stat -c %i app/pipe app/socket)" = "$before" ]; [ $(stat -c %a app/opened) = 600 ]"#,
    )
}
