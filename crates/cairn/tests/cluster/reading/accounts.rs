//! No restore gives a right to somebody who lacked it, or takes a file from its owner.

use anyhow::Result;

use super::script;

/// Defines `as_ann`, which restores in place as user 1234 with the group 100.
const AS_ANN: &str = r#"
    mkdir ../ann; cp "$0" "$CAIRN_CONFIG" ../ann; chown -R 1234 ../ann
    as_ann() {
        setpriv --reuid 1234 --regid 100 --clear-groups ../ann/cairn --config ../ann/host.toml --cache-dir ../ann \
            restore latest $W --strip-prefix $W "$@"
    }
"#;

#[test]
fn a_file_that_loses_its_group_gives_the_new_one_no_right() -> Result<()> {
    let body = "put www/config; chown -R 1234:33 www; chmod 640 www/config; cairn backup www; rm www/config
        as_ann; [ $(stat -c %g:%a www/config) = 100:600 ]; as_ann --json | holds '.unchanged == 1'";
    script(&[AS_ANN, body].concat())
}

#[test]
fn a_colleagues_unchanged_file_stays_theirs() -> Result<()> {
    let body = "put team/theirs; chown 1235:100 team/theirs; chown 1234:100 team; cairn backup team
        as_ann; [ $(stat -c %u team/theirs) = 1235 ]";
    script(&[AS_ANN, body].concat())
}

#[test]
fn a_folder_that_was_unlocked_to_delete_in_it_is_locked_again() -> Result<()> {
    let body = "put home/sealed/old; chmod 555 home/sealed; chown -R 1234:100 home; cairn backup home; put home/sealed/new
        fails as_ann --delete --overwrite never; [ $(stat -c %a home/sealed) = 555 ]; chown 1234 home/sealed/new
        as_ann --delete --overwrite never; [ ! -e home/sealed/new ]; [ $(stat -c %a home/sealed) = 555 ]";
    script(&[AS_ANN, body].concat())
}

#[test]
fn a_number_moves_the_same_account_as_its_name() -> Result<()> {
    script(
        "put ann/own ann/team; chown 61001:61002 ann/own; chown 61001:61001 ann/team; cairn backup ann
        echo ann:x:61001:61002::/:/bin/sh >passwd
        cairn restore latest out --strip-prefix $W/ann --map-owner 61001:62002 --old-names .
        [ $(stat -c %u:%g out/own) = 62002:62002 ]; [ $(stat -c %u:%g out/team) = 62002:61001 ]",
    )
}

#[test]
fn an_acl_is_renumbered_on_xfs_too() -> Result<()> {
    script(
        "truncate -s 320M ../image; mkfs.xfs -q ../image; mkdir disk; mount -o loop ../image disk
        mkdir -p disk/ann/www; setfacl -m d:u:61001:rwx disk/ann/www; cairn backup disk/ann
        cairn restore latest disk/anna --strip-prefix $W/disk/ann --map-owner 61001:62002
        getfacl -n disk/anna/www | grep default:user:62002:rwx",
    )
}

#[test]
fn an_owner_that_the_target_only_pretends_to_set_is_named_and_gets_no_set_id_bit() -> Result<()> {
    script(
        r#"put ann/tool; chown 1234:1234 ann/tool; chmod 4755 ann/tool; cairn backup ann
        fails strace -f -o ../trace -e trace=fchownat -e inject=fchownat:retval=0 \
            "$0" restore latest out --strip-prefix $W/ann
        [ $(stat -c %u:%a out/tool) = 0:755 ]"#,
    )
}
